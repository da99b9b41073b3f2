import type { Call } from "./call.ts";
import { Emitter } from "./emitter.ts";
import { type ErrorCode, hasErrorCode, MistError } from "./errors.ts";
import type { Phone } from "./phone.ts";
import { createConnection, createRelayedAnswer, createRelayedOffer } from "./relay.ts";
import type { DialOptions, Peer, Reason } from "./types.ts";

/** While a call is `queued` at a hotline, `call.queue` has its position. */
export type AudioCallState = "calling" | "ringback" | "queued" | "incoming" | "connecting" | "connected" | "reconnecting" | "ended";

export type AudioCallEndReason =
  Reason | ErrorCode | "cut_off" | "no_network" | "peer_silent" | "microphone_denied" | "microphone_unavailable" | "media_failed";

/** The time that a new or interrupted media path gets before the next ICE restart. */
const restartDelayMillis = { connecting: 10_000, disconnected: 2000, restarted: 5000 };
/** The ICE restarts that a change of network gets while the old path still counts as connected. */
const maxRestartCount = 4;
/** A call ends after this long without a media path. */
const mediaTimeoutMillis = 90_000;
/** An incoming call can take the phone's only slot while an offer is prepared. The application gets this long to reject it. */
const slotTimeoutMillis = 10_000;
const slotRetryMillis = 100;

/** A call that carries audio through the network's TURN servers, and restores it after a change of network. */
export class AudioCall extends Emitter<{ change: [] }> {
  readonly peer: Peer;
  readonly isIncoming: boolean;
  /** A hotline calls back. After the answer it continues like a call to that hotline, with a new `call`. */
  readonly isCallback: boolean;
  state: AudioCallState;
  endReason: AudioCallEndReason | undefined;
  isMuted = false;
  /** The peer's phone has not responded to a request for 20 s. */
  isPeerSilent = false;
  /** When the audio first flowed. */
  connectTime: number | undefined;
  /** Undefined until an outgoing call has its offer. */
  call: Call | undefined;
  /** Assign it to the `srcObject` of an audio element. */
  readonly remoteStream = new MediaStream();

  readonly #phone: Phone;
  readonly #connection = createConnection();
  /** This side has made the first offer. */
  readonly #isCaller: boolean;
  #microphone: MediaStreamTrack | undefined;
  #sender: RTCRtpSender | undefined;
  #isReopeningMicrophone = false;
  #hasSentAnswer = false;
  readonly #ended = new AbortController();
  /** Orders the exchanges of descriptions, and the candidates that a peer trickles after one. */
  #lastNegotiation: Promise<unknown> = Promise.resolve();
  #isRestarting = false;
  /** Positive until an exchange of descriptions that began after the latest change of network has succeeded. */
  #remainingRestartCount = 0;
  #restartTimer: number | undefined;
  #mediaTimer: number | undefined;

  private constructor(phone: Phone, peer: Peer, isIncoming: boolean, isCallback = false) {
    super();
    this.#phone = phone;
    this.peer = peer;
    this.isIncoming = isIncoming;
    this.isCallback = isCallback;
    this.#isCaller = !isIncoming || isCallback;
    this.state = isIncoming ? "incoming" : "calling";
    this.#connection.ontrack = ({ track }) => {
      if (track.kind === "audio") this.remoteStream.addTrack(track);
    };
    this.#connection.onconnectionstatechange = () => this.#handleConnectionState();
  }

  /** The browser has ended or paused the microphone's track, so the peer hears silence. */
  get isMicrophoneLost(): boolean {
    return this.state !== "ended" && this.#microphone !== undefined && (this.#microphone.readyState === "ended" || this.#microphone.muted);
  }

  /** This device has lost its network, or its phone has. */
  get isOffline(): boolean {
    return !navigator.onLine || this.#phone.status.errorCode === "unreachable";
  }

  /** Asks for the microphone, and calls `address`. A failure ends the call. */
  static dial(phone: Phone, address: string, options: DialOptions = {}): AudioCall {
    const audioCall = new AudioCall(phone, { address, displayName: "", isWithheld: false }, false);
    audioCall.#negotiateOrEnd(() => audioCall.#sendOffer(options));
    return audioCall;
  }

  /** Takes an incoming call. If a browser cannot use its media, it rejects it, and the result has already ended. */
  static async receive(phone: Phone, call: Call): Promise<AudioCall> {
    const audioCall = new AudioCall(phone, call.peer, true, call.isCallback);
    audioCall.#attachCall(call);
    if (call.isCallback) return audioCall;
    try {
      await audioCall.#connection.setRemoteDescription({ type: "offer", sdp: call.peerDescription });
      if (audioCall.remoteStream.getTracks().length === 0) throw new Error("the offer sends no audio");
    } catch {
      audioCall.#end("unsupported_media", () => call.rejectMedia());
    }
    return audioCall;
  }

  /** Asks for the microphone, and answers. No TURN server learns of the call before this. */
  answer(): void {
    if (this.state !== "incoming") return;
    this.#setState("connecting");
    this.#negotiateOrEnd(async () => {
      await this.#openMicrophone();
      if (this.isCallback) return this.#acceptCallback(this.call as Call);
      const answer = await createRelayedAnswer(this.#phone, this.#connection);
      if (this.endReason) return;
      this.#hasSentAnswer = true;
      await this.call?.answer(answer, mediaTimeoutMillis);
    });
  }

  /** Declines, cancels or hangs up. */
  hangUp(): void {
    if (!this.isIncoming || this.#hasSentAnswer) this.#end("hangup");
    // A rejection would withdraw the request of a callback that the user has answered.
    else if (this.isCallback && this.state !== "incoming") this.#endAfterFailure("hangup");
    // Until the answer has left, the caller can only be told that the user has declined.
    else this.#end("declined", () => this.call?.reject());
  }

  setMuted(isMuted: boolean): void {
    this.isMuted = isMuted;
    if (this.#microphone) this.#microphone.enabled = !isMuted;
    if (!isMuted) void this.reopenMicrophone();
    this.emit("change");
  }

  /** Replaces a lost microphone. The call tries that itself when the track ends, and when a device is attached. */
  async reopenMicrophone(): Promise<void> {
    if (!this.isMicrophoneLost || this.#isReopeningMicrophone) return;
    this.#isReopeningMicrophone = true;
    try {
      await this.#sender?.replaceTrack(await this.#captureMicrophone());
    } catch {
      // `isMicrophoneLost` stays set.
    }
    this.#isReopeningMicrophone = false;
    this.emit("change");
  }

  /** Finds a new media path at once. Call it after `Phone.reportNetworkChange`. */
  reportNetworkChange(): void {
    if (this.state === "queued") this.#negotiate(() => this.#replaceOffer()).catch(() => {}); // An ICE restart follows the answer.
    if (this.call?.outcome !== "connected") return;
    this.#remainingRestartCount = maxRestartCount;
    this.#scheduleRestart(0);
  }

  async #openMicrophone(): Promise<void> {
    try {
      this.#sender = this.#connection.addTrack(await this.#captureMicrophone());
    } catch (error) {
      this.#endAfterFailure((error as DOMException).name === "NotAllowedError" ? "microphone_denied" : "microphone_unavailable");
      throw new MistError("call_ended", "the call has ended");
    }
    navigator.mediaDevices.addEventListener("devicechange", () => this.reopenMicrophone(), { signal: this.#ended.signal });
  }

  /** Replaces `#microphone`. It fails if the call has ended meanwhile. */
  async #captureMicrophone(): Promise<MediaStreamTrack> {
    const [track] = (await navigator.mediaDevices.getUserMedia({ audio: true })).getAudioTracks();
    if (!track || this.state === "ended") {
      track?.stop();
      throw new Error("the call has ended, or the stream has no audio");
    }
    this.#microphone?.stop();
    this.#microphone = track;
    track.enabled = !this.isMuted;
    track.onmute = track.onunmute = () => this.emit("change");
    track.onended = () => {
      this.emit("change");
      void this.reopenMicrophone();
    };
    return track;
  }

  async #sendOffer(options: DialOptions): Promise<void> {
    // The TURN servers are beyond the cut too, and the wait for them would hide the cause.
    if (this.#phone.status.cut === "own_home") return this.#end("cut_off");
    await this.#openMicrophone();
    const offer = await createRelayedOffer(this.#phone, this.#connection);
    const deadline = performance.now() + slotTimeoutMillis;
    while (!this.call && !this.endReason) {
      try {
        this.#attachCall(await this.#phone.dial(this.peer.address, offer, options));
      } catch (error) {
        if (!hasErrorCode(error, "too_many_calls") || performance.now() > deadline) throw error;
        await new Promise((resolve) => setTimeout(resolve, slotRetryMillis));
      }
    }
    if (this.endReason) await this.call?.hangUp();
  }

  async #acceptCallback(callback: Call): Promise<void> {
    const offer = await createRelayedOffer(this.#phone, this.#connection);
    if (this.endReason) return;
    this.#hasSentAnswer = true;
    this.call = undefined; // Its end is expected.
    try {
      this.#attachCall(await callback.acceptCallback(offer));
    } catch (error) {
      if (!hasErrorCode(error, "call_ended", "call_state")) throw error;
      this.#end("timeout");
    }
    if (this.endReason) await (this.call ?? callback).hangUp();
  }

  /** An operator who is being rung has the old offer, and would answer that. */
  async #replaceOffer(): Promise<void> {
    if (this.call?.queue.state !== "ringing") await this.call?.replaceOffer(await createRelayedOffer(this.#phone, this.#connection));
  }

  #attachCall(call: Call): void {
    this.call = call;
    call.on("ringing", () => this.#setState("ringback"));
    call.on("queue", () => call.queue.state && this.#setState("queued"));
    call.on("connected", () => call.isCallback || this.#handleConnected(call));
    call.on("offer", (offer) => this.#handleOffer(call, offer));
    call.on("peer_silent", () => this.#setPeerSilent(true));
    call.on("peer_responsive", () => this.#setPeerSilent(false));
    call.on("ended", () => this.call === call && this.#end(this.#getEndReason(call), () => {}));
    call.on("message", (message) => {
      // Other applications trickle their candidates. Any other message is ignored.
      this.#negotiate(() => this.#connection.addIceCandidate(JSON.parse(new TextDecoder().decode(message)))).catch(() => {});
    });
  }

  #getEndReason({ isCutOff, endReason }: Call): AudioCallEndReason {
    if (isCutOff) return "cut_off";
    const mayBeLocal = endReason === "unavailable" || (endReason === "timeout" && this.state === "calling");
    return mayBeLocal && this.isOffline ? "no_network" : endReason || "other";
  }

  #setPeerSilent(isPeerSilent: boolean): void {
    this.isPeerSilent = isPeerSilent;
    this.emit("change");
  }

  #handleConnected(call: Call): void {
    if (this.connectTime !== undefined) return; // The media can overtake the caller's confirmation.
    this.#setState("connecting");
    this.#awaitMedia(restartDelayMillis.connecting);
    if (!this.#isCaller) return;
    const answer = call.peerDescription;
    this.#negotiate(() => this.#connection.setRemoteDescription({ type: "answer", sdp: answer })).catch(() => this.#end("unsupported_media"));
  }

  #handleConnectionState(): void {
    const state = this.#connection.connectionState;
    if (state === "connected") {
      this.#clearTimers();
      this.connectTime ??= Date.now();
      this.#setState("connected");
      this.#repeatRestartIfNeeded();
    } else if (state === "disconnected" || state === "failed") {
      if (this.connectTime !== undefined) this.#setState("reconnecting");
      this.#awaitMedia(restartDelayMillis.disconnected);
    }
  }

  #awaitMedia(delayMillis: number): void {
    if (this.state === "ended") return;
    this.#mediaTimer ??= setTimeout(() => this.#end(this.#explainMediaTimeout()), mediaTimeoutMillis);
    this.#scheduleRestart(delayMillis);
  }

  #explainMediaTimeout(): AudioCallEndReason {
    if (this.isOffline) return "no_network";
    return this.isPeerSilent ? "peer_silent" : "media_failed";
  }

  #scheduleRestart(delayMillis: number): void {
    clearTimeout(this.#restartTimer);
    if (this.state !== "ended") this.#restartTimer = setTimeout(() => this.#restartICE(), delayMillis);
  }

  async #restartICE(): Promise<void> {
    if (this.#isRestarting) return;
    this.#isRestarting = true;
    try {
      await this.#renegotiate(async () => {
        const answer = await this.call?.update(await createRelayedOffer(this.#phone, this.#connection));
        await this.#connection.setRemoteDescription({ type: "answer", sdp: answer });
      });
    } catch {
      // The offer has crossed the peer's, or the network is still down. The next description replaces it.
    }
    this.#isRestarting = false;
    this.#repeatRestartIfNeeded();
  }

  #repeatRestartIfNeeded(): void {
    if (this.#remainingRestartCount > 0 || this.#connection.connectionState !== "connected") this.#scheduleRestart(restartDelayMillis.restarted);
  }

  /** As in the SDK, the caller's offer wins if both parties make one. */
  async #handleOffer(call: Call, offer: string): Promise<void> {
    try {
      if (this.#isRestarting && this.#isCaller) throw new MistError("update_crossed", "this side is making an offer");
      clearTimeout(this.#restartTimer);
      await this.#renegotiate(async () => {
        await this.#connection.setRemoteDescription({ type: "offer", sdp: offer });
        await call.answerUpdate(await createRelayedAnswer(this.#phone, this.#connection));
      });
    } catch {
      await call.rejectUpdate().catch(() => {}); // The offer or the call has ended.
    }
    this.#repeatRestartIfNeeded();
  }

  #renegotiate(exchange: () => Promise<void>): Promise<void> {
    return this.#negotiate(async () => {
      const restartCount = this.#remainingRestartCount;
      this.#remainingRestartCount = 0;
      try {
        await exchange();
      } catch (error) {
        this.#remainingRestartCount = Math.max(this.#remainingRestartCount, restartCount - 1);
        throw error;
      }
    });
  }

  #negotiate(exchange: () => Promise<void>): Promise<void> {
    const result = this.#lastNegotiation.then(exchange);
    this.#lastNegotiation = result.catch(() => {});
    return result;
  }

  #negotiateOrEnd(exchange: () => Promise<void>): void {
    this.#negotiate(exchange).catch((error) => {
      if (!(error instanceof MistError)) this.#endAfterFailure("media_failed");
      else if (this.isOffline && hasErrorCode(error, "no_turn_server", "not_online", "unreachable", "timeout")) this.#endAfterFailure("no_network");
      else if (error.code === "timeout")
        this.#endAfterFailure("unreachable"); // The reason `timeout` would mean that nobody has answered.
      else if (error.code !== "call_ended") this.#endAfterFailure(error.code); // Otherwise the event `ended` has the reason.
    });
  }

  /** A hang-up of a call that still rings would tell the caller that the user has declined. */
  #endAfterFailure(reason: AudioCallEndReason): void {
    const { call } = this;
    this.#end(reason, () => call?.reportGone().catch(() => call.hangUp()));
  }

  #clearTimers(): void {
    clearTimeout(this.#restartTimer);
    clearTimeout(this.#mediaTimer);
    this.#mediaTimer = undefined;
  }

  #setState(state: AudioCallState): void {
    if (this.state === "ended") return;
    this.state = state;
    this.emit("change");
  }

  #end(reason: AudioCallEndReason, endSignaling = (): Promise<void> | void => this.call?.hangUp()): void {
    if (this.state === "ended") return;
    endSignaling()?.catch(() => {}); // The signaling has ended too.
    this.endReason = reason;
    this.#clearTimers();
    this.#ended.abort();
    this.#microphone?.stop();
    this.#connection.close();
    this.#setState("ended");
  }
}
