import type { Contacts } from "@vanterra/mist";
import { type StringKey, translate, UserError } from "../strings.ts";
import type { Context } from "./context.ts";
import { type Child, createButton, createControl, createElement, createField, createForm, createText } from "./dom.ts";
import { createPortalsButton } from "./portal-screens.ts";
import type { Screen, View } from "./view.ts";

const minPasswordLength = 8;
const backupFileName = "mist-backup.txt";

export function createSettings({ view, session, member }: Context): Child[] {
  const { app } = view;
  const { isContactsOnly, ignoresWithheld, blocked } = session.contacts;
  const createSwitch = (key: StringKey, isOn: boolean, change: (isOn: boolean) => Promise<Contacts>, disabled = false) => {
    const toggle = () => view.runAction(() => session.changeContacts(change(!isOn)));
    return createControl({ id: key, role: "switch", "aria-checked": String(isOn), disabled }, toggle, translate(key));
  };
  const blockedRows = blocked.map((address) => {
    const peer = session.findBlockedPeer(address);
    const openPerson = () => view.openDialog({ name: "person", peer });
    const children = [
      createElement("bdi", {}, session.describePeer(peer).name),
      createElement("small", {}, createElement("code", {}, `${address.slice(0, 16)}…`)),
    ];
    return createElement("li", { "data-address": address }, createControl({ class: "person" }, openPerson, ...children));
  });
  const { hasPassphrase } = session.storage;
  return [
    createSwitch("contactsOnly", isContactsOnly, (isOn) => member.profile.setContactsOnly(isOn)),
    createSwitch("acceptWithheld", !ignoresWithheld, (isOn) => member.profile.setWithheldAccepted(isOn), isContactsOnly),
    hasPassphrase
      ? createButton("lockNow", () => view.runAction(() => app.lock()))
      : createButton("lockSet", () => view.openDialog({ name: "lock" })),
    hasPassphrase && createButton("lockRemove", () => view.askForConfirmation({ action: "lockRemove" })),
    createButton("export", () => view.openDialog({ name: "export" })),
    createButton("operatorOpen", () => view.openDialog({ name: "signIn" })),
    createPortalsButton(view),
    createButton("findRegion", () => view.runAction(() => session.findRegion())),
    createButton("wipe", () => view.openDialog({ name: "wipe" }), "danger"),
    blockedRows.length > 0 &&
      createElement("section", {}, createElement("h2", {}, translate("blockedList")), createElement("ul", {}, ...blockedRows)),
  ];
}

function createPasswordForm(view: View, noticeKey: StringKey, usePassword: (password: string) => Promise<void>): HTMLFormElement {
  const submit = (fields: FormData) =>
    view.runAction(async () => {
      if (fields.get("newPassword") !== fields.get("repeatPassword")) throw new UserError("passwordsDiffer");
      await usePassword(String(fields.get("newPassword")));
      view.closeDialog();
      return noticeKey;
    });
  const password = createField("newPassword", { type: "password", minlength: `${minPasswordLength}` }, { count: minPasswordLength });
  return createForm("save", submit, password, createField("repeatPassword", { type: "password" }));
}

export function buildLockScreen({ view }: Context): Screen {
  return view.buildDialog(
    "lock",
    translate("lockSet"),
    createText("lockText"),
    createPasswordForm(view, "saved", (password) => view.app.setPassword(password)),
  );
}

export function buildExportScreen({ view, member }: Context): Screen {
  const downloadBackup = async (password: string) => {
    const file = new Blob([await member.profile.exportEncrypted(password)], { type: "text/plain" });
    createElement("a", { href: URL.createObjectURL(file), download: backupFileName }).click();
    view.hasOfferedBackup = true;
  };
  return view.buildDialog(
    "export",
    translate("export"),
    createText("exportText"),
    view.app.isEvictable && createElement("aside", {}, createText("evictableText")),
    createPasswordForm(view, "backupOffered", downloadBackup),
  );
}

export function buildWipeScreen(view: View): Screen {
  return view.buildDialog(
    "wipe",
    translate("wipe"),
    createText("wipeText"),
    createButton("wipeConfirm", () => view.runAction(() => view.app.wipe()), "danger"),
  );
}

export function buildTraceableScreen(view: View): Screen {
  return view.buildDialog("traceable", translate("traceableTitle"), createText("traceableText"));
}
