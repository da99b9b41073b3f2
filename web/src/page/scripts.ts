import { type Runtime, startInWorker } from "@vanterra/mist";

const serviceWorkerPath = "service-worker.js";

declare const trustedTypes: { createPolicy(name: string, rules: Policy): Policy } | undefined;

interface Policy {
  createScriptURL(path: string): string;
}

/** The content security policy lets the page start scripts only through this policy, and parse no HTML at all. */
const rules: Policy = { createScriptURL: (path) => path };
const policy = typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("mist", rules);

export function startRuntime(): Runtime {
  return startInWorker(new Worker(policy.createScriptURL(WORKER_PATH)), WASM_PATH);
}

/** Call it after the module has loaded, so that the worker's cache takes the module from the HTTP cache. */
export async function registerServiceWorker(): Promise<ServiceWorkerRegistration> {
  await navigator.serviceWorker.register(policy.createScriptURL(serviceWorkerPath));
  return navigator.serviceWorker.ready;
}
