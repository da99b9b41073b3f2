import { EncryptedStorage, hasErrorCode, MistError, Ownership, type Peer, type SealedRecords } from "@vanterra/mist";
import { eraseDevice, waitForErasure, watchErasures } from "../erasure.ts";
import { parseLink } from "../links.ts";
import { Notifications } from "../notifications.ts";
import { type Member, Session, storageName } from "../session.ts";
import { hasSubscriptionChanged, updateSubscription } from "../subscription.ts";
import { sleep } from "../timers.ts";
import { encodeUserData } from "../user-data.ts";
import { fetchSiteBootstrap, installBootstrapOnceUnreachable, openOrCreateProfile } from "./bootstrap.ts";
import { Line } from "./line.ts";
import { announceStorageLoss, reloadAllPages, watchReloads, watchStorageLosses } from "./reload.ts";
import { queryUnlockedPages, RetainedKey, watchUnlockedPages } from "./retained-key.ts";
import { registerServiceWorker, startRuntime } from "./scripts.ts";

const enrollTimeoutMillis = 90_000;
const logoutTimeoutMillis = 3000;
/** A phone that has not suspended by then is closed awake, so that locking does not depend on the network. */
const lockSuspensionMillis = 1000;
/** A handset freezes or kills a hidden page, so its phone sleeps then. On a computer it stays awake, and rings sooner. */
const isHandset = matchMedia("(pointer: coarse)").matches;

/** Why the page has no phone, or `open` if it has the storage. */
export type Phase = "loading" | "open" | "locked" | "elsewhere" | "failed" | "erasing" | "erased";

export type PushState = "unknown" | "askable" | "denied" | "unavailable" | "enabled";

/** The page's state. It runs the phone while it owns the storage, and passes that on to other tabs and to the service worker. */
export class App {
  /** Another page has the key, which the locked screen must not conceal. */
  isUnlockedElsewhere = false;
  session: Session | undefined;
  pushState: PushState = "unknown";
  /** The storage was empty, so the page can offer to join while the module still loads. */
  isNewDevice = false;
  /** The browser has not promised to keep the storage. Safari then deletes it after 7 days without use, and others on a full disk. */
  isEvictable = false;
  notifications: Notifications | undefined;
  readonly line = new Line(this);
  readonly handleChange: () => void;
  #ownership: Ownership | undefined;
  #registration: Promise<ServiceWorkerRegistration | undefined> | undefined;
  #phase: Phase = "loading";
  /** Hides the session at once, while its closing waits for other transitions. */
  #forcedPhase: "locked" | "erasing" | "erased" | undefined;
  readonly #key = new RetainedKey(() => void this.#lockPage());
  /** Ends the pin of a session whose storage is lost. */
  #releasePin: (() => void) | undefined;
  /** The only copy of the identity, if the page was locked while its storage was lost. */
  #sealedRecords: SealedRecords | undefined;
  /** Set while the session has no running phone, and stays open only because it has the only copy of the identity. */
  #phaseAfterRestore: Phase | undefined;
  /** This page or another has used a storage, so an empty one means that the browser has deleted it. */
  #hasUsedStorage = false;
  #isEnrolling = false;
  #isSubscribing = false;
  #isAwaitingRelease = false;
  /** Orders everything that opens or closes the session. */
  #lastTransition: Promise<unknown> = Promise.resolve();

  constructor(handleChange: () => void) {
    this.handleChange = handleChange;
    watchErasures(() => this.#erasePage(waitForErasure));
    watchReloads(() => this.#mayReload());
    watchStorageLosses(() => {
      this.#hasUsedStorage = true;
    });
    watchUnlockedPages(
      () => this.phase === "open" && this.isStorageLost,
      () => {
        this.isUnlockedElsewhere ||= this.phase === "locked";
        handleChange();
      },
    );
  }

  get phase(): Phase {
    return this.#forcedPhase ?? this.#phase;
  }

  get isErasing(): boolean {
    return this.phase === "erasing" || this.phase === "erased";
  }

  /** The page has the only copy of the identity, so only the user may close it. */
  get isStorageLost(): boolean {
    return !this.isErasing && (this.#sealedRecords !== undefined || (this.session?.member !== undefined && this.session.storage.isLost));
  }

  /** Opens or closes the session, as the page's visibility requires. A visible page asks another owner to yield. */
  updateOwnership(): Promise<void> {
    return this.#enqueue(async () => {
      if (this.#shouldSleep()) {
        await this.session?.suspend();
        if (this.#shouldSleep()) return this.#closeSession("loading");
        void this.session?.connect();
      }
      if (this.phase === "locked") await this.#checkOtherPages();
      // A locked page tries too, because another may have removed the password.
      if (!this.#ownership && !(this.phase === "locked" && (this.isUnlockedElsewhere || document.hidden))) await this.#openSession();
    });
  }

  unlock(password: string): Promise<void> {
    return this.#enqueue(async () => {
      const sealedRecords = this.#sealedRecords;
      if (sealedRecords) {
        await sealedRecords.restore(password).catch(async (error) => {
          if (hasErrorCode(error, "not_owner")) await this.#openSessionForExport(await sealedRecords.open(password));
          throw error;
        });
        this.#sealedRecords = undefined;
        this.#handleNewStorage();
      }
      await this.#openSession(password);
    });
  }

  /** Locks every page. */
  async lock(): Promise<void> {
    const locking = this.#lockPage();
    await RetainedKey.revokeAll();
    await Promise.all([locking, this.notifications?.close()]);
    await this.#checkOtherPages();
  }

  async setPassword(password: string | undefined): Promise<void> {
    const storage = this.session?.storage;
    await storage?.setPassphrase(password);
    if (storage) await this.#retainKey(storage);
  }

  /**
   * Redeems the invitation in a code, link or message. A member whose membership has ended keeps its identity. If the invitation offers a home and
   * `acceptsHome` is undefined, it only returns the name of that region.
   */
  join(invitation: string, acceptsHome?: boolean): Promise<string | undefined> {
    return this.#changeProfile(async (session) => {
      const profile = await openOrCreateProfile(session);
      if (await session.client.hasPortalLink(invitation)) await profile.addPortalLink(invitation); // It stays if the text has no code.
      // A mail program wraps a long link, of which only the SDK finds the end.
      const linkedCode = parseLink(invitation).invitation;
      const invitationCode = linkedCode && !(await session.client.hasPortalLink(linkedCode)) ? linkedCode : invitation;
      const offer = acceptsHome === undefined && (await profile.readHomeOffer(invitationCode));
      if (offer) return offer.region;
      if (acceptsHome) await profile.enrollInHome(invitationCode, enrollTimeoutMillis);
      else await profile.enroll(invitationCode, enrollTimeoutMillis);
      return undefined;
    });
  }

  /** Takes a portal link or a bootstrap file, also before the device has joined. It does not interrupt a running phone. */
  addPortals(text: string): Promise<void> {
    const { session } = this;
    if (session?.member) return session.addPortals(session.member.profile, text);
    return this.#changeProfile(async (session) => session.addPortals(await openOrCreateProfile(session), text));
  }

  /** Unless `acceptsOtherNetwork` is set, it imports nothing and returns false if the backup does not trust the signer of the site's bootstrap file. */
  importBackup(backup: string, password: string, acceptsOtherNetwork: boolean): Promise<boolean> {
    return this.#changeProfile(async (session) => {
      const siteBootstrap = await fetchSiteBootstrap();
      await session.savePortals();
      await session.client.wipeProfile(); // It has no membership, so it is at most the remainder of a failed join.
      const profile = await session.client.importProfile(backup, password);
      try {
        if (!acceptsOtherNetwork) await profile.verifyBootstrap(siteBootstrap);
      } catch (error) {
        await session.client.wipeProfile();
        if (hasErrorCode(error, "wrong_file")) return false;
        throw error;
      }
      await session.changeData({ needsLogin: true, hasBackup: true });
      await session.restorePortals(profile);
      return true;
    });
  }

  /** Stores the session again. The phone keeps running until the page can reload. */
  restoreStorage(): Promise<void> {
    return this.#enqueue(async () => {
      await this.session?.storage.restore();
      this.#releasePin?.();
      await this.session?.changeData({}); // Its writes have failed since the loss.
      if (this.#phaseAfterRestore) await this.#closeSession(this.#phaseAfterRestore);
      this.#handleNewStorage();
      void this.#requestPersistence();
      void this.#connect();
    });
  }

  /** Takes the calls back from another device. */
  async logIn(): Promise<void> {
    await this.session?.changeData({ needsLogin: true });
    void this.#connect();
  }

  /** Erases the storage, and ends every page and the service worker's phone. */
  wipe(): Promise<void> {
    return this.#erasePage(async () => {
      await eraseDevice();
      this.#forcedPhase = "erased";
      this.handleChange();
    });
  }

  async askForNotifications(): Promise<void> {
    await Notification.requestPermission();
    void this.#requestPersistence(); // Chromium grants it to a site that may show notifications.
    this.handleChange();
    await this.#updatePush();
  }

  /** Moves to new portals of the same region, and finds a new media path. */
  async reportNetworkChange(): Promise<void> {
    await this.session?.member?.phone.setRegion(this.session.data.region);
    this.line.call?.reportNetworkChange();
  }

  handleMissedCall(caller: Peer): void {
    if (document.hidden && this.session && !this.isErasing) void this.notifications?.showMissedCall(this.session, caller);
  }

  handleCallStart(ended: Promise<void>): void {
    void this.#ownership?.pin(ended).finally(() => this.updateOwnership());
  }

  #hideSession(phase: "locked" | "erasing"): void {
    this.#forcedPhase = phase;
    this.#key.clear();
    const { call } = this.line;
    // A rejection would withdraw the callback request, which a lock must keep.
    if (phase === "locked" && call?.isCallback && call.state === "incoming") call.call?.reportGone().catch(() => call.hangUp());
    else call?.hangUp();
    this.handleChange();
  }

  async #lockPage(): Promise<void> {
    if (this.#forcedPhase) return;
    this.#hideSession("locked");
    await this.#enqueue(async () => {
      this.#key.clear(); // An earlier transition may have opened the storage.
      await Promise.race([this.session?.suspend(), sleep(lockSuspensionMillis)]);
      if (this.session && this.isStorageLost) this.#sealedRecords = await this.session.storage.seal([encodeUserData(this.session.data)]);
      await this.#closeSession("locked");
      if (this.#forcedPhase === "locked") this.#forcedPhase = undefined;
    });
  }

  /** It does not wait for other transitions, which may need the network. Only the reload empties the page's memory, but a blocked web host delays that. */
  async #erasePage(eraseStorage: () => Promise<void>): Promise<void> {
    this.#hideSession("erasing");
    this.#sealedRecords = undefined;
    const closeSession = async () => {
      await this.session?.member?.phone.logout(logoutTimeoutMillis).catch(() => {}); // The identity may be offline, or on another device.
      this.session?.client.close();
      await this.#closeSession("failed");
    };
    const [, erasure] = await Promise.allSettled([closeSession(), eraseStorage()]);
    if (erasure.status === "fulfilled") return location.replace("./");
    this.#forcedPhase = undefined;
    throw erasure.reason;
  }

  async #checkOtherPages(): Promise<void> {
    this.isUnlockedElsewhere = await RetainedKey.isAnyRetained();
    queryUnlockedPages();
  }

  async #retainKey({ hasPassphrase, key }: EncryptedStorage): Promise<void> {
    if (hasPassphrase) await this.#key.set(key);
    else this.#key.clear();
  }

  #shouldSleep(): boolean {
    return isHandset && document.hidden && this.pushState === "enabled" && !this.line.isBusy && !this.isStorageLost;
  }

  async #requestPersistence(): Promise<void> {
    for (const method of ["persisted", "persist"] as const) {
      // Firefox asks the user, who may never reply to `persist`.
      this.isEvictable = !(await navigator.storage?.[method]?.().catch(() => false));
      this.handleChange();
      if (!this.isEvictable) return;
    }
  }

  #registerServiceWorker(): Promise<ServiceWorkerRegistration | undefined> {
    return registerServiceWorker().then(
      (registration) => {
        this.notifications = new Notifications(registration);
        return registration;
      },
      () => undefined, // The browser has no service workers, as in some private windows.
    );
  }

  #mayReload(): boolean {
    return !this.line.isBusy && !this.#isEnrolling && !this.isStorageLost && !this.isErasing;
  }

  /** The browser may have deleted the service worker and the push subscription with the previous storage. */
  #handleNewStorage(): void {
    this.#hasUsedStorage = false;
    this.pushState = "unavailable";
    this.#registration = this.#registerServiceWorker();
    void reloadAllPages(() => this.#mayReload());
  }

  /** The pin keeps the session even while the page is frozen. A device that has not joined has nothing to keep, and needs a new database. */
  #handleStorageLoss(storage: EncryptedStorage): void {
    this.#hasUsedStorage = true;
    announceStorageLoss();
    this.#releasePin?.();
    void this.#ownership?.pin(
      new Promise<void>((resolve) => {
        this.#releasePin = resolve;
      }),
    );
    void this.#enqueue(async () => {
      if (this.session?.storage !== storage || this.session.member) return;
      await this.#closeSession("loading");
      await this.#openSession();
    });
    this.handleChange();
  }

  #enqueue<Result>(transition: () => Promise<Result>): Promise<Result> {
    const result = this.#lastTransition.then(transition).finally(this.handleChange);
    this.#lastTransition = result.catch(() => {});
    return result;
  }

  async #openSession(password?: string, asksOwner = !document.hidden): Promise<void> {
    if (this.#forcedPhase || this.isStorageLost) return;
    let isLost = false;
    this.#ownership = await Ownership.acquire(storageName, {
      reason: asksOwner ? "page" : undefined,
      handleRequest: (reason) => this.#handleRequest(reason),
      handleLoss: () => {
        isLost = true;
        this.session?.client.close();
      },
    });
    if (!this.#ownership || this.isErasing) return this.#closeSession("elsewhere");
    try {
      const storage = await EncryptedStorage.open(this.#ownership, password ?? (await this.#key.get()));
      storage.on("loss", () => this.#handleStorageLoss(storage));
      await this.#retainKey(storage);
      this.isUnlockedElsewhere = false;
      this.#phase = "loading";
      this.isNewDevice = storage.records.size === 0;
      if (this.isNewDevice && this.#hasUsedStorage) this.#handleNewStorage();
      const opening = Session.open(storage, startRuntime(), this); // Its WebSockets do not wait for the screen.
      this.handleChange();
      const session = await opening;
      session.client.on("close", (cause) => this.#handleRuntimeEnd(session, cause));
      this.session = session;
      if (isLost || this.#forcedPhase) return this.#closeSession("elsewhere");
      this.#registration ??= this.#registerServiceWorker();
      await this.#startPhone(session);
      this.#phase = "open";
    } catch (error) {
      if (isLost) return this.#closeSession("elsewhere");
      const isLocked = hasErrorCode(error, "locked", "wrong_secret");
      if (isLocked) this.#key.clear(); // Another page has changed the password.
      await this.#closeSession(isLocked ? "locked" : "failed");
      if (!isLocked) console.warn(error);
      else if (password !== undefined) throw error;
    }
  }

  /** Replaces the sealed records with a session on their lost `storage`. Its phone stays offline, because another page may run the same identity. */
  async #openSessionForExport(storage: EncryptedStorage): Promise<void> {
    const session = await Session.open(storage, startRuntime(), this);
    try {
      if (!(await session.startPhone(false)) || this.#forcedPhase) return;
      this.session = session;
      this.#sealedRecords = undefined;
      this.#phase = "open";
      this.#phaseAfterRestore = "elsewhere";
      await this.#retainKey(storage);
    } finally {
      if (this.session !== session) await session.close();
    }
  }

  async #startPhone(session: Session): Promise<void> {
    const member = await session.startPhone(false);
    if (!member) return;
    member.phone.on("incoming", (call) => !this.isErasing && this.line.receive(session, member.phone, call));
    member.phone.on("status", (status) => status.isSubscriptionGone && this.#updatePush());
    installBootstrapOnceUnreachable(session, member);
    void this.#requestPersistence();
    void this.#connect();
  }

  async #connect(): Promise<void> {
    await this.session?.connect();
    if (!document.hidden && !this.line.isBusy) await this.notifications?.close();
    await this.#updatePush();
  }

  async #closeSession(phase: Phase): Promise<void> {
    const session = this.session;
    this.session = undefined;
    this.#phase = phase;
    this.#phaseAfterRestore = undefined;
    this.#hasUsedStorage ||= phase === "locked" || session?.member !== undefined;
    this.isNewDevice = false;
    this.line.dismiss();
    await session?.close();
    this.#releasePin?.();
    this.#ownership?.release();
    this.#ownership = undefined;
    if (phase === "locked") await this.#checkOtherPages();
    if (phase === "elsewhere") void this.#reopenAfterRelease();
  }

  /** A hidden tab must ring again once the owner has closed. */
  async #reopenAfterRelease(): Promise<void> {
    if (this.#isAwaitingRelease) return;
    this.#isAwaitingRelease = true;
    await Ownership.waitForRelease(storageName);
    this.#isAwaitingRelease = false;
    await this.#enqueue(async () => {
      if (this.phase === "elsewhere" && !this.#shouldSleep()) await this.#openSession(undefined, false);
    });
  }

  #handleRequest(reason: string): boolean {
    if (reason === "push") this.#handlePush().catch(console.warn);
    if (reason === "push" || this.line.isBusy || this.#isEnrolling || this.isStorageLost) return false;
    void this.#enqueue(() => this.#closeSession("elsewhere"));
    return true;
  }

  /** The service worker has got a push message, or a new subscription. */
  async #handlePush(): Promise<void> {
    const { session } = this;
    await session?.connect();
    const manager = (await this.#registration)?.pushManager;
    if (session && manager && (await hasSubscriptionChanged(session, manager))) await this.#updatePush();
  }

  /** The runtime has crashed, or another context has taken the storage. */
  #handleRuntimeEnd(session: Session, cause: MistError): void {
    void this.#enqueue(async () => {
      if (this.session !== session) return;
      const phase = cause.code === "closed" ? "elsewhere" : "failed";
      if (!this.isStorageLost) return this.#closeSession(phase);
      this.#phaseAfterRestore = phase; // A restore needs no runtime.
      this.line.dismiss();
    });
  }

  #changeProfile<Result>(change: (session: Session) => Promise<Result>): Promise<Result> {
    return this.#enqueue(async () => {
      if (!this.#ownership) await this.#openSession();
      const session = this.session;
      if (!session) throw new MistError("runtime_failed", "the page has no session");
      this.#isEnrolling = true;
      try {
        await session.closePhone();
        return await change(session);
      } finally {
        this.#isEnrolling = false;
        await this.#startPhone(session);
      }
    });
  }

  async #updatePush(): Promise<void> {
    const session = this.session;
    if (!session?.member || session.member.phone.status.state === "offline" || this.#isSubscribing) return;
    this.#isSubscribing = true;
    const pushState = await this.#subscribe(session, session.member).catch((): PushState => "unavailable");
    this.#isSubscribing = false;
    if (this.session === session) this.pushState = pushState;
    this.handleChange();
  }

  async #subscribe(session: Session, { phone }: Member): Promise<PushState> {
    const manager = (await this.#registration)?.pushManager;
    if (!manager) return "unavailable";
    await phone.getVAPIDKey(); // It fails if the network has no push gateway.
    if (Notification.permission !== "granted") return Notification.permission === "denied" ? "denied" : "askable";
    await updateSubscription(session, phone, manager);
    return "enabled";
  }
}
