import { EncryptedStorage, Ownership, type Peer, type Phone, startInThisThread } from "@vanterra/mist";
import type { Notifications } from "../notifications.ts";
import { Session, storageName } from "../session.ts";
import { hasSubscriptionChanged, updateSubscription } from "../subscription.ts";
import { sleep } from "../timers.ts";
import { hasVisiblePage } from "./pages.ts";

/** Without a connection by then, the user is told that someone may be calling. */
const connectTimeoutMillis = 6000;
/** A waiting caller repeats its invite every 3 s, so this covers one that is lost. */
const quietPeriodMillis = 7000;
/** Chrome ends a push event after 90 s, and a suspension may take 10 s. */
const maxRunMillis = 70_000;
const pollIntervalMillis = 500;

/**
 * The phone of the service worker. It cannot answer, because a worker has no WebRTC, and a ring cannot move between
 * processes. So it only shows who is calling, and the page that the user then opens claims the ring.
 */
export class BackgroundPhone {
  readonly #registration: ServiceWorkerRegistration;
  readonly #notifications: Notifications;
  readonly #compileModule: () => Promise<WebAssembly.Module>;
  #currentRun: Promise<"finished" | "owned_by_page"> | undefined;
  #module: Promise<WebAssembly.Module> | undefined;
  #session: Session | undefined;
  /** The IDs of the calls whose notification has been shown. */
  readonly #shownCallIDs = new Set<string>();
  #declinedCallIDs: string[] = [];
  /** The number of pushes that are being handled. Without one, nothing suggests a call. */
  #pushCount = 0;
  #activityTime = 0;
  #isErased = false;
  #isSubscriptionCurrent = false;
  #takeover = new AbortController();

  constructor(registration: ServiceWorkerRegistration, notifications: Notifications, compileModule: () => Promise<WebAssembly.Module>) {
    this.#registration = registration;
    this.#notifications = notifications;
    this.#compileModule = compileModule;
  }

  async handlePush(): Promise<"finished" | "owned_by_page"> {
    this.#pushCount++;
    try {
      return await this.#run();
    } finally {
      this.#pushCount--;
    }
  }

  /** Wakes the phone, and resolves when it has no more callers, or a page has taken it. */
  async #run(): Promise<"finished" | "owned_by_page"> {
    this.#activityTime = Date.now();
    if (this.#currentRun) {
      void this.#session?.connect(); // It also abandons a suspension.
      const result = await this.#currentRun;
      if (result === "owned_by_page" || Date.now() - this.#activityTime >= quietPeriodMillis) return result;
    }
    this.#currentRun ??= this.#ownPhone().finally(() => {
      this.#currentRun = this.#session = undefined;
      this.#declinedCallIDs = [];
      this.#shownCallIDs.clear();
    });
    return this.#currentRun;
  }

  /** Returns false if the network still lacks the browser's subscription, and no page takes care of that. */
  async renewSubscription(): Promise<boolean> {
    await this.#currentRun; // It may have compared the subscriptions before the change.
    this.#isSubscriptionCurrent = false;
    return (await this.#run()) === "owned_by_page" || this.#isSubscriptionCurrent;
  }

  async decline(callID: string): Promise<void> {
    const phone = this.#session?.member?.phone;
    if (phone) void phone.declinePreview(callID);
    else this.#declinedCallIDs.push(callID);
    await this.#run();
  }

  /** Stops the phone at once. */
  async handleErasure(): Promise<void> {
    this.#isErased = true;
    this.#takeover.abort();
    this.#session?.client.close();
    await this.#notifications.close();
  }

  async #ownPhone(): Promise<"finished" | "owned_by_page"> {
    const takeover = new AbortController();
    this.#takeover = takeover;
    this.#isErased = false;
    const takenOver = new Promise<void>((resolve) => takeover.signal.addEventListener("abort", () => resolve()));
    const handleRequest = () => {
      takeover.abort();
      return true;
    };
    // A browser freezes no visible page. If the owner is another page, the visible one takes the storage itself.
    const mayOwnerBeFrozen = async () => !(await hasVisiblePage());
    const ownership = await Ownership.acquire(storageName, { reason: "push", mayOwnerBeFrozen, handleRequest, handleLoss: handleRequest });
    if (!ownership) return "owned_by_page";
    try {
      const session = await this.#openSession(ownership);
      const member = !takeover.signal.aborted && (await session.startPhone(true));
      if (member) await Promise.race([this.#previewCalls(session, member.phone, takeover.signal), takenOver]);
    } catch {
      if (!this.#isErased && this.#pushCount > 0) await this.#notifications.showPossibleCall(); // The storage is locked or unreadable.
    } finally {
      await this.#session?.close();
      ownership.release();
    }
    return takeover.signal.aborted ? "owned_by_page" : "finished";
  }

  async #openSession(ownership: Ownership): Promise<Session> {
    this.#module ??= this.#compileModule();
    const storage = await EncryptedStorage.open(ownership);
    const session = await Session.open(storage, startInThisThread(this.#module), {
      handleChange() {},
      handleMissedCall: (caller, callID) => {
        this.#shownCallIDs.delete(callID);
        if (this.#shownCallIDs.size === 0) void this.#notifications.close("call");
        void this.#notifications.showMissedCall(session, caller);
      },
    });
    this.#session = session;
    return session;
  }

  async #previewCalls(session: Session, phone: Phone, takeover: AbortSignal): Promise<void> {
    const deadline = Date.now() + maxRunMillis;
    phone.on("preview", (caller, isDeclined, callID) => this.#handlePreview(session, caller, isDeclined, callID));
    for (const callID of this.#declinedCallIDs) await phone.declinePreview(callID);
    const wasPaused = phone.status.operator.reason === "unanswered";
    const connection = session.connect().then(() => true);
    let hasShownPossibleCall = false;
    while (!(await Promise.race([connection, sleep(Math.min(connectTimeoutMillis, deadline - Date.now()))]))) {
      if (takeover.aborted) return;
      if (!hasShownPossibleCall && this.#pushCount > 0 && this.#shownCallIDs.size === 0) {
        hasShownPossibleCall = true;
        await this.#notifications.showPossibleCall();
      }
      if (Date.now() >= deadline) return;
    }
    this.#activityTime = Date.now();
    this.#updateSubscription(session, phone).catch(() => {}); // The next push or page tries again.
    while (Date.now() - this.#activityTime < quietPeriodMillis) {
      if (takeover.aborted || Date.now() > deadline) return; // The notification stays, and its page can still ring.
      await sleep(pollIntervalMillis);
    }
    if (takeover.aborted) return;
    if (!wasPaused && phone.status.operator.reason === "unanswered") await this.#notifications.showOperatorPause();
    await session.suspend();
    if (!takeover.aborted && Date.now() - this.#activityTime >= quietPeriodMillis) await this.#notifications.close("call");
  }

  async #updateSubscription(session: Session, phone: Phone): Promise<void> {
    const manager = this.#registration.pushManager;
    if (phone.status.isSubscriptionGone || (await hasSubscriptionChanged(session, manager))) await updateSubscription(session, phone, manager);
    this.#isSubscriptionCurrent = true;
  }

  async #handlePreview(session: Session, caller: Peer, isDeclined: boolean, id: string): Promise<void> {
    const isNew = !this.#shownCallIDs.has(id);
    this.#activityTime = Date.now();
    this.#shownCallIDs.add(id);
    if (isDeclined) {
      this.#shownCallIDs.delete(id);
      await session.putHistoryEntry({ id, peer: caller, time: Date.now(), kind: "declined" });
    } else if (isNew) {
      await this.#notifications.showIncomingCall(session, caller, { id, isAlias: false });
    }
  }
}
