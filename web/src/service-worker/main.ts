import { watchErasures } from "../erasure.ts";
import { type CallChoice, Notifications } from "../notifications.ts";
import { pingMessage } from "../ping.ts";
import { sleep } from "../timers.ts";
import { BackgroundPhone } from "./background-phone.ts";
import { hasVisiblePage, listPages, pingAllPages } from "./pages.ts";

declare const self: ServiceWorkerGlobalScope;

/** How long a page that owns the phone gets to show its own notification. */
const pageRingMillis = 4000;
/** Safari counts a push as silent after 30 s without a notification. */
const notificationDeadlineMillis = 20_000;

const notifications = new Notifications(self.registration);
const backgroundPhone = new BackgroundPhone(self.registration, notifications, () => WebAssembly.compileStreaming(fetchFile(WASM_PATH)));
/** The part of `notifications.shownCount` that no further push may count as its own. */
let claimedCount = 0;

watchErasures(() => backgroundPhone.handleErasure());

// A new build waits until every page of the old one has closed, so that a page and its worker always match.
self.addEventListener("install", (event) => event.waitUntil(Promise.all([cacheFiles(), bypassWorker(event)])));
self.addEventListener("activate", (event) => event.waitUntil(deleteOtherCaches()));
self.addEventListener("fetch", (event) => event.respondWith(fetchFile(event.request)));
self.addEventListener("push", (event) => event.waitUntil(handlePush()));
self.addEventListener("pushsubscriptionchange", (event) => event.waitUntil(handleSubscriptionChange()));
self.addEventListener("notificationclick", (event) => event.waitUntil(handleClick(event)));
self.addEventListener("message", (event) => event.waitUntil(handleMessage(event)));

async function handleMessage({ data, ports }: ExtendableMessageEvent): Promise<void> {
  if (data === pingMessage) ports[0]?.postMessage(await pingAllPages());
}

async function cacheFiles(): Promise<void> {
  // The name of each file in `assets` holds its hash. The others may be stale in the HTTP cache.
  const requests = CACHED_PATHS.map((path) => new Request(path, { cache: path.startsWith("assets/") ? "force-cache" : "no-cache" }));
  await (await caches.open(CACHE_NAME)).addAll(requests);
}

/** Lets a browser that has static routes read the cache without starting this worker. A route matches only exact URLs, so one with a query needs `fetchFile`. */
function bypassWorker(event: ExtendableEvent & { addRoutes?(route: object): Promise<void> }): Promise<void> | undefined {
  return event.addRoutes?.({ condition: { requestMethod: "GET", urlPattern: { pathname: "*", search: "" } }, source: { cacheName: CACHE_NAME } });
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
 * Safari ends a subscription after three pushes that show no notification of their own. Chrome and Firefox ration those
 * at whose end none is displayed.
 */
async function handlePush(): Promise<void> {
  const earlierCount = notifications.shownCount;
  const handling = backgroundPhone.handlePush().then((result) => (result === "owned_by_page" ? sleep(pageRingMillis) : undefined), console.warn);
  await Promise.race([handling, sleep(notificationDeadlineMillis)]);
  claimedCount = Math.max(claimedCount, earlierCount) + 1;
  const hasOwnNotification = notifications.shownCount >= claimedCount;
  if (!hasOwnNotification) await showSilentNotification();
  await handling;
  if (!(await notifications.isAnyShown())) await showSilentNotification();
}

/** Another notification, or a visible page, makes it unnecessary at once. */
async function showSilentNotification(): Promise<void> {
  await notifications.showIdle();
  if ((await notifications.isAnyShown("idle")) || (await hasVisiblePage())) await notifications.close("idle");
}

/** The browser does not repeat the event, and no push arrives until the network has the new subscription. */
async function handleSubscriptionChange(): Promise<void> {
  if (await backgroundPhone.renewSubscription()) return;
  await notifications.showSubscriptionFailure();
}

async function handleClick({ action, notification }: NotificationEvent): Promise<void> {
  notification.close();
  const choice = { ...notification.data, action, time: Date.now() } as CallChoice;
  const pages = await listPages();
  if (action === "decline") {
    for (const page of pages) page.postMessage(choice);
    if (choice.id && !choice.isAlias) await backgroundPhone.decline(choice.id);
    return;
  }
  // The choice is a message and not part of the URL, so that no link can switch the microphone on.
  const opened = await (pages[0]?.focus() ?? self.clients.openWindow("./"));
  if (action === "answer") for (const page of pages.length > 0 ? pages : [opened]) page?.postMessage(choice);
}
