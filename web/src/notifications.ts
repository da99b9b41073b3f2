import type { Peer } from "@vanterra/mist";
import type { Session } from "./session.ts";
import { direction, language, translate } from "./strings.ts";

/** A notification replaces the one with the same tag. */
export type NotificationTag = "call" | "missed" | "idle" | "subscription" | "operator";

/** Names the call of a notification. */
export interface CallReference {
  id: string;
  /** The ID is random, and only the page in which the call rings knows it. */
  isAlias: boolean;
}

/** What the user chose in the notification of a call. The service worker passes it to the pages. */
export interface CallChoice extends CallReference {
  action: "answer" | "decline";
  /** When the user chose. A frozen page gets the message much later. */
  time: number;
}

/** TypeScript's declarations omit the options that only some browsers have. */
type Options = NotificationOptions & { tag: NotificationTag; renotify?: boolean; vibrate?: number[]; actions?: { action: string; title: string }[] };

const lockName = "notifications";
/** A context that holds the lock for longer is frozen. */
const lockTimeoutMillis = 2000;

export const ringVibration = [800, 400, 800];

/** Shows and closes the application's notifications, in a page or in the service worker. */
export class Notifications {
  /** The number of notifications that this context has started to show. */
  shownCount = 0;
  readonly #registration: ServiceWorkerRegistration;

  constructor(registration: ServiceWorkerRegistration) {
    this.#registration = registration;
  }

  async showIncomingCall(session: Session, caller: Peer, data: CallReference): Promise<void> {
    const actions = (["answer", "decline"] as const).map((action) => ({ action, title: translate(action) }));
    await this.#showCall(translate("call_incoming"), { body: describeCaller(session, caller), actions, data });
  }

  /** For a push whose cause is not known: the storage is locked, or the network is slow. */
  showPossibleCall(): Promise<void> {
    return this.#showCall(translate("appName"), { body: translate("notificationUnknown") });
  }

  showMissedCall(session: Session, caller: Peer): Promise<void> {
    return this.#show(translate("notificationMissed"), { tag: "missed", body: describeCaller(session, caller), renotify: true });
  }

  showIdle(): Promise<void> {
    return this.#show(translate("appName"), { tag: "idle", body: translate("notificationIdle"), silent: true });
  }

  showSubscriptionFailure(): Promise<void> {
    return this.#show(translate("appName"), { tag: "subscription", body: translate("notificationReopen"), requireInteraction: true });
  }

  showOperatorPause(): Promise<void> {
    return this.#show(translate("appName"), { tag: "operator", body: translate("notificationPaused"), requireInteraction: true });
  }

  async isAnyShown(ignoredTag?: NotificationTag): Promise<boolean> {
    return (await runExclusively(() => this.#registration.getNotifications())).some(({ tag }) => tag !== ignoredTag);
  }

  /** Without a tag it closes all. */
  close(tag?: NotificationTag): Promise<void> {
    return runExclusively(async () => {
      for (const notification of await this.#registration.getNotifications({ tag })) notification.close();
    });
  }

  async #showCall(title: string, options: Partial<Options>): Promise<void> {
    await this.#show(title, { tag: "call", renotify: true, requireInteraction: true, vibrate: ringVibration, ...options });
    await this.close("idle");
  }

  /** It has no icon, because the browser would first fetch that from the web host, which may be blocked and would learn of the call. */
  async #show(title: string, options: Options): Promise<void> {
    if (globalThis.Notification?.permission !== "granted") return;
    this.shownCount++;
    await runExclusively(() => this.#registration.showNotification(title, { lang: language, dir: direction, ...options }));
  }
}

/**
 * Orders the operations of all pages and the service worker. During `showNotification`, Chromium's `getNotifications` deletes the record
 * of the new notification, which then stays on the screen, but can no longer be listed, closed or answered.
 */
function runExclusively<Result>(operation: () => Promise<Result>): Promise<Result> {
  let result: Promise<Result> | undefined;
  const startOnce = () => (result ??= operation());
  return navigator.locks
    .request(lockName, { signal: AbortSignal.timeout(lockTimeoutMillis) }, startOnce)
    .catch(() => result ?? navigator.locks.request(lockName, { steal: true }, startOnce))
    .catch(startOnce); // Another context has stolen the lock, or `operation` has failed.
}

/** The operating system keeps notifications, so those of a phone with a password name nobody. */
function describeCaller(session: Session, caller: Peer): string {
  if (session.storage.hasPassphrase) return "";
  const { name, note } = session.describePeer(caller);
  return note ? `${note}\n${name}` : name;
}
