declare const self: ServiceWorkerGlobalScope;

export function listPages(): Promise<readonly WindowClient[]> {
  return self.clients.matchAll({ type: "window", includeUncontrolled: true });
}

export async function hasVisiblePage(): Promise<boolean> {
  return (await listPages()).some((page) => page.visibilityState === "visible");
}
