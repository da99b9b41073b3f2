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
  /** The addresses of the callers whose notification has been shown. */
  readonly #shownAddresses = new Set<string>();
  #declinedAddresses: string[] = [];
  #activityTime = 0;
  #isErased = false;
  #isSubscriptionCurrent = false;
  #takeover = new AbortController();

  constructor(registration: ServiceWorkerRegistration, notifications: Notifications, compileModule: () => Promise<WebAssembly.Module>) {
    this.#registration = registration;
    this.#notifications = notifications;
    this.#compileModule = compileModule;
  }

  /** Wakes the phone, and resolves when it has no more callers, or a page has taken it. */
  async run(): Promise<"finished" | "owned_by_page"> {
    this.#activityTime = Date.now();
    if (this.#currentRun) {
      void this.#session?.connect(); // It also abandons a suspension.
      const result = await this.#currentRun;
      if (result === "owned_by_page" || Date.now() - this.#activityTime >= quietPeriodMillis) return result;
    }
    this.#currentRun ??= this.#ownPhone().finally(() => {
      this.#currentRun = this.#session = undefined;
      this.#declinedAddresses = [];
      this.#shownAddresses.clear();
    });
    return this.#currentRun;
  }

  /** Returns false if the network still lacks the browser's subscription, and no page takes care of that. */
  async renewSubscription(): Promise<boolean> {
    await this.#currentRun; // It may have compared the subscriptions before the change.
    this.#isSubscriptionCurrent = false;
    return (await this.run()) === "owned_by_page" || this.#isSubscriptionCurrent;
  }

  async decline(address: string): Promise<void> {
    const phone = this.#session?.member?.phone;
    if (phone) void phone.declinePreview(address);
    else this.#declinedAddresses.push(address);
    await this.run();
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
      if (!this.#isErased) await this.#notifications.showPossibleCall(); // The storage is locked or unreadable.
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
      handleMissedCall: (caller) => {
        this.#shownAddresses.delete(caller.address);
        if (this.#shownAddresses.size === 0) void this.#notifications.close("call");
        void this.#notifications.showMissedCall(session, caller);
      },
    });
    this.#session = session;
    return session;
  }

  async #previewCalls(session: Session, phone: Phone, takeover: AbortSignal): Promise<void> {
    const deadline = Date.now() + maxRunMillis;
    phone.on("preview", (caller, isDeclined) => this.#handlePreview(session, caller, isDeclined));
    for (const address of this.#declinedAddresses) await phone.declinePreview(address);
    const wasPaused = phone.status.operator.reason === "unanswered";
    const connection = session.connect().then(() => true);
    if (!(await Promise.race([connection, sleep(connectTimeoutMillis)]))) {
      if (this.#shownAddresses.size === 0 && !takeover.aborted) await this.#notifications.showPossibleCall();
      if (!(await Promise.race([connection, sleep(deadline - Date.now())]))) return;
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

  async #handlePreview(session: Session, caller: Peer, isDeclined: boolean): Promise<void> {
    const isNew = !this.#shownAddresses.has(caller.address);
    this.#activityTime = Date.now();
    this.#shownAddresses.add(caller.address);
    if (isDeclined) {
      this.#shownAddresses.delete(caller.address);
      await session.putHistoryEntry({ id: crypto.randomUUID(), peer: caller, time: Date.now(), kind: "declined" });
    } else if (isNew) {
      await this.#notifications.showIncomingCall(session, caller);
    }
  }
}
