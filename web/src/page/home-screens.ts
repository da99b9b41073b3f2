import type { Peer, Status } from "@vanterra/mist";
import { language, type StringKey, translate } from "../strings.ts";
import { isMissed } from "../user-data.ts";
import { type Context, dial } from "./context.ts";
import { type Child, createButton, createControl, createElement, createIcon, createName, createText, createTitle } from "./dom.ts";
import { createOperatorPanel } from "./operator-screens.ts";
import { createUnreachableWarning } from "./portal-screens.ts";
import { createSettings } from "./settings-screens.ts";
import { createJoinForm } from "./start-screens.ts";
import type { Screen, Tab } from "./view.ts";

export function buildHomeScreen(context: Context): Screen {
  const { tab } = context.view;
  const statusKey = getStatusKey(context.member.phone.status);
  const status = createElement("p", { class: "status", "data-status": statusKey }, translate(statusKey));
  const content = { contacts: createContacts, history: createHistory, settings: createSettings }[tab](context);
  return {
    name: tab,
    children: [
      createElement("header", {}, createTitle(translate(tab)), status),
      tab === "contacts" && createOperatorPanel(context),
      ...createWarnings(context),
      ...content,
      createTabs(context),
    ],
  };
}

function getStatusKey({ state, errorCode, cut, isLinkTooSlow }: Status): StringKey {
  if (errorCode === "upgrade_required") return "statusUpgrade";
  if (cut) return cut === "own_home" ? "statusCutOff" : "statusHomeOnly";
  if (errorCode === "unreachable") return "statusUnreachable";
  if (errorCode === "superseded" || errorCode === "denied" || errorCode === "unknown_home") return "statusOffline";
  if (state !== "online") return "statusConnecting";
  return isLinkTooSlow ? "statusSlow" : "statusOnline";
}

function createWarnings(context: Context): Child[] {
  const { view, session, member } = context;
  const { app } = view;
  const { errorCode, home, cut, membershipExpiry, isTraceable } = member.phone.status;
  const createWarning = (...children: Child[]) => createElement("aside", {}, ...children);
  if (errorCode === "superseded")
    return [
      createWarning(
        createText("supersededText"),
        createButton("useHere", () => app.logIn(), "primary"),
      ),
    ];
  if (errorCode === "denied") return [createWarning(createText("deniedText"), createJoinForm(view))];
  if (errorCode === "unknown_home") return [createWarning(createText("removedHomeText"))];
  const canNotify = app.notifications !== undefined && "Notification" in window;
  const silenceWarning =
    !app.line.isAudible &&
    !(canNotify && Notification.permission === "granted") &&
    createWarning(
      createText("silentText"),
      createButton("soundEnable", () => {}, "primary"), // Any tap has that effect.
    );
  if (view.tab !== "contacts") return [silenceWarning];
  if (cut === "own_home") return [createWarning(createText("cutOffText"))];
  if (errorCode === "unreachable") return [createWarning(...createUnreachableWarning(context))];
  const dismissInvitation = () => {
    view.invitation = undefined;
    view.render();
  };
  const needsBackup = app.isEvictable && !session.data.hasBackup;
  const formatExpiry = () => new Date(membershipExpiry).toLocaleDateString(language, { dateStyle: "long" });
  return [
    silenceWarning,
    cut === "other_homes" && createWarning(createText("homeOnlyText", { region: home })),
    view.invitation && createWarning(createText("alreadyJoined"), createButton("close", dismissInvitation)),
    membershipExpiry > 0 && createWarning(createText("expiryText", { date: formatExpiry() })),
    app.pushState === "askable" &&
      createWarning(
        createText("notificationsAsk"),
        createButton("notificationsAllow", () => app.askForNotifications(), "primary"),
      ),
    app.pushState === "denied" && createWarning(createText("notificationsDenied")),
    app.pushState === "unavailable" &&
      createWarning(
        createText("notificationsUnavailable"),
        canNotify && Notification.permission === "default" && createButton("notificationsShow", () => app.askForNotifications()),
      ),
    needsBackup && createButton("evictableShort", () => view.openDialog({ name: "export" }), "plain"),
    needsBackup && view.hasOfferedBackup && createButton("backupConfirm", () => view.runAction(() => session.changeData({ hasBackup: true }))),
    isTraceable && createButton("traceableShort", () => view.openDialog({ name: "traceable" }), "plain"),
  ];
}

function createTabs({ view, session }: Context): HTMLElement {
  const { unseenCount } = session.data;
  const createTab = (tab: Tab) => {
    const openTab = () => {
      if (unseenCount > 0 && (tab === "history" || view.tab === "history")) void session.changeData({ unseenCount: 0 });
      view.openTab(tab);
    };
    const label = translate("historyUnseen", { count: unseenCount });
    const badge =
      tab === "history" &&
      unseenCount > 0 &&
      createElement("span", { class: "badge", role: "img", "aria-label": label }, unseenCount.toLocaleString(language));
    return createControl({ id: tab, "aria-current": tab === view.tab && "page" }, openTab, createIcon(tab), translate(tab), badge);
  };
  return createElement("nav", {}, createTab("contacts"), createTab("history"), createTab("settings"));
}

/** A person, whose name opens the details, beside a button that calls. That button hides the caller ID if `wasWithheld` is set. */
export function createPersonRow(context: Context, peer: Peer, detail = "", isHighlighted = false, wasWithheld = false): HTMLLIElement {
  const { name, note } = context.session.describePeer(peer);
  const isBlocked = context.session.isBlocked(peer.address);
  const details = [detail, wasWithheld ? translate("historyWithheld") : "", isBlocked ? translate("blocked") : note]
    .filter(Boolean)
    .map((text) => createElement("small", {}, text));
  const openPerson = () => context.view.openDialog(peer.isWithheld ? { name: "withheld" } : { name: "person", peer, wasWithheld });
  const dialLabel = translate(wasWithheld ? "callNameWithheld" : "callName", { name });
  return createElement(
    "li",
    { class: isHighlighted && "missed", "data-address": peer.address },
    // No setting blocks a hotline's withheld callers.
    createControl({ class: "person", disabled: peer.isWithheld && Boolean(peer.hotline) }, openPerson, createName(name), ...details),
    // A tap must not show an operator's own name to a hotline's caller.
    !peer.isWithheld &&
      !peer.hotline &&
      createControl({ class: "primary dial", "aria-label": dialLabel }, () => dial(context, peer, wasWithheld), createIcon("call")),
  );
}

function createContacts(context: Context): Child[] {
  const { view, session } = context;
  const rows = session.listContacts().map(({ name, address }) => createPersonRow(context, { address, displayName: name, isWithheld: false }));
  return [
    rows.length > 0 ? createElement("ul", {}, ...rows) : createText("contactsEmpty"),
    createButton("addContact", () => view.openDialog({ name: "add" })),
    createButton("share", () => view.openDialog({ name: "share" })),
  ];
}

function createHistory(context: Context): Child[] {
  const { view, session } = context;
  const { history, droppedCount } = session.data;
  const timeFormat = new Intl.DateTimeFormat(language, { month: "short", day: "numeric", hour: "numeric", minute: "2-digit" });
  const rows = history.map((entry) =>
    createPersonRow(
      context,
      entry.peer,
      `${translate(`history_${entry.kind}`)} · ${timeFormat.format(entry.time)}`,
      isMissed(entry),
      entry.isWithheld,
    ),
  );
  const clearHistory = () => view.askForConfirmation({ action: "historyClear" });
  return [
    droppedCount > 0 &&
      createElement("aside", {}, createText(session.ignoresAnyCaller ? "historyDroppedOrIgnored" : "historyDropped", { count: droppedCount })),
    rows.length > 0 ? createElement("ul", {}, ...rows) : createText("historyEmpty"),
    rows.length + droppedCount > 0 && createButton("historyClear", clearHistory, "plain"),
  ];
}
