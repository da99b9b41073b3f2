import { hasErrorCode } from "@vanterra/mist";
import { translate, UserError } from "../strings.ts";
import type { Context } from "./context.ts";
import { type Child, createButton, createElement, createField, createForm, createText, createTitle } from "./dom.ts";
import type { Screen, View } from "./view.ts";

// The strings call a portal link a server link, because the user knows portals only as servers.

export function createPortalsButton(view: View, style?: "primary" | "plain"): HTMLButtonElement {
  return createButton("portalsOpen", () => view.openDialog({ name: "portals" }), style);
}

/** A browser does not tell a block from an outage, so the user has to compare with other sites. */
export function createUnreachableWarning({ view, session }: Context): Child[] {
  return [createText(session.portalLinkCount > 0 ? "blockedAgainText" : "blockedText"), createPortalsButton(view, "primary")];
}

/** A bootstrap file has a few kilobytes. */
const maxFileSize = 1 << 20;

export function addPortals(view: View, source: string | File): Promise<void> {
  return view.runAction(async () => {
    await view.app.addPortals(typeof source === "string" ? source : await source.slice(0, maxFileSize).text()).catch((error) => {
      throw hasErrorCode(error, "wrong_file") || (source instanceof File && hasErrorCode(error, "malformed_portal_link"))
        ? new UserError("portalsWrongFile")
        : error;
    });
    view.closeDialog();
    return "portalsAdded";
  });
}

/** `context` is undefined on a device that has not joined. */
export function buildPortalsScreen(view: View, context?: Context): Screen {
  const submit = (fields: FormData) => addPortals(view, String(fields.get("portalLink")));
  return view.buildDialog(
    "portals",
    translate("portalsTitle"),
    createText("portalsText"),
    createForm("portalsAdd", submit, createField("portalLink", { autocapitalize: "none" })),
    ...(context?.session.portalLinkCount ? describeStoredLinks(context) : []),
    createForm("portalsAddFile", (fields) => addPortals(view, fields.get("portalsFile") as File), createField("portalsFile", { type: "file" })),
  );
}

function describeStoredLinks({ view, session, member }: Context): Child[] {
  const removeLinks = () => view.askForConfirmation({ action: "portalsRemove" });
  const { state, usesUnlistedPortals } = member.phone.status;
  return [
    createElement(
      "aside",
      {},
      createText(state === "online" && usesUnlistedPortals ? "portalsInUse" : "portalsUnused", { count: session.portalLinkCount }),
      createButton("portalsRemove", removeLinks),
    ),
  ];
}

/** No link changes the phone's servers without the user's consent. */
export function buildOpenedPortalLinkScreen(view: View, text: string): Screen {
  const dismiss = () => {
    view.openedPortalLink = undefined;
    view.render();
  };
  const addLink = () =>
    view.runAction(async () => {
      try {
        await view.app.addPortals(text);
      } catch (error) {
        if (hasErrorCode(error, "malformed_portal_link", "foreign_portal_link")) dismiss();
        throw error;
      }
      dismiss();
      return "portalsAdded";
    });
  const children = [
    createTitle(translate("portalsOpenedTitle")),
    createText("portalsOpenedText"),
    createButton("portalsAdd", addLink, "primary"),
    createButton("cancel", dismiss),
  ];
  return { name: "opened-portals", children };
}
