import type { AudioCall } from "@vanterra/mist";
import { isStringKey, language, translate } from "../strings.ts";
import { type Context, dial } from "./context.ts";
import { type Child, createButton, createControl, createElement, createIcon, createName, createText, createTitle } from "./dom.ts";
import type { Screen } from "./view.ts";

export function buildCallScreen(context: Context, call: AudioCall): Screen {
  const { name, note } = context.session.describePeer(call.peer);
  const isEnded = call.state === "ended";
  return {
    name: "call",
    children: [
      createTitle(createName(name)),
      note && createText("notAContact"),
      createElement("p", { class: "status", "data-status": call.state }, describeState(call)),
      !isEnded && call.connectTime !== undefined && createElement("p", { role: "timer" }, formatDuration(Date.now() - call.connectTime)),
      !isEnded && call.isMuted && createText("muted"),
      createElement("footer", {}, ...createButtons(context, call)),
    ],
  };
}

function describeState({ state, endReason }: AudioCall): string {
  return translate([`end_${endReason}`, `error_${endReason}`].find(isStringKey) ?? `call_${state}`);
}

function formatDuration(millis: number): string {
  const parts = [Math.floor(millis / 60_000), Math.floor(millis / 1000) % 60];
  return parts.map((part) => part.toLocaleString(language, { minimumIntegerDigits: 2 })).join(":");
}

function createButtons(context: Context, call: AudioCall): Child[] {
  const { line } = context.view.app;
  switch (call.state) {
    case "incoming":
      return [
        createButton("answer", () => call.answer(), "primary", createIcon("call")),
        createButton("decline", () => call.hangUp(), "danger", createIcon("call")),
      ];
    case "ended":
      return [
        !call.isIncoming && createButton("callAgain", () => dial(context, call.peer.address, line.isWithheld), "primary", createIcon("call")),
        createButton("close", () => line.dismiss()),
      ];
    default:
      return [
        createControl(
          { id: "mute", class: call.isMuted && "active" },
          () => call.setMuted(!call.isMuted),
          createIcon("microphone"),
          translate(call.isMuted ? "unmute" : "mute"),
        ),
        createButton("hangUp", () => call.hangUp(), "danger", createIcon("call")),
      ];
  }
}
