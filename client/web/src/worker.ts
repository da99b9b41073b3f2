// The script of the workers that startInWorker and precompileInWorkers take.
import { type Precompilation, precompile } from "./module.ts";
import { openPreconnections } from "./preconnect.ts";
import { runModule } from "./runtime.ts";

const preconnections: WebSocket[] = [];

self.onmessage = async ({ data, ports }: MessageEvent<WebAssembly.Module | string[] | Precompilation>) => {
  if (Array.isArray(data)) preconnections.push(...openPreconnections(data));
  else if ("precompilerIndex" in data) await precompile(data).finally(() => self.close());
  else postMessage(String(await runModule(data, ports[0] as MessagePort, preconnections)));
};
