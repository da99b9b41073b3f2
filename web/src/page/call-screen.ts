import type { AudioCall, QueueStatus } from "@vanterra/mist";
import { isStringKey, language, type StringKey, translate } from "../strings.ts";
import { type Context, dial } from "./context.ts";
import { type Child, createButton, createControl, createElement, createIcon, createName, createText, createTitle } from "./dom.ts";
import type { Line } from "./line.ts";
import type { Screen } from "./view.ts";

export function buildCallScreen(context: Context, call: AudioCall): Screen {
  const { line } = context.view.app;
  const { name, note } = context.session.describePeer(line.peer);
  const isEnded = call.state === "ended";
  return {
    name: "call",
    children: [
      createTitle(createName(name)),
      note && createElement("p", { class: Boolean(line.peer.hotline) && "hotline" }, note),
      line.isWithheld && createText("callIsWithheld"),
      createElement("p", { class: "status", "data-status": call.state }, describeState(call, line.hasRequestedCallback)),
      ...createQueueTexts(context, call),
      !isEnded && call.connectTime !== undefined && createElement("p", { role: "timer" }, formatDuration(Date.now() - call.connectTime)),
      !isEnded && call.isMuted && createText("muted"),
      call.isMicrophoneLost &&
        createElement(
          "aside",
          { class: "announced" },
          createText("microphoneLost"),
          createButton("retry", () => call.reopenMicrophone()),
        ),
      createElement("footer", {}, ...createButtons(context, call)),
    ],
  };
}

function describeState({ state, endReason, isCallback, isOffline, isPeerSilent, call }: AudioCall, hasRequestedCallback: boolean): string {
  if (hasRequestedCallback) return translate("end_callback_requested");
  if (state === "incoming" && isCallback) return translate("call_callback");
  if (state === "queued") return describeQueue(call?.queue);
  if (state === "reconnecting" && (isOffline || isPeerSilent)) return translate(isOffline ? "callNoNetwork" : "callPeerSilent");
  return translate([`end_${endReason}`, `error_${endReason}`].find(isStringKey) ?? `call_${state}`);
}

function describeQueue({ state, position }: QueueStatus = { state: "", position: 1 }): string {
  if (state === "ringing" || state === "reconnecting") return translate(`queue_${state}`);
  return position > 1 ? translate("queuePosition", { position }) : translate("queueNext");
}

/** A withheld caller would lose the position, and so gets the offer only after the call. */
function offersCallback(line: Line, { state, endReason, call }: AudioCall): boolean {
  if (line.hasRequestedCallback) return false;
  if (state === "queued") return !line.isWithheld && call?.queue.state === "waiting";
  return endReason === "queue_full" || endReason === "hotline_closed" || endReason === "queue_timeout";
}

function createQueueTexts({ view, session }: Context, call: AudioCall): Child[] {
  const { line, pushState } = view.app;
  const createWarning = (key: StringKey) => createElement("aside", {}, createText(key));
  if (line.hasRequestedCallback || call.endReason === "callback_requested") {
    const isIgnored = session.contacts.isContactsOnly && !session.findContactName(call.peer.address);
    return [isIgnored && createWarning("callbackNeedsContact"), pushState !== "enabled" && createWarning("callbackKeepOpen")];
  }
  if (call.state === "queued") return [createText("queueText")];
  return [line.isWithheld && offersCallback(line, call) && createWarning("callbackRevealsName")];
}

function formatDuration(millis: number): string {
  const parts = [Math.floor(millis / 60_000), Math.floor(millis / 1000) % 60];
  return parts.map((part) => part.toLocaleString(language, { minimumIntegerDigits: 2 })).join(":");
}

function createButtons(context: Context, call: AudioCall): Child[] {
  const { view, member } = context;
  const { line } = view.app;
  const requestCallback = () => view.runAction(() => line.requestCallback(member.phone, call));
  const isCallbackOffered = offersCallback(line, call);
  const hangUpButton = createButton("hangUp", () => call.hangUp(), "danger", createIcon("call"));
  switch (call.state) {
    case "queued":
      return [isCallbackOffered && createButton("callbackRequest", requestCallback), hangUpButton];
    case "incoming":
      return [
        createButton("answer", () => call.answer(), "primary", createIcon("call")),
        createButton("decline", () => call.hangUp(), "danger", createIcon("call")),
      ];
    case "ended": {
      const canCallAgain = (!call.isIncoming || call.isCallback) && !line.hasRequestedCallback && call.endReason !== "callback_requested";
      return [
        isCallbackOffered && createButton("callbackRequest", requestCallback, "primary"),
        canCallAgain &&
          !isCallbackOffered &&
          createButton("callAgain", () => dial(context, line.peer, line.isWithheld), "primary", createIcon("call")),
        createButton("close", () => line.dismiss()),
      ];
    }
    default:
      return [
        createControl(
          { id: "mute", class: call.isMuted && "active" },
          () => call.setMuted(!call.isMuted),
          createIcon("microphone"),
          translate(call.isMuted ? "unmute" : "mute"),
        ),
        hangUpButton,
      ];
  }
}
