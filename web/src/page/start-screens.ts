import { hasErrorCode, MistError } from "@vanterra/mist";
import { parseLink } from "../links.ts";
import { type StringKey, translate, UserError } from "../strings.ts";
import { type Child, createButton, createElement, createField, createForm, createText, createTitle } from "./dom.ts";
import { createPortalsButton } from "./portal-screens.ts";
import type { ImportDialog, Screen, View } from "./view.ts";

/** The SDK's limit for a file. */
const maxBackupSize = 16 << 20;
const slowJoinMillis = 30_000;

function buildStartScreen(name: string, titleKey: StringKey, ...children: Child[]): Screen {
  const logo = createElement("img", { class: "logo", src: "icon-192.png", alt: "" });
  return { name, children: [logo, createTitle(translate(titleKey)), ...children] };
}

export function buildUnsupportedScreen(): Screen {
  return buildStartScreen("unsupported", "unsupportedTitle", createText("unsupportedText"));
}

function explainRestoreError(error: unknown): never {
  throw hasErrorCode(error, "not_owner") ? new UserError("storageReplaced") : error;
}

export function buildPhaseScreen(view: View): Screen {
  const { app } = view;
  const openSession = () => view.runAction(() => app.updateOwnership());
  const wipeButton = createButton("wipe", () => view.openDialog({ name: "wipe" }), "plain");
  switch (app.phase) {
    case "locked": {
      const unlock = (fields: FormData) => view.runAction(() => app.unlock(String(fields.get("password"))).catch(explainRestoreError));
      const lockButton = createButton("lockNow", () => view.runAction(() => app.lock()));
      return buildStartScreen(
        "locked",
        app.isUnlockedElsewhere ? "elsewhereTitle" : "unlockTitle",
        app.isUnlockedElsewhere && createElement("aside", {}, createText("unlockedElsewhere"), lockButton),
        app.isStorageLost && createElement("aside", { class: "announced" }, createText("storageLostText"), createText("storageLostUnlock")),
        createForm("unlock", unlock, createField("password", { type: "password" })),
        wipeButton,
      );
    }
    case "elsewhere":
      return buildStartScreen("elsewhere", "elsewhereTitle", createText("elsewhereText"), createButton("useHere", openSession, "primary"));
    case "failed":
      return buildStartScreen("failed", "failedTitle", createText("failedText"), createButton("retry", openSession, "primary"), wipeButton);
    case "erasing":
    case "erased":
      return { name: app.phase, children: [createTitle(translate(app.phase)), app.phase === "erasing" && createText("erasingText")] }; // The logo may need the web host.
    default:
      return buildStartScreen("loading", "loading");
  }
}

export function buildStorageLossScreen(view: View): Screen {
  return buildStartScreen(
    "storage-lost",
    "storageLostTitle",
    createElement("aside", { class: "announced" }, createText("storageLostText")),
    createButton("storageRestore", () => view.runAction(() => view.app.restoreStorage().catch(explainRestoreError)), "primary"),
    createButton("export", () => view.openDialog({ name: "export" })),
    view.app.session?.storage.hasPassphrase && createButton("lockNow", () => view.runAction(() => view.app.lock())),
    createButton("wipe", () => view.openDialog({ name: "wipe" }), "plain"),
  );
}

async function explainJoinError(view: View, invitation: string, error: unknown): Promise<unknown> {
  if (hasErrorCode(error, "timeout", "unreachable")) return new UserError("blockedText");
  if (hasErrorCode(error, "malformed_portal_link")) return new UserError("error_malformed_invitation");
  const lacksOnlyCode = hasErrorCode(error, "malformed_invitation") && (await view.app.session?.client.hasPortalLink(invitation));
  return lacksOnlyCode ? new UserError("joinOnlyPortals") : error;
}

function join(view: View, invitation: string, acceptsHome?: boolean): Promise<void> {
  return view.runAction(async () => {
    const slowTimer = setTimeout(() => view.showProgress("joiningSlowly"), slowJoinMillis);
    try {
      const region = await view.app.join(invitation, acceptsHome);
      view.homeOffer = region ? { invitation, region } : undefined;
      if (view.homeOffer) return;
    } catch (error) {
      if (hasErrorCode(error, "malformed_invitation", "invitation_refused", "malformed_portal_link", "foreign_portal_link")) discardInvitation(view);
      throw await explainJoinError(view, invitation, error);
    } finally {
      clearTimeout(slowTimer);
    }
    discardInvitation(view);
  }, "joining");
}

/** It asks for an invitation only if the page's link has none. */
export function createJoinForm(view: View): HTMLFormElement {
  const submit = (fields: FormData) => join(view, String(fields.get("invitation") ?? view.invitation));
  return createForm("join", submit, !view.invitation && createField("invitation", { autocapitalize: "none" }));
}

/** The regional choice follows its price, so that nobody reaches the button without passing that. */
export function buildHomeChoiceScreen(view: View, invitation: string, region: string): Screen {
  const children = [
    createTitle(translate("homeTitle")),
    createText("homeText"),
    createButton("homeGlobal", () => join(view, invitation, false), "primary"),
    createElement("h2", {}, translate("homeRegionalTitle", { region })),
    createText("homeBenefit"),
    createElement("aside", {}, createText("homePrice")),
    createButton("homeRegional", () => join(view, invitation, true)),
  ];
  return { name: "home", children };
}

function discardInvitation(view: View): void {
  if (parseLink(location.hash).invitation) history.replaceState(null, "", "./");
  view.invitation = view.homeOffer = undefined;
}

export function buildJoinScreen(view: View): Screen {
  // Only iOS has this property. A page on its Home Screen does not share Safari's storage.
  const needsInstallation = (navigator as { standalone?: boolean }).standalone === false;
  return buildStartScreen(
    "join",
    "joinTitle",
    createText(view.invitation ? "joinInvited" : "joinUninvited"),
    needsInstallation && createElement("aside", {}, createText("joinInstallFirst")),
    createJoinForm(view),
    createButton("importOpen", () => view.openDialog({ name: "import" }), "plain"),
    createPortalsButton(view, "plain"),
  );
}

export function buildImportScreen(view: View, dialog: ImportDialog): Screen {
  const importBackup = (fields: FormData, acceptsOtherNetwork = false) =>
    view.runAction(async () => {
      dialog.refusedFields = undefined;
      const file = fields.get("importFile") as File;
      if (file.size > maxBackupSize) throw new MistError("wrong_file", `the file has ${file.size} bytes`);
      if (!(await view.app.importBackup(await file.text(), String(fields.get("backupPassword")), acceptsOtherNetwork))) {
        dialog.refusedFields = fields;
        return undefined;
      }
      view.closeDialog();
      return view.app.session?.storage.hasPassphrase ? undefined : "importedUnlocked";
    });
  // A backup of this network that predates all its current keys looks the same, and is the only copy of that identity.
  const { refusedFields } = dialog;
  const refusal =
    refusedFields &&
    createElement(
      "aside",
      { class: "announced" },
      createText("importOtherNetwork"),
      createButton("importAnyway", () => dialog.refusedFields && importBackup(dialog.refusedFields, true), "plain"),
    );
  const fields = [createField("importFile", { type: "file" }), createField("backupPassword", { type: "password", required: false })];
  return view.buildDialog("import", translate("importTitle"), createText("importText"), refusal, createForm("import", importBackup, ...fields));
}
