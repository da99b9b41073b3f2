import { watchErasures } from "../erasure.ts";
import { type CallChoice, Notifications } from "../notifications.ts";
import { sleep } from "../timers.ts";
import { BackgroundPhone } from "./background-phone.ts";
import { hasVisiblePage, listPages } from "./pages.ts";

declare const self: ServiceWorkerGlobalScope;

/** How long a page that owns the phone gets to show its own notification. */
const pageRingMillis = 4000;

const notifications = new Notifications(self.registration);
const backgroundPhone = new BackgroundPhone(self.registration, notifications, () => WebAssembly.compileStreaming(fetchFile(WASM_PATH)));

watchErasures(() => backgroundPhone.handleErasure());

// A new build waits until every page of the old one has closed, so that a page and its worker always match.
self.addEventListener("install", (event) => event.waitUntil(Promise.all([cacheFiles(), bypassWorker(event)])));
self.addEventListener("activate", (event) => event.waitUntil(deleteOtherCaches()));
self.addEventListener("fetch", (event) => event.respondWith(fetchFile(event.request)));
self.addEventListener("push", (event) => event.waitUntil(handlePush()));
self.addEventListener("pushsubscriptionchange", (event) => event.waitUntil(backgroundPhone.run()));
self.addEventListener("notificationclick", (event) => event.waitUntil(handleClick(event)));

async function cacheFiles(): Promise<void> {
  // The name of each file in `assets` holds its hash. The others may be stale in the HTTP cache.
  const requests = CACHED_PATHS.map((path) => new Request(path, { cache: path.startsWith("assets/") ? "force-cache" : "no-cache" }));
  await (await caches.open(CACHE_NAME)).addAll(requests);
}

/** Lets a browser that has static routes read the cache without starting this worker. */
function bypassWorker(event: ExtendableEvent & { addRoutes?(route: object): Promise<void> }): Promise<void> | undefined {
  return event.addRoutes?.({ condition: { requestMethod: "GET" }, source: { cacheName: CACHE_NAME } });
}

async function deleteOtherCaches(): Promise<void> {
  for (const name of await caches.keys()) {
    if (name !== CACHE_NAME) await caches.delete(name);
  }
}

async function fetchFile(request: Request | string): Promise<Response> {
  return (await caches.match(request, { cacheName: CACHE_NAME, ignoreSearch: true, ignoreVary: true })) ?? fetch(request);
}

/**
 * Every push shows a notification, because Safari ends a subscription after three that do not, and Chrome and Firefox
 * ration them. If nothing rings, it is a silent one, which a visible page makes unnecessary at once.
 */
async function handlePush(): Promise<void> {
  if ((await backgroundPhone.run()) === "owned_by_page") await sleep(pageRingMillis);
  if (await notifications.isAnyShown()) return;
  await notifications.showIdle();
  if (await hasVisiblePage()) await notifications.close("idle");
}

async function handleClick({ action, notification }: NotificationEvent): Promise<void> {
  notification.close();
  const choice = { action, address: notification.data } as CallChoice;
  const pages = await listPages();
  if (action === "decline") {
    for (const page of pages) page.postMessage(choice);
    if (choice.address !== null) await backgroundPhone.decline(choice.address);
    return;
  }
  // The choice is a message and not part of the URL, so that no link can switch the microphone on.
  const opened = await (pages[0]?.focus() ?? self.clients.openWindow("./"));
  if (action === "answer") for (const page of pages.length > 0 ? pages : [opened]) page?.postMessage(choice);
}
