import { hasErrorCode, type OperatorState, type OperatorStatus } from "@vanterra/mist";
import { type StringKey, translate } from "../strings.ts";
import type { Context } from "./context.ts";
import { type Child, createButton, createControl, createElement, createName, createText } from "./dom.ts";
import type { Screen } from "./view.ts";

/** The screen waits this long for the hotline's confirmation. The phone then keeps trying, and the panel says so. */
const confirmationTimeoutMillis = 5000;

function setOperatorState({ view, member }: Context, hotline: string, state: OperatorState): Promise<void> {
  return view.runAction(async () => {
    await member.phone.setOperatorState(hotline, state, confirmationTimeoutMillis).catch((error) => {
      if (!hasErrorCode(error, "timeout", "not_operator", "not_hotline")) throw error; // The panel explains these.
    });
    view.tab = "contacts";
    view.closeDialog();
  });
}

export function buildSignInScreen(context: Context): Screen {
  const { view, session } = context;
  const rows = session.listContacts().map(({ name, address }) => {
    const signIn = () => setOperatorState(context, address, "available");
    return createElement("li", { "data-address": address }, createControl({ class: "person" }, signIn, createName(name)));
  });
  return view.buildDialog(
    "sign-in",
    translate("operatorOpen"),
    createText("operatorText"),
    rows.length > 0 && createElement("section", {}, createElement("h2", {}, translate("operatorChoose")), createElement("ul", {}, ...rows)),
  );
}

function getStateKey({ state, reason, isConfirmed }: OperatorStatus): StringKey | undefined {
  if (reason) return `operator_${reason}`;
  if (state === "available" && !isConfirmed) return "operatorUnconfirmed";
  return state === "available" || state === "paused" ? `operator_${state}` : undefined;
}

/** Shows nothing for a user who is signed out by choice. */
export function createOperatorPanel(context: Context): Child {
  const { operator } = context.member.phone.status;
  const stateKey = getStateKey(operator);
  if (!stateKey) return undefined;
  const createStateButton = (key: StringKey, state: OperatorState, style?: "primary") =>
    createButton(key, () => setOperatorState(context, operator.hotline, state), style);
  const buttons = {
    available: [createStateButton("operatorPause", "paused"), createStateButton("operatorSignOut", "signed_out")],
    paused: [createStateButton("operatorResume", "available", "primary"), createStateButton("operatorSignOut", "signed_out")],
    signed_out: [createStateButton("retry", "available"), createStateButton("close", "signed_out")],
  }[operator.state || "signed_out"];
  return createElement(
    "aside",
    { "data-operator": stateKey },
    createElement("p", { class: "announced" }, translate(stateKey, { name: context.session.getHotlineName(operator.hotline) })),
    createElement("div", { class: "row" }, ...buttons),
  );
}
