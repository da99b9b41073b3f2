import { sendPing } from "../ping.ts";

declare const self: ServiceWorkerGlobalScope;

const pingTimeoutMillis = 1000;

export function listPages(): Promise<readonly WindowClient[]> {
  return self.clients.matchAll({ type: "window", includeUncontrolled: true });
}

/** Returns false if a page of the phone does not reply, as a frozen one. A tab that shows another file of the origin does not count. */
export async function pingAllPages(): Promise<boolean> {
  const paths = ["./", "index.html"].map((path) => new URL(path, self.registration.scope).pathname);
  const pages = (await listPages()).filter(({ url }) => paths.includes(new URL(url).pathname));
  return (await Promise.all(pages.map((page) => sendPing(page, pingTimeoutMillis)))).every(Boolean);
}

export async function hasVisiblePage(): Promise<boolean> {
  return (await listPages()).some((page) => page.visibilityState === "visible");
}
