import { EncryptedStorage } from "@vanterra/mist";
import { Notifications } from "./notifications.ts";
import { sendPing } from "./ping.ts";
import { storageName } from "./session.ts";
import { sleep } from "./timers.ts";

/** Of the channel that announces an erasure, and of the Web Lock that the erasing page holds until its end. */
const erasureName = "mist/erasure";
/** Of the Web Lock under which an erasure decides on the removal of the service worker, and removes it. */
const removalLockName = "mist/service-worker-removal";
/** The browser queues the removal of a service worker behind its check for an update, which a blocked web host stalls. It may also wait for its push service. */
const cleanupTimeoutMillis = 2000;
/** It includes the start of the service worker, and that worker's own timeout for the pages. */
const pingTimeoutMillis = 5000;

const channel = new BroadcastChannel(erasureName);

/** `handleErasure` runs when another page starts to erase this device. It must stop using the identity at once. */
export function watchErasures(handleErasure: () => void): void {
  channel.onmessage = handleErasure;
}

export function waitForErasure(): Promise<void> {
  return navigator.locks.request(erasureName, { mode: "shared" }, () => {});
}

/** A page calls it between opening the storage and looking for the service worker, so an erasure either sees that storage or has finished the removal. */
export function waitForServiceWorkerRemoval(): Promise<void> {
  return navigator.locks.request(removalLockName, { mode: "shared" }, () => {});
}

/**
 * A frozen page whose storage the browser has deleted still has the identity in its memory. It has neither a connection that would delay
 * the deletion nor a Web Lock that this page can see, so only the service worker can list it.
 */
async function waitForFrozenPages(worker: ServiceWorker): Promise<void> {
  while ((await sendPing(worker, pingTimeoutMillis)) === false);
}

async function hasStorage(): Promise<boolean> {
  return (await indexedDB.databases()).some(({ name }) => name === storageName);
}

/** A frozen page can delay it without a bound. If a new page has created a storage since `wiping`, that page needs the service worker and its cache. */
async function removeServiceWorker(wiping: Promise<void>): Promise<void> {
  const registration = await navigator.serviceWorker?.getRegistration();
  await Promise.allSettled([registration && new Notifications(registration).close()]);
  const unsubscribe = async () => (await registration?.pushManager?.getSubscription())?.unsubscribe();
  await Promise.race([unsubscribe().catch(console.warn), sleep(cleanupTimeoutMillis)]);
  if (registration?.active) await waitForFrozenPages(registration.active).catch(console.warn);
  await Promise.allSettled([wiping]);
  await navigator.locks.request(removalLockName, async () => {
    if (await wiping.then(hasStorage).catch(() => false)) return;
    const deleteCaches = async () => Promise.all((await caches.keys()).map((name) => caches.delete(name)));
    await deleteCaches().catch(console.warn);
    await Promise.race([registration?.unregister(), sleep(cleanupTimeoutMillis)]);
  });
}

/** Tells the other pages and the service worker, and erases all that the site has stored. It needs no network. */
export function eraseDevice(): Promise<void> {
  return navigator.locks.request(erasureName, async () => {
    channel.postMessage(null);
    const wiping = EncryptedStorage.wipe(storageName);
    await Promise.all([wiping, removeServiceWorker(wiping).catch(console.warn)]);
  });
}
