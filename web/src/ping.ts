import { sleep } from "./timers.ts";

/** A page sends it to the service worker, which sends it to each page. Its port takes the reply. */
export const pingMessage = "ping";

/** Returns the reply of `target`, or undefined if there is none within `timeoutMillis`. */
export function sendPing(target: { postMessage(message: unknown, transfer: Transferable[]): void }, timeoutMillis: number): Promise<unknown> {
  const { port1, port2 } = new MessageChannel();
  const reply = new Promise((resolve) => {
    port1.onmessage = ({ data }) => resolve(data);
  });
  target.postMessage(pingMessage, [port2]);
  return Promise.race([reply, sleep(timeoutMillis)]).finally(() => port1.close());
}

/** Returns whether `event` is a ping. */
export function replyToPing({ data, ports }: MessageEvent): boolean {
  if (data === pingMessage) ports[0]?.postMessage(true);
  return data === pingMessage;
}
