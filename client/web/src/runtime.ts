/// <reference path="./wasm-exec.d.ts" />
import "go-wasm-exec";

/** A running instance of the SDK's WebAssembly module. */
export interface Runtime {
  /** Carries the messages of the Go package `bridge`. */
  readonly port: MessagePort;
  /** Resolves with the cause if the module fails to load, or exits. */
  readonly failure: Promise<unknown>;
  stop(): void;
}

interface GoProcess {
  argv: string[];
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

/** Runs the module on `port`, and returns the cause of its end. */
export async function runModule(wasm: Response | PromiseLike<Response>, port: MessagePort): Promise<unknown> {
  try {
    const go = new (globalThis as unknown as { Go: new () => GoProcess }).Go();
    const { instance } = await WebAssembly.instantiateStreaming(wasm, go.importObject);
    const portName = crypto.randomUUID();
    Object.assign(globalThis, { [portName]: port });
    go.argv = ["mist", portName];
    await go.run(instance);
    return "the module has exited";
  } catch (error) {
    return error;
  }
}

/** For a service worker, which cannot start a worker. The instance stays in memory until the thread ends. */
export function startInThisThread(wasm: Response | PromiseLike<Response>): Runtime {
  const { port1, port2 } = new MessageChannel();
  return { port: port1, failure: runModule(wasm, port2), stop: () => port1.close() };
}

/**
 * For a page. `worker` runs this package's `worker.js`. Unlike a hidden page, a worker keeps the precise timers that the
 * protocol needs, and its cryptography does not delay the user interface.
 */
export function startInWorker(worker: Worker, wasmURL: string | URL): Runtime {
  const { port1, port2 } = new MessageChannel();
  worker.postMessage(new URL(wasmURL, location.href).href, [port2]);
  const failure = new Promise((resolve) => {
    worker.onmessage = (event) => resolve(event.data);
    worker.onerror = (event) => resolve(event.message ?? "the worker's script did not load");
  });
  return { port: port1, failure, stop: () => worker.terminate() };
}
