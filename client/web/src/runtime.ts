/// <reference path="./wasm-exec.d.ts" />
import "go-wasm-exec";
import { precompileInThisThread } from "./module.ts";
import { openPreconnections } from "./preconnect.ts";

/** A running instance of the SDK's WebAssembly module. */
export interface Runtime {
  /** Carries the messages of the Go package `bridge`. */
  readonly port: MessagePort;
  /** Resolves with the cause if the module fails to load, or exits. */
  readonly failure: Promise<unknown>;
  /** Opens WebSockets to two portals of one region at once, for the next login to use. */
  preconnect(portalURLs: readonly string[]): void;
  /** Called when a login has begun, so that the SDK's thread is about to wait for the network. */
  handleLoginStart?(): void;
  stop(): void;
}

/** This package's `mist.wasm`, from `WebAssembly.compileStreaming`. A module that has run before starts faster. */
export type Module = WebAssembly.Module | Promise<WebAssembly.Module>;

interface GoProcess {
  argv: string[];
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

/** Runs the module on `port`, and returns the cause of its end. It takes each socket of `preconnections` before its next message. */
export async function runModule(
  module: Module,
  port: MessagePort,
  preconnections: WebSocket[],
  handleInstance?: (instance: WebAssembly.Instance) => void,
): Promise<unknown> {
  try {
    const go = new (globalThis as unknown as { Go: new () => GoProcess }).Go();
    const instance = await WebAssembly.instantiate(await module, go.importObject);
    handleInstance?.(instance);
    const variableName = crypto.randomUUID();
    Object.assign(globalThis, { [variableName]: { port, preconnections } });
    go.argv = ["mist", variableName];
    await go.run(instance);
    return "the module has exited";
  } catch (error) {
    return error;
  }
}

/** For a service worker, which cannot start a worker. The instance stays in memory until the thread ends. */
export function startInThisThread(module: Module): Runtime {
  const { port1, port2 } = new MessageChannel();
  const preconnections: WebSocket[] = [];
  let precompile: (() => void) | undefined;
  return {
    port: port1,
    failure: runModule(module, port2, preconnections, (instance) => {
      precompile = () => precompileInThisThread(instance);
    }),
    handleLoginStart() {
      if (precompile) setTimeout(precompile, 1); // The SDK's pending tasks send its first packets before that.
      precompile = undefined;
    },
    preconnect: (portalURLs) => preconnections.push(...openPreconnections(portalURLs)),
    stop() {
      port1.close();
      for (const socket of preconnections) socket.close();
    },
  };
}

/**
 * For a page. `worker` runs this package's `worker.js`. Unlike a hidden page, a worker keeps the precise timers that the
 * protocol needs, and its cryptography does not delay the user interface.
 */
export function startInWorker(worker: Worker, module: Module): Runtime {
  const { port1, port2 } = new MessageChannel();
  const failure = new Promise((resolve) => {
    Promise.resolve(module)
      .then((compiled) => worker.postMessage(compiled, [port2]))
      .catch(resolve);
    worker.onmessage = (event) => resolve(event.data);
    worker.onerror = (event) => resolve(event.message ?? "the worker's script did not load");
  });
  return { port: port1, failure, preconnect: (portalURLs) => worker.postMessage(portalURLs), stop: () => worker.terminate() };
}
