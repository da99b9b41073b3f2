import { parseLink } from "../links.ts";
import { replyToPing } from "../ping.ts";
import type { Session } from "../session.ts";
import { direction, language } from "../strings.ts";
import { App } from "./app.ts";
import { buildCallScreen } from "./call-screen.ts";
import { buildConfirmationScreen } from "./confirmation-screen.ts";
import { buildHomeScreen } from "./home-screens.ts";
import { buildSignInScreen } from "./operator-screens.ts";
import { buildAddScreen, buildPersonScreen, buildShareScreen, buildWithheldScreen, openPerson } from "./person-screens.ts";
import { buildOpenedPortalLinkScreen, buildPortalsScreen } from "./portal-screens.ts";
import { preloadRuntime } from "./scripts.ts";
import { buildExportScreen, buildLockScreen, buildTraceableScreen, buildWipeScreen } from "./settings-screens.ts";
import {
  buildHomeChoiceScreen,
  buildImportScreen,
  buildJoinScreen,
  buildPhaseScreen,
  buildStorageLossScreen,
  buildUnsupportedScreen,
} from "./start-screens.ts";
import { type Screen, View } from "./view.ts";

const isSupported = ["WebAssembly", "RTCPeerConnection", "BroadcastChannel", "indexedDB"].every((name) => name in window) && "locks" in navigator;

const app = new App(() => {
  document.documentElement.dataset.push = app.pushState;
  consumeLink();
  view.render();
});
const view = new View(app, buildScreen);

function buildScreen(view: View): Screen {
  const { dialog } = view;
  const { session, line } = app;
  const member = app.phase === "open" ? session?.member : undefined;
  if (!isSupported) return buildUnsupportedScreen();
  if (app.isErasing) return buildPhaseScreen(view);
  if (dialog?.name === "wipe" && !line.call) return buildWipeScreen(view);
  if (!session || !member) {
    if (app.phase !== "open" && !(app.phase === "loading" && app.isNewDevice)) return buildPhaseScreen(view);
    if (view.openedPortalLink) return buildOpenedPortalLinkScreen(view, view.openedPortalLink);
    if (dialog?.name === "portals") return buildPortalsScreen(view);
    if (view.homeOffer) return buildHomeChoiceScreen(view, view.homeOffer.invitation, view.homeOffer.region);
    return dialog?.name === "import" ? buildImportScreen(view, dialog) : buildJoinScreen(view);
  }
  const context = { view, session, member };
  if (line.call) return buildCallScreen(context, line.call);
  if (app.isStorageLost && dialog?.name !== "export") return buildStorageLossScreen(view);
  if (view.openedPortalLink) return buildOpenedPortalLinkScreen(view, view.openedPortalLink);
  switch (dialog?.name) {
    case "signIn":
      return buildSignInScreen(context);
    case "portals":
      return buildPortalsScreen(view, context);
    case "person":
      return buildPersonScreen(context, dialog.peer, dialog.wasWithheld);
    case "withheld":
      return buildWithheldScreen(context);
    case "confirmation":
      return buildConfirmationScreen(context, dialog);
    case "add":
      return buildAddScreen(context);
    case "share":
      return buildShareScreen(context);
    case "lock":
      return buildLockScreen(context);
    case "export":
      return buildExportScreen(context);
    case "traceable":
      return buildTraceableScreen(view);
    default:
      return buildHomeScreen(context);
  }
}

/** The link stays in the address bar until this device has joined, so that a reload or another browser can still use it. */
function consumeLink(): void {
  const { invitation, portals, address, name } = parseLink(location.hash);
  const { session } = app;
  if (invitation) view.invitation = invitation;
  if (portals && session) {
    view.openedPortalLink = portals;
    history.replaceState(null, "", "./");
  }
  const status = session?.member?.phone.status;
  if (!session || !location.hash || (status?.state !== "online" && !status?.errorCode)) return;
  history.replaceState(null, "", "./");
  if (address) void openPerson(view, session, address, name);
  if (invitation) offerPortalLink(session, invitation).catch(() => {}); // The session has closed.
}

/** A member needs no invitation, but can use its portal link. */
async function offerPortalLink(session: Session, invitation: string): Promise<void> {
  if (session.member?.phone.status.errorCode === "denied" || !(await session.client.hasPortalLink(invitation))) return;
  view.openedPortalLink = invitation;
  view.invitation = undefined;
  view.render();
}

function reportNetworkChange(): void {
  app.reportNetworkChange().catch(() => {}); // The phone has closed.
}

/** The event also reports each new estimate of the bandwidth. */
function watchConnectionType(): void {
  const { connection } = navigator as { connection?: EventTarget & { type?: string } };
  let type = connection?.type;
  connection?.addEventListener("change", () => {
    if (connection.type !== type && type !== "none" && connection.type !== "none") reportNetworkChange();
    type = connection.type;
  });
}

document.documentElement.lang = language;
document.documentElement.dir = direction;
if (isSupported) {
  preloadRuntime();
  addEventListener("hashchange", app.handleChange);
  addEventListener("online", reportNetworkChange);
  addEventListener("pagehide", () => app.line.call?.state !== "incoming" && app.line.call?.hangUp());
  addEventListener("beforeunload", (event) => (app.line.isBusy || app.isStorageLost) && event.preventDefault());
  document.addEventListener("visibilitychange", () => app.updateOwnership());
  for (const type of ["click", "keyup"]) addEventListener(type, () => app.line.handleUserInput());
  watchConnectionType();
  if (navigator.serviceWorker) navigator.serviceWorker.onmessage = (event) => replyToPing(event) || app.line.setChoice(event.data);
  setInterval(() => app.line.isBusy && view.render(), 1000); // For the call's duration.
  void app.updateOwnership(); // It renders the first screen.
} else {
  view.render();
}
