import { AudioCall, type Call, type Phone } from "@vanterra/mist";
import type { CallChoice, Notifications } from "../notifications.ts";
import type { Session } from "../session.ts";
import type { HistoryEntry } from "../user-data.ts";
import { Ringer } from "./ringer.ts";

/** A choice in a notification applies to the call that rings within this time, which covers a slow start of the page. */
const choiceLifetimeMillis = 20_000;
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
  isWithheld = false;
  readonly #host: LineHost;
  readonly #ringer = new Ringer();
  readonly #speaker = document.querySelector("audio") as HTMLAudioElement;
  #choice: (CallChoice & { expiry: number }) | undefined;

  constructor(host: LineHost) {
    this.#host = host;
  }

  get isBusy(): boolean {
    return this.call !== undefined && this.call.state !== "ended";
  }

  dial(session: Session, phone: Phone, address: string, withholdCallerID: boolean): void {
    if (this.isBusy) return;
    this.isWithheld = withholdCallerID;
    this.#start(session, AudioCall.dial(phone, address, { withholdCallerID }));
  }

  async receive(session: Session, phone: Phone, incoming: Call): Promise<void> {
    const call = await AudioCall.receive(phone, incoming);
    // The SDK does not count a call that is still getting its offer. Two people who call each other get the peer's call.
    if (this.call?.state === "calling" && this.call.peer.address === call.peer.address) this.call.hangUp();
    if (this.isBusy || call.state === "ended") {
      await incoming.rejectBusy().catch(() => {}); // It has ended.
      await this.#storeEntry(session, call, Date.now(), "missed");
      return;
    }
    this.#start(session, call);
    this.#applyChoice();
    if (call.state === "incoming" && (document.hidden || !this.#ringer.isAudible))
      await this.#host.notifications?.showIncomingCall(session, call.peer);
    if (call.state !== "incoming") await this.#host.notifications?.close("call");
  }

  setChoice(choice: CallChoice): void {
    this.#choice = { ...choice, expiry: Date.now() + choiceLifetimeMillis };
    this.#applyChoice();
  }

  dismiss(): void {
    if (!this.isBusy) this.call = undefined;
    this.#host.handleChange();
  }

  #applyChoice(): void {
    const [call, choice] = [this.call, this.#choice];
    if (call?.state !== "incoming" || call.peer.address !== choice?.address || Date.now() > choice.expiry) return;
    this.#choice = undefined;
    if (choice.action === "answer") call.answer();
    else call.hangUp();
  }

  #start(session: Session, call: AudioCall): void {
    this.call = call;
    this.#speaker.srcObject = call.remoteStream;
    this.#host.handleCallStart(this.#followCall(session, call));
  }

  async #followCall(session: Session, call: AudioCall): Promise<void> {
    const startTime = Date.now();
    // The SDK never reports a call that has rung, so the entry must survive a kill of the page.
    if (call.isIncoming) void this.#storeEntry(session, call, startTime, "missed");
    let isAnswered = false;
    await new Promise<void>((resolve) => {
      const handleChange = () => {
        this.#ringer.setState(call.state);
        if (call.state !== "incoming") void this.#host.notifications?.close("call");
        if (call.state === "connected" && !isAnswered) {
          isAnswered = true;
          this.#speaker.play().catch(() => {}); // A later call has replaced the stream.
          void this.#storeEntry(session, call, startTime, call.isIncoming ? "answered" : "outgoing");
        }
        if (call.state === "ended") resolve();
        this.#host.handleChange();
      };
      call.on("change", handleChange);
      handleChange();
    });

    const wasDeclined = call.isIncoming && call.endReason === "declined";
    const wasUnanswered = call.isIncoming && ["timeout", "gone", "cancelled"].includes(call.endReason ?? "") && !isAnswered;
    if (this.call === call && (wasDeclined || wasUnanswered || expectedEndReasons.includes(call.endReason ?? ""))) this.dismiss();
    if (wasUnanswered && document.hidden) await this.#host.notifications?.showMissedCall(session, call.peer);
    if (!isAnswered && (wasDeclined || !call.isIncoming)) await this.#storeEntry(session, call, startTime, wasDeclined ? "declined" : "unanswered");
  }

  async #storeEntry(session: Session, call: AudioCall, time: number, kind: HistoryEntry["kind"]): Promise<void> {
    if (call.call) await session.putHistoryEntry({ id: call.call.id, peer: call.peer, time, kind });
  }
}
