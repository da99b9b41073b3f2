import { sleep } from "../timers.ts";

const pollIntervalMillis = 250;

const channel = new BroadcastChannel("mist/reload");
const lossChannel = new BroadcastChannel("mist/loss");

/** Only the page that has the storage open learns of its deletion from the browser. */
export function announceStorageLoss(): void {
  lossChannel.postMessage(null);
}

export function watchStorageLosses(handleLoss: () => void): void {
  lossChannel.onmessage = handleLoss;
}

/** Reloads this page when another one calls `reloadAllPages`, as soon as `mayReload` returns true. */
export function watchReloads(mayReload: () => boolean): void {
  channel.onmessage = async () => {
    while (!mayReload()) await sleep(pollIntervalMillis);
    location.reload();
  };
}

/**
 * Follows a deletion of the site's data. Chromium then gives each new page and service worker a new set of Web Locks, so an earlier
 * page no longer excludes them, and they cannot revoke its key. It waits for a service worker, because the web host may be blocked.
 */
export async function reloadAllPages(mayReload: () => boolean): Promise<void> {
  const isCached = async () => !navigator.serviceWorker || (await navigator.serviceWorker.getRegistration().catch(() => {}))?.active;
  while (!(await isCached()) || !mayReload()) await sleep(pollIntervalMillis);
  channel.postMessage(null);
  location.reload();
}
