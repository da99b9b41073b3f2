import { decodeBase64, encodeBase64 } from "./base64.ts";
import { Emitter } from "./emitter.ts";
import { type ErrorCode, MistError } from "./errors.ts";
import type { Runtime } from "./runtime.ts";
import type { EncryptedStorage } from "./storage.ts";
import type { CallReport, Outcome, Peer, QueueStatus, Reason, Status } from "./types.ts";

export interface CallSnapshot {
  number: number;
  id: string;
  peer: Peer;
  peerDescription: string;
  outcome: Outcome | "";
  endReason: Reason | "";
  isCutOff: boolean;
  isCallback: boolean;
  queue: QueueStatus;
}

export type CallEvent =
  | { kind: "ringing" | "queue" | "connected" | "reverted" | "peer_silent" | "peer_responsive" | "ended"; call: CallSnapshot }
  | { kind: "message"; call: CallSnapshot; message: string | null }
  | { kind: "offer"; call: CallSnapshot; offer: string };

export type PhoneEvent =
  | CallEvent
  | { kind: "incoming"; call: CallSnapshot }
  | { kind: "status"; status: Status }
  | { kind: "missed"; report: CallReport }
  | { kind: "preview"; peer: Peer; isDeclined: boolean; callID: string }
  | { kind: "warning"; text: string };

type Message =
  | { event: PhoneEvent }
  | { write: { name: string; contents: string | null } }
  | { id: number; result?: unknown; error?: { code: ErrorCode; message: string } };

/** The host's end of the messages of the Go package `bridge`. */
export class Channel extends Emitter<{ event: [PhoneEvent]; close: [MistError] }> {
  readonly #runtime: Runtime;
  readonly #storage: EncryptedStorage;
  readonly #requests = new Map<number, { resolve(result: never): void; reject(error: MistError): void }>();
  #lastID = 0;
  #closeCause: MistError | undefined;

  constructor(runtime: Runtime, storage: EncryptedStorage) {
    super();
    this.#runtime = runtime;
    this.#storage = storage;
    runtime.port.onmessage = (event: MessageEvent<string>) => this.#handleMessage(JSON.parse(event.data));
    void runtime.failure.then((cause) => this.close(new MistError("runtime_failed", String(cause))));
  }

  loadRecords(): Promise<void> {
    const records = Array.from(this.#storage.records, ([name, contents]) => [name, encodeBase64(contents)]);
    return this.request("loadRecords", { records: Object.fromEntries(records) });
  }

  request<Result = void>(method: string, parameters: object = {}): Promise<Result> {
    return new Promise((resolve, reject) => {
      if (this.#closeCause) throw this.#closeCause;
      this.#requests.set(++this.#lastID, { resolve, reject });
      this.#runtime.port.postMessage(JSON.stringify({ id: this.#lastID, method, parameters }));
    });
  }

  close(cause: MistError): void {
    if (this.#closeCause) return;
    this.#closeCause = cause;
    this.#runtime.stop();
    for (const request of this.#requests.values()) request.reject(cause);
    this.#requests.clear();
    this.emit("close", cause);
  }

  #handleMessage(message: Message): void {
    if ("event" in message) {
      if (message.event.kind === "status" && message.event.status.state === "logging_in") this.#runtime.handleLoginStart?.();
      this.emit("event", message.event);
    } else if ("write" in message) {
      const { name, contents } = message.write;
      this.#storage
        .writeRecord(name, contents === null ? undefined : decodeBase64(contents))
        .then(() => "", String)
        .then((text) => this.request("completeWrite", { text }))
        .catch(() => {}); // The channel has closed.
    } else {
      const request = this.#requests.get(message.id);
      this.#requests.delete(message.id);
      if (message.error) request?.reject(new MistError(message.error.code, message.error.message));
      else request?.resolve(message.result as never);
    }
  }
}
