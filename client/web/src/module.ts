/** The number of the module's exports that precompile a part of the SDK's start. */
const precompilerCount = 3;

/** The message that makes a worker run one of them. */
export interface Precompilation {
  module: WebAssembly.Module;
  precompilerIndex: number;
}

/**
 * Makes the module's first start faster in Chromium, which would compile each function at its first call on the SDK's own thread.
 * `createWorker` returns a worker that runs this package's `worker.js`. It does nothing on a device without spare cores.
 */
export function precompileInWorkers(createWorker: () => Worker, module: Promise<WebAssembly.Module>): void {
  if (!(navigator.hardwareConcurrency > precompilerCount)) return;
  for (let precompilerIndex = 0; precompilerIndex < precompilerCount; precompilerIndex++) {
    const worker = createWorker();
    module.then(
      (module) => worker.postMessage({ module, precompilerIndex } satisfies Precompilation),
      () => worker.terminate(),
    );
  }
}

/** The instance runs no Go code, so it calls no import. */
export async function precompile({ module, precompilerIndex }: Precompilation): Promise<void> {
  runPrecompiler(await WebAssembly.instantiate(module, { gojs: new Proxy({}, { get: () => () => {} }) }), precompilerIndex);
}

/** Compiles the rest of the start on this thread. It changes no state, so `instance` may be running the SDK. */
export function precompileInThisThread(instance: WebAssembly.Instance): void {
  for (let precompilerIndex = 0; precompilerIndex < precompilerCount; precompilerIndex++) runPrecompiler(instance, precompilerIndex);
}

function runPrecompiler({ exports }: WebAssembly.Instance, precompilerIndex: number): void {
  (exports[`precompile${precompilerIndex}`] as () => void)();
}
