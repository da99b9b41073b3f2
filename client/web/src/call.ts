import { decodeBase64, encodeBase64 } from "./base64.ts";
import type { CallEvent, CallSnapshot, Channel } from "./channel.ts";
import { Emitter } from "./emitter.ts";
import type { Outcome, Peer, QueueStatus, Reason } from "./types.ts";

type CallEvents = {
  /** The callee of an outgoing call rings. */
  ringing: [];
  /** `queue` has changed. */
  queue: [];
  connected: [];
  message: [message: Uint8Array];
  /** The next offer waits for `answerUpdate` or `rejectUpdate`. */
  offer: [description: string];
  /** The last `answerUpdate` came too late, so the earlier descriptions apply. */
  reverted: [];
  peer_silent: [];
  peer_responsive: [];
  /** The last event of every call. */
  ended: [];
};

/** The signaling of one call. Its methods are those of the Go type `client.Call`. */
export class Call extends Emitter<CallEvents> {
  readonly #channel: Channel;
  readonly #addCall: (snapshot: CallSnapshot) => Call;
  #snapshot: CallSnapshot;

  /** @internal */
  constructor(channel: Channel, snapshot: CallSnapshot, addCall: (snapshot: CallSnapshot) => Call) {
    super();
    this.#addCall = addCall;
    this.#channel = channel;
    this.#snapshot = snapshot;
  }

  /** The same at the peer, and in a `CallReport`. */
  get id(): string {
    return this.#snapshot.id;
  }

  get peer(): Peer {
    return this.#snapshot.peer;
  }

  get peerDescription(): string {
    return this.#snapshot.peerDescription;
  }

  get outcome(): Outcome | "" {
    return this.#snapshot.outcome;
  }

  get endReason(): Reason | "" {
    return this.#snapshot.endReason;
  }

  /** The attempt has ended as `unavailable` because of a cut between the two parties. */
  get isCutOff(): boolean {
    return this.#snapshot.isCutOff;
  }

  get queue(): QueueStatus {
    return this.#snapshot.queue;
  }

  /** An incoming call from a hotline that has no description, and needs `acceptCallback`. `reject` withdraws the request. */
  get isCallback(): boolean {
    return this.#snapshot.isCallback;
  }

  /** Ends this call, and returns an outgoing one to its hotline, which holds an operator for it. */
  async acceptCallback(offer: string): Promise<Call> {
    return this.#addCall(await this.#request("acceptCallback", { text: offer }));
  }

  /** Replaces the description that a queued call offers to its next operators. */
  replaceOffer(description: string): Promise<void> {
    return this.#request("replaceOffer", { text: description });
  }

  /** Resolves when the caller confirms. After the timeout it hangs up. */
  answer(description: string, timeoutMillis = 0): Promise<void> {
    return this.#request("answer", { text: description, timeoutMillis });
  }

  reject(): Promise<void> {
    return this.#request("reject");
  }

  rejectBusy(): Promise<void> {
    return this.#request("rejectBusy");
  }

  /** Gives the caller the reason `unsupported_media`. */
  rejectMedia(): Promise<void> {
    return this.#request("rejectMedia");
  }

  /** Ends a ringing call that nobody has declined, but that this device cannot take. It gives the caller the reason `gone`. */
  reportGone(): Promise<void> {
    return this.#request("reportGone");
  }

  /** Ends a ringing call without telling the caller. */
  ignore(): Promise<void> {
    return this.#request("ignore");
  }

  /** Ends the call in any state. */
  hangUp(): Promise<void> {
    return this.#request("hangUp");
  }

  /** Offers a new description in a connected call, and returns the peer's answer. */
  update(description: string): Promise<string> {
    return this.#request("update", { text: description });
  }

  answerUpdate(description: string): Promise<void> {
    return this.#request("answerUpdate", { text: description });
  }

  rejectUpdate(): Promise<void> {
    return this.#request("rejectUpdate");
  }

  /** Queues up to 800 bytes for the peer. */
  sendMessage(message: Uint8Array): Promise<void> {
    return this.#request("sendMessage", { message: encodeBase64(message) });
  }

  /** @internal */
  handleEvent(event: CallEvent): void {
    this.#snapshot = event.call;
    if (event.kind === "message") this.emit("message", decodeBase64(event.message ?? ""));
    else if (event.kind === "offer") this.emit("offer", event.offer);
    else this.emit(event.kind);
  }

  /** @internal */
  handleRuntimeEnd(): void {
    this.handleEvent({ kind: "ended", call: { ...this.#snapshot, endReason: "power_off" } });
  }

  #request<Result = void>(method: string, parameters: object = {}): Promise<Result> {
    return this.#channel.request(method, { ...parameters, number: this.#snapshot.number });
  }
}
