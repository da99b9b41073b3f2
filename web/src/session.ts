import {
  type CallReport,
  Client,
  type Contact,
  type Contacts,
  type EncryptedStorage,
  hasErrorCode,
  hasSameKey,
  type Peer,
  type Phone,
  type Profile,
  type Runtime,
  type Status,
} from "@vanterra/mist";
import { language, translate } from "./strings.ts";
import { type HistoryEntry, putHistoryEntry, readUserData, type UserData, writeUserData } from "./user-data.ts";

export const storageName = "mist";

/** A phone that stays without a connection to its stored region for this long searches all regions. */
const regionTimeoutMillis = 15_000;
const suspendTimeoutMillis = 10_000;

/** A profile that has a membership, and its phone. */
export interface Member {
  readonly profile: Profile;
  readonly displayName: string;
  readonly phone: Phone;
}

export interface SessionListener {
  handleChange(): void;
  handleMissedCall(caller: Peer, callID: string): void;
}

/** The open storage and the SDK on it, for as long as a page or the service worker owns them. */
export class Session {
  readonly storage: EncryptedStorage;
  readonly client: Client;
  data: UserData;
  member: Member | undefined;
  contacts: Contacts = { contacts: [], blocked: [], isContactsOnly: false, ignoresWithheld: false };
  portalLinkCount = 0;
  readonly #listener: SessionListener;
  #regionTimer: number | undefined;
  #isStoringDroppedCount = false;

  private constructor(storage: EncryptedStorage, client: Client, data: UserData, listener: SessionListener) {
    this.storage = storage;
    this.client = client;
    this.data = data;
    this.#listener = listener;
  }

  static async open(storage: EncryptedStorage, runtime: Runtime, listener: SessionListener): Promise<Session> {
    const data = readUserData(storage);
    return new Session(storage, await Client.open(runtime, storage, data.portalURLs), data, listener);
  }

  /** Returns undefined if this device has not joined. Add listeners to the phone, and then call `connect`. */
  async startPhone(previewsCalls: boolean): Promise<Member | undefined> {
    try {
      const profile = await this.client.openProfile();
      const [{ displayName }, contacts, portalLinkCount, phone] = await Promise.all([
        profile.readMembership(),
        profile.readContacts(),
        profile.countPortalLinks(),
        profile.startPhone({ region: this.data.region, previewsCalls }),
      ]);
      this.contacts = contacts;
      this.portalLinkCount = portalLinkCount;
      phone.on("status", (status) => this.#handleStatus(phone, status));
      phone.on("report", (report) => this.#storeReport(phone, report));
      this.member = { profile, displayName, phone };
    } catch (error) {
      if (!hasErrorCode(error, "no_identity", "no_membership")) throw error;
    }
    return this.member;
  }

  /** Resolves when the phone is online, or has stopped trying. Its status tells which. */
  async connect(): Promise<void> {
    const phone = this.member?.phone;
    try {
      if (this.data.needsLogin) {
        await phone?.login();
        await this.changeData({ needsLogin: false });
      } else {
        await phone?.resume();
      }
      if (this.member) await this.restorePortals(this.member.profile);
    } catch (error) {
      if (hasErrorCode(error, "unknown_region")) await this.findRegion();
    }
  }

  /** Searches all regions for the nearest. */
  async findRegion(): Promise<void> {
    await this.changeData({ region: "", portalURLs: [] });
    await this.member?.phone.setRegion("");
    if (this.member?.phone.status.state === "offline") await this.connect();
  }

  /** Takes a portal link or a bootstrap file. Neither can make the phone trust another network. */
  async addPortals(profile: Profile, text: string): Promise<void> {
    if (text.includes("BEGIN") && !(await this.client.hasPortalLink(text))) {
      await profile.verifyBootstrap(text);
      await profile.installBootstrap(text);
      await this.changeData({ siteBootstrapPath: BOOTSTRAP_PATH, hasUserBootstrap: true });
      return;
    }
    await profile.addPortalLink(text);
    this.portalLinkCount = await profile.countPortalLinks();
  }

  /** Copies the profile's portal links and the user's bootstrap file, which an import erases whether or not it succeeds. */
  savePortals(): Promise<void> {
    const readText = (name: string) => new TextDecoder().decode(this.storage.records.get(name));
    const links = readText("portal-links.txt").split("\n").filter(Boolean).reverse(); // The record has the latest first.
    const { savedPortalLinks = [], savedBootstrap, hasUserBootstrap } = this.data;
    return this.changeData({
      savedPortalLinks: [...savedPortalLinks, ...links],
      savedBootstrap: savedBootstrap ?? (hasUserBootstrap ? readText("bootstrap.pem") : undefined), // The site's file may be older than the backup's.
    });
  }

  /** Gives `profile` the result of `savePortals`. A link stays saved while the profile does not know its signer, as an old backup may not. */
  async restorePortals(profile: Profile): Promise<void> {
    const { savedPortalLinks = [], savedBootstrap } = this.data;
    if (savedPortalLinks.length === 0 && savedBootstrap === undefined) return;
    const tryToAdd = (text: string) =>
      this.addPortals(profile, text).then(
        () => true,
        (error) => (hasErrorCode(error, "foreign_portal_link", "wrong_file") ? false : Promise.reject(error)),
      );
    if (savedBootstrap) await tryToAdd(savedBootstrap);
    const remainingLinks: string[] = [];
    for (const link of savedPortalLinks) if (!(await tryToAdd(link))) remainingLinks.push(link);
    await this.changeData({ savedPortalLinks: remainingLinks, savedBootstrap: undefined });
  }

  async removePortalLinks(profile: Profile): Promise<void> {
    await profile.removePortalLinks();
    this.portalLinkCount = 0;
    await this.changeData({ savedPortalLinks: [], portalURLs: [] }); // The URLs may be those of a link.
  }

  /** Resolves in any case. A phone that has not suspended still gets a push, 1.5 s later. */
  async suspend(): Promise<void> {
    if (this.data.subscription) await this.member?.phone.suspend(this.data.subscription, suspendTimeoutMillis).catch(() => {});
  }

  async closePhone(): Promise<void> {
    await this.member?.phone.close().catch(() => {}); // The runtime has stopped.
    this.member = undefined;
    clearTimeout(this.#regionTimer);
  }

  async close(): Promise<void> {
    await this.closePhone();
    this.client.close();
    await this.storage.close();
  }

  changeData(change: Partial<UserData>): Promise<void> {
    this.data = { ...this.data, ...change };
    this.#listener.handleChange();
    return writeUserData(this.storage, this.data);
  }

  putHistoryEntry(entry: HistoryEntry): Promise<void> {
    return this.changeData(putHistoryEntry(this.data, entry));
  }

  async changeContacts(change: Promise<Contacts>): Promise<void> {
    this.contacts = await change;
    this.#listener.handleChange();
  }

  isBlocked(address: string): boolean {
    return this.contacts.blocked.some((blocked) => hasSameKey(blocked, address));
  }

  /** It stores the name, which the profile does not have for a person who is no contact. */
  async setBlocked(profile: Profile, peer: Peer, isBlocked: boolean): Promise<void> {
    await this.changeContacts(profile.setBlocked(peer.address, isBlocked));
    await this.changeData({ blockedNames: this.#listBlockedNames(peer) });
  }

  findBlockedPeer(address: string): Peer {
    const recordedPeer = this.data.history.find((entry) => entry.peer.address === address)?.peer;
    return { ...recordedPeer, address, displayName: this.data.blockedNames?.[address] || recordedPeer?.displayName || "", isWithheld: false };
  }

  clearHistory(): Promise<void> {
    return this.changeData({ history: [], unseenCount: 0, droppedCount: 0, blockedNames: this.#listBlockedNames() });
  }

  get ignoresAnyCaller(): boolean {
    return this.contacts.blocked.length > 0 || this.contacts.ignoresWithheld;
  }

  listContacts(): Contact[] {
    return [...this.contacts.contacts].sort((a, b) => a.name.localeCompare(b.name, language));
  }

  findContactName(address: string): string | undefined {
    return this.contacts.contacts.find((contact) => contact.address === address)?.name;
  }

  getHotlineName(address: string): string {
    return this.findContactName(address) ?? translate("unnamedHotline");
  }

  /** `note` names the hotline that a call is for, or else marks a name that the user has not chosen, because several members can have the same one. */
  describePeer(peer: Peer): { name: string; note: string } {
    const chosenName = peer.isWithheld ? translate("withheldCaller") : this.findContactName(peer.address);
    const name = chosenName ?? (peer.displayName || translate("unnamed"));
    if (peer.hotline) return { name, note: translate("forHotline", { name: this.getHotlineName(peer.hotline) }) };
    return { name, note: chosenName ? "" : translate("notAContact") };
  }

  #listBlockedNames(newPeer?: Peer): Record<string, string> {
    const getName = (address: string) => (address === newPeer?.address ? newPeer : this.findBlockedPeer(address)).displayName;
    return Object.fromEntries(this.contacts.blocked.map((address) => [address, getName(address)]));
  }

  async #storeReport(phone: Phone, { id, caller, time, state }: CallReport): Promise<void> {
    if (this.data.history.some((entry) => entry.id === id)) {
      await this.changeData({}); // The earlier write may have failed.
    } else {
      this.#listener.handleMissedCall(caller, id);
      await this.putHistoryEntry({ id, peer: caller, time, kind: state });
    }
    await phone.acknowledgeCallReport(id).catch(() => {}); // After the phone has closed, the next one gets the report again.
  }

  async #storeDroppedCount(phone: Phone, initialCount: number): Promise<void> {
    this.#isStoringDroppedCount = true;
    try {
      for (let count = initialCount; count > 0; count = await phone.acknowledgeDroppedCalls(count)) {
        // A lighthouse cannot tell who has called, so the count includes ignored callers, who must not cause a badge.
        const unseenCount = this.data.unseenCount + (this.ignoresAnyCaller ? 0 : count);
        await this.changeData({ droppedCount: this.data.droppedCount + count, unseenCount });
      }
    } finally {
      this.#isStoringDroppedCount = false;
    }
  }

  async #storeRegion(phone: Phone, region: string): Promise<void> {
    const portalURLs = await phone.listPortalURLs();
    if (region !== this.data.region || String(portalURLs) !== String(this.data.portalURLs)) await this.changeData({ region, portalURLs });
  }

  #handleStatus(phone: Phone, status: Status): void {
    if (status.state === "logging_in" || status.state === "reconnecting") {
      // A region can accept connections and still be cut off.
      if (this.data.region) this.#regionTimer ??= setTimeout(() => this.findRegion(), regionTimeoutMillis);
    } else {
      clearTimeout(this.#regionTimer);
      this.#regionTimer = undefined;
    }
    if (status.errorCode === "unknown_region" && this.data.region) void this.findRegion();
    if (status.state === "online") this.#storeRegion(phone, status.region).catch(() => {}); // The next start searches for it.
    if (status.droppedCallCount > 0 && !this.#isStoringDroppedCount) void this.#storeDroppedCount(phone, status.droppedCallCount);
    this.#listener.handleChange();
  }
}
