import { AudioCall, type Call, type Peer, type Phone } from "@vanterra/mist";
import type { CallChoice, Notifications } from "../notifications.ts";
import type { Session } from "../session.ts";
import type { HistoryEntry } from "../user-data.ts";
import { createElement } from "./dom.ts";
import { Ringer } from "./ringer.ts";

/** A choice in a notification applies if its call rings within this time, which covers a slow start of the page. */
const choiceLifetimeMillis = 20_000;
const callbackTimeoutMillis = 30_000;
/** After these the call's screen closes by itself. Any other reason is explained. */
const expectedEndReasons = ["hangup", "peer_hangup", "cancelled", "crossed"];

export interface LineHost {
  readonly notifications: Notifications | undefined;
  handleChange(): void;
  /** `ended` resolves after the call's history entry is stored. */
  handleCallStart(ended: Promise<void>): void;
}

/** The page's one call: its sound, its notification and its history entry. */
export class Line {
  /** It stays after its end while the reason is shown. */
  call: AudioCall | undefined;
  /** That of `call`. For an outgoing one it also has the name by which the user chose it. */
  peer: Peer = { address: "", displayName: "", isWithheld: false };
  isWithheld = false;
  /** The hotline has stored a request after `call` had ended. */
  hasRequestedCallback = false;
  readonly #host: LineHost;
  readonly #ringer = new Ringer();
  /** It is created at the first call, because Chromium then builds its media controls, which would delay the start. */
  #speaker: HTMLAudioElement | undefined;
  #hasHandledInput = false;
  #choice: CallChoice | undefined;
  /** The ID by which a notification names the incoming `call`. */
  #notifiedID: string | undefined;

  constructor(host: LineHost) {
    this.#host = host;
  }

  get isBusy(): boolean {
    return this.call !== undefined && this.call.state !== "ended";
  }

  get isAudible(): boolean {
    return this.#ringer.isAudible;
  }

  /** The first input lets the page play sound, also for a call that already rings. */
  handleUserInput(): void {
    if (this.#hasHandledInput || !this.isAudible) return;
    this.#hasHandledInput = true;
    this.#ringer.setState(this.call?.state);
    this.#host.handleChange();
  }

  dial(session: Session, phone: Phone, { address, displayName }: Peer, withholdCallerID: boolean): void {
    if (this.isBusy) return;
    const call = AudioCall.dial(phone, address, { withholdCallerID });
    this.#start(session, call, { ...call.peer, displayName }, withholdCallerID);
  }

  async requestCallback(phone: Phone, call: AudioCall): Promise<void> {
    await phone.requestCallback(call.peer.address, callbackTimeoutMillis);
    if (this.call === call) this.hasRequestedCallback = true;
  }

  async receive(session: Session, phone: Phone, incoming: Call): Promise<void> {
    const call = await AudioCall.receive(phone, incoming);
    // The SDK does not count a call that is still getting its offer. Two people who call each other get the peer's call.
    if (this.call?.state === "calling" && this.call.peer.address === call.peer.address) this.call.hangUp();
    if (this.isBusy || call.state === "ended") {
      await incoming.rejectBusy().catch(() => {}); // It has ended.
      if (!call.peer.hotline) await session.putHistoryEntry({ id: incoming.id, peer: call.peer, time: Date.now(), kind: "missed" });
      return;
    }
    this.#start(session, call, call.peer, false);
    // The operating system keeps notifications, and the caller knows the call's ID. The service worker previews no call of a phone with a password.
    const isAlias = session.storage.hasPassphrase;
    const id = isAlias ? crypto.randomUUID() : incoming.id;
    this.#notifiedID = id;
    this.#applyChoice();
    if (call.state === "incoming" && (document.hidden || !this.#ringer.isAudible))
      await this.#host.notifications?.showIncomingCall(session, call.peer, { id, isAlias });
    if (call.state !== "incoming") await this.#host.notifications?.close("call");
  }

  setChoice(choice: CallChoice): void {
    this.#choice = choice;
    this.#applyChoice();
  }

  dismiss(): void {
    if (!this.isBusy) this.call = undefined;
    this.#host.handleChange();
  }

  #applyChoice(): void {
    const [call, choice] = [this.call, this.#choice];
    if (call?.state !== "incoming" || !choice || choice.id !== this.#notifiedID) return;
    this.#choice = undefined;
    if (Date.now() > choice.time + choiceLifetimeMillis) return;
    if (choice.action === "answer") call.answer();
    else call.hangUp();
  }

  #start(session: Session, call: AudioCall, peer: Peer, isWithheld: boolean): void {
    this.call = call;
    this.peer = peer;
    this.isWithheld = isWithheld;
    this.hasRequestedCallback = false;
    this.#speaker ??= document.body.appendChild(createElement("audio", { autoplay: true }));
    this.#speaker.srcObject = call.remoteStream;
    this.#host.handleCallStart(this.#followCall(session, call, peer, isWithheld));
  }

  async #followCall(session: Session, call: AudioCall, peer: Peer, isWithheld: boolean): Promise<void> {
    const time = Date.now();
    const id = call.call?.id ?? crypto.randomUUID(); // An outgoing call has no ID yet, and needs none that a report has.
    const storeEntry = (kind: HistoryEntry["kind"]) => session.putHistoryEntry({ id, peer, time, kind, isWithheld }).catch(console.warn);
    // A hotline passes a call that its operator does not answer to the next one, so nobody has missed it.
    const canBeMissed = call.isIncoming && !peer.hotline;
    // The SDK never reports a call that has rung, so the entry must survive a kill of the page.
    if (canBeMissed) void storeEntry("missed");
    if (!call.isIncoming) void storeEntry("unanswered");
    let isAnswered = false;
    let isAccepted = false;
    await new Promise<void>((resolve) => {
      const handleChange = () => {
        this.#ringer.setState(call.state);
        if (call.isIncoming && call.state === "connecting" && !isAccepted) {
          isAccepted = true;
          if (canBeMissed) void storeEntry("unconnected");
        }
        if (call.state !== "incoming") void this.#host.notifications?.close("call");
        if (call.state === "connected" && !isAnswered) {
          isAnswered = true;
          this.#speaker?.play().catch(() => {}); // A later call has replaced the stream.
          void storeEntry(call.isIncoming ? "answered" : "outgoing");
        }
        if (call.state === "ended") resolve();
        this.#host.handleChange();
      };
      call.on("change", handleChange);
      handleChange();
    });

    const wasDeclined = call.isIncoming && call.endReason === "declined";
    const wasUnanswered = call.isIncoming && !isAccepted && ["timeout", "gone", "cancelled"].includes(call.endReason ?? "") && !isAnswered;
    if (this.call === call && (wasDeclined || wasUnanswered || expectedEndReasons.includes(call.endReason ?? ""))) this.dismiss();
    if (wasUnanswered && canBeMissed && document.hidden) await this.#host.notifications?.showMissedCall(session, call.peer);
    if (!isAnswered && wasDeclined) await storeEntry("declined");
  }
}
