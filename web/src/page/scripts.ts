import { precompileInWorkers, type Runtime, startInWorker } from "@vanterra/mist";
import { waitForServiceWorkerRemoval } from "../erasure.ts";

const serviceWorkerPath = "service-worker.js";

declare const trustedTypes: { createPolicy(name: string, rules: Policy): Policy } | undefined;

interface Policy {
  createScriptURL(path: string): string;
}

/** The content security policy lets the page start scripts only through this policy, and parse no HTML at all. */
const rules: Policy = { createScriptURL: (path) => path };
const policy = typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("mist", rules);

let module: Promise<WebAssembly.Module> | undefined;
let preloadedRuntime: Runtime | undefined;

/** Starts the next runtime early, because that takes longer than everything else that the page does. */
export function preloadRuntime(): void {
  preloadedRuntime = startRuntime();
  if (module) precompileInWorkers(createWorker, module);
}

function createWorker(): Worker {
  return new Worker(policy.createScriptURL(WORKER_PATH));
}

export function startRuntime(): Runtime {
  module ??= WebAssembly.compileStreaming(fetch(WASM_PATH));
  module.catch(() => {
    module = preloadedRuntime = undefined; // The next runtime downloads it again.
  });
  const runtime = preloadedRuntime ?? startInWorker(createWorker(), module);
  preloadedRuntime = undefined;
  return runtime;
}

/** Call it after the module has loaded, so that the worker's cache takes the module from the HTTP cache. */
export async function registerServiceWorker(): Promise<ServiceWorkerRegistration> {
  await waitForServiceWorkerRemoval();
  // A registration would wait for the browser's check for an update, which takes minutes if the web host is blocked.
  const existing = await navigator.serviceWorker.getRegistration();
  const registration = existing?.active ? existing : await navigator.serviceWorker.register(policy.createScriptURL(serviceWorkerPath));
  // `serviceWorker.ready` would keep a registration that the browser has deleted, and stay pending after a failed installation.
  while (!registration.active) {
    const worker = registration.installing ?? registration.waiting;
    if (!worker) throw new Error("the installation of the service worker has failed");
    await new Promise((resolve) => worker.addEventListener("statechange", resolve, { once: true }));
  }
  return registration;
}
