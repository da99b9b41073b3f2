// The script of the worker that startInWorker takes.
import { runModule } from "./runtime.ts";

self.onmessage = async (event: MessageEvent<string>) => {
  postMessage(String(await runModule(fetch(event.data), event.ports[0] as MessagePort)));
};
