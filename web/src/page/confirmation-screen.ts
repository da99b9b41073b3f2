import { translate } from "../strings.ts";
import type { Context } from "./context.ts";
import { createButton, createText } from "./dom.ts";
import type { Confirmation, Screen } from "./view.ts";

function runConfirmedAction({ view, session, member }: Context, confirmation: Confirmation): Promise<void> {
  switch (confirmation.action) {
    case "historyClear":
      return session.clearHistory();
    case "removeContact":
      return session.changeContacts(member.profile.removeContact(confirmation.contactName));
    case "lockRemove":
      return view.app.setPassword(undefined);
    case "portalsRemove":
      return session.removePortalLinks(member.profile);
  }
}

/** Asks before an action that cannot be undone. */
export function buildConfirmationScreen(context: Context, confirmation: Confirmation): Screen {
  const { view } = context;
  const confirm = () =>
    view.runAction(async () => {
      await runConfirmedAction(context, confirmation);
      view.closeDialog();
    });
  return view.buildDialog(
    "confirmation",
    translate(confirmation.action),
    createText(`confirm_${confirmation.action}`, confirmation.action === "removeContact" ? { name: confirmation.contactName } : {}),
    createButton("cancel", () => view.closeDialog()),
    createButton("confirm", confirm, "danger"),
  );
}
