// The script of the worker that startInWorker takes.
import { runModule } from "./runtime.ts";

self.onmessage = async (event: MessageEvent<WebAssembly.Module>) => {
  postMessage(String(await runModule(event.data, event.ports[0] as MessagePort)));
};
