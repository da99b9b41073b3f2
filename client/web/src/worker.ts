// The script of the worker that startInWorker takes.
import { openPreconnections } from "./preconnect.ts";
import { runModule } from "./runtime.ts";

const preconnections: WebSocket[] = [];

self.onmessage = async ({ data, ports }: MessageEvent<WebAssembly.Module | string[]>) => {
  if (Array.isArray(data)) preconnections.push(...openPreconnections(data));
  else postMessage(String(await runModule(data, ports[0] as MessagePort, preconnections)));
};
