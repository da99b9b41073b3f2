import { decodeBase64 } from "./base64.ts";
import { Call } from "./call.ts";
import type { CallSnapshot, Channel, PhoneEvent } from "./channel.ts";
import { Emitter } from "./emitter.ts";
import type { CallReport, DialOptions, OperatorState, Peer, Status } from "./types.ts";

export interface PhoneOptions {
  /** Restricts the phone to one region. Otherwise it opens a WebSocket to every region, to find the nearest. */
  readonly region?: string;
  /** Keeps the phone from contacting any listed portal, so it needs a portal link. */
  readonly unlistedOnly?: boolean;
  /**
   * For a service worker, which cannot answer. The phone then emits `preview` in place of `incoming`, and leaves the
   * attempt to ring in the next phone of this profile.
   */
  readonly previewsCalls?: boolean;
}

type PhoneEvents = {
  status: [status: Status];
  incoming: [call: Call];
  /** Store the report, and then pass its ID to `acknowledgeCallReport`. */
  report: [report: CallReport];
  /** Repeats about every 3 s while the caller waits. */
  preview: [caller: Peer, isDeclined: boolean, callID: string];
};

/** A running phone. Its methods are those of the Go type `client.Phone`, and a timeout of zero means none. */
export class Phone extends Emitter<PhoneEvents> {
  status: Status = {
    state: "offline",
    errorCode: "",
    region: "",
    home: "",
    cut: "",
    isLinkTooSlow: false,
    usesUnlistedPortals: false,
    isTraceable: false,
    isSubscriptionGone: false,
    membershipExpiry: 0,
    droppedCallCount: 0,
    operator: { hotline: "", state: "", reason: "", isConfirmed: false },
  };
  readonly #channel: Channel;
  readonly #calls = new Map<number, Call>();
  readonly #closed = new AbortController();

  /** @internal */
  constructor(channel: Channel) {
    super();
    this.#channel = channel;
    channel.on("event", (event) => this.#handleEvent(event), this.#closed.signal);
    channel.on("close", () => this.#endCalls(), this.#closed.signal);
  }

  /** Displaces any other device. Call it only when the user asks. */
  login(timeoutMillis = 0): Promise<void> {
    return this.#channel.request("login", { timeoutMillis });
  }

  /** Registers, or fails with `superseded`. Call it at start-up, and for each push message. */
  resume(timeoutMillis = 0): Promise<void> {
    return this.#channel.request("resume", { timeoutMillis });
  }

  logout(timeoutMillis = 0): Promise<void> {
    return this.#channel.request("logout", { timeoutMillis });
  }

  /** Ends all calls. It does not log out. */
  close(): Promise<void> {
    return this.#channel.request("closePhone").finally(() => this.#closed.abort());
  }

  reportNetworkChange(): Promise<void> {
    return this.#channel.request("reportNetworkChange");
  }

  /** The empty name means the nearest region. It also acts like `reportNetworkChange`. */
  setRegion(name: string): Promise<void> {
    return this.#channel.request("setRegion", { name });
  }

  /** Returns those of `Status.region`, for the next `Client.open`. Those of unlisted portals are as secret as their link. */
  listPortalURLs(): Promise<string[]> {
    return this.#channel.request("listPortalURLs");
  }

  /** Offers a session description, and returns before the callee rings. `AudioCall.dial` also supplies the media. */
  async dial(address: string, offer: string, options: DialOptions = {}): Promise<Call> {
    const parameters = { address, text: offer, isEnabled: options.withholdCallerID, timeoutMillis: options.timeoutMillis };
    return this.#addCall(await this.#channel.request("dial", parameters));
  }

  /** Gives the hotline this phone's address, and resolves when it has stored the request. A call in its queue ends, and passes on its position. */
  requestCallback(hotline: string, timeoutMillis = 0): Promise<void> {
    return this.#channel.request("requestCallback", { address: hotline, timeoutMillis });
  }

  /** Applies at once, lasts through restarts, and resolves when the hotline confirms. After a timeout the phone keeps trying. */
  setOperatorState(hotline: string, state: OperatorState, timeoutMillis = 0): Promise<void> {
    return this.#channel.request("setOperatorState", { address: hotline, text: state, timeoutMillis });
  }

  /** Call it for each call, and set `iceTransportPolicy` to `"relay"`. */
  getICEServers(timeoutMillis = 0): Promise<{ urls: string; username: string; credential: string }[]> {
    return this.#channel.request("getICEServers", { timeoutMillis });
  }

  reportICEServerFailure(url: string): Promise<void> {
    return this.#channel.request("reportICEServerFailure", { text: url });
  }

  /** Returns the `applicationServerKey` for a push subscription. It needs one earlier login. */
  async getVAPIDKey(): Promise<Uint8Array<ArrayBuffer>> {
    return decodeBase64(await this.#channel.request("getVAPIDKey"));
  }

  /** Makes a call send a push message if the phone does not respond. Call it after each login. */
  setPushSubscription(subscription: PushSubscriptionJSON, timeoutMillis = 0): Promise<void> {
    return this.#channel.request("setPushSubscription", encodeSubscription(subscription, timeoutMillis));
  }

  /** Stops all traffic, and makes each call send a push message. */
  suspend(subscription: PushSubscriptionJSON, timeoutMillis = 0): Promise<void> {
    return this.#channel.request("suspend", encodeSubscription(subscription, timeoutMillis));
  }

  acknowledgeCallReport(id: string): Promise<void> {
    return this.#channel.request("acknowledgeCallReport", { text: id });
  }

  /** Subtracts `count`, which the application has stored, from `Status.droppedCallCount`, and returns the remainder. */
  acknowledgeDroppedCalls(count: number): Promise<number> {
    return this.#channel.request("acknowledgeDroppedCalls", { count });
  }

  /** Declines the attempt with that call ID at its next `preview`. An address, which is empty for a withheld caller, also matches a later attempt. */
  declinePreview(callIDOrAddress: string): Promise<void> {
    return this.#channel.request("declinePreview", { text: callIDOrAddress });
  }

  #addCall(snapshot: CallSnapshot): Call {
    const call = new Call(this.#channel, snapshot, (successor) => this.#addCall(successor));
    this.#calls.set(snapshot.number, call);
    return call;
  }

  #endCalls(): void {
    for (const call of this.#calls.values()) call.handleRuntimeEnd();
    this.#calls.clear();
  }

  #handleEvent(event: PhoneEvent): void {
    switch (event.kind) {
      case "status":
        this.status = event.status;
        this.emit("status", event.status);
        break;
      case "incoming":
        this.emit("incoming", this.#addCall(event.call));
        break;
      case "missed":
        this.emit("report", event.report);
        break;
      case "preview":
        this.emit("preview", event.peer, event.isDeclined, event.callID);
        break;
      case "warning":
        console.warn(event.text);
        break;
      default:
        this.#calls.get(event.call.number)?.handleEvent(event);
        if (event.kind === "ended") this.#calls.delete(event.call.number);
    }
  }
}

function encodeSubscription({ endpoint, keys }: PushSubscriptionJSON, timeoutMillis: number): object {
  return { endpoint, publicKey: keys?.p256dh, authSecret: keys?.auth, timeoutMillis };
}
