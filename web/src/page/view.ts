import type { Peer } from "@vanterra/mist";
import { describeError, isStringKey, type StringKey, translate } from "../strings.ts";
import type { App } from "./app.ts";
import { type Child, createControl, createElement, createIcon, createTitle, updateChildren } from "./dom.ts";
import { TapGuard } from "./tap-guard.ts";

export type Tab = "contacts" | "history" | "settings";

export type Confirmation = { action: "historyClear" | "lockRemove" | "portalsRemove" } | { action: "removeContact"; contactName: string };

/** `refusedFields` are those of a backup that has been refused as another network's. */
export type ImportDialog = { name: "import"; refusedFields?: FormData };

/** A screen that covers the current tab, until the user goes back. */
export type Dialog =
  | { name: "add" | "share" | "lock" | "export" | "wipe" | "traceable" | "portals" | "signIn" | "withheld" }
  | ImportDialog
  | { name: "person"; peer: Peer; wasWithheld?: boolean }
  | ({ name: "confirmation" } & Confirmation);

export interface Screen {
  /** A screen with another name takes the focus. */
  name: string;
  children: Child[];
}

const noticeMillis = 6000;

/** The navigation, and the messages that outlast a screen. */
export class View {
  readonly app: App;
  tab: Tab = "contacts";
  dialog: Dialog | undefined;
  /** The code of the link that opened the page. */
  invitation: string | undefined;
  /** A portal link that the user has opened, until it is added or dismissed. Like `homeOffer`, it is no dialog. */
  openedPortalLink: string | undefined;
  /** Set until the user has chosen a home. It is no dialog, whose history entry would leave the link in the one before. */
  homeOffer: { invitation: string; region: string } | undefined;
  /** A page does not learn whether a download has completed, so the user must confirm it. */
  hasOfferedBackup = false;
  readonly #buildScreen: (view: View) => Screen;
  readonly #main = document.querySelector("main") as HTMLElement;
  readonly #notice = document.getElementById("notice") as HTMLElement;
  readonly #announcement = document.getElementById("announcement") as HTMLElement;
  readonly #tapGuard = new TapGuard(this.#main);
  /** The screen that a call has replaced, with what the user had typed. */
  #interruptedScreen: { name: string | undefined; children: Element[] } | undefined;
  #noticeTimer: number | undefined;
  #isActionRunning = false;

  constructor(app: App, buildScreen: (view: View) => Screen) {
    this.app = app;
    this.#buildScreen = buildScreen;
    // The entry has no state, because the browser writes its history to disk.
    addEventListener("popstate", () => this.#navigate(undefined));
  }

  render(): void {
    const { name, children } = this.#buildScreen(this);
    const isNew = this.#main.dataset.screen !== name;
    if (isNew) this.#replaceScreen(name);
    this.#main.inert = this.#isActionRunning && !this.app.line.call; // A slow action must not keep the user from answering.
    updateChildren(
      this.#main,
      children.filter((child) => child instanceof Element),
    );
    this.#tapGuard.recordLayout();
    if (isNew) {
      scrollTo(0, 0);
      this.#main.querySelector("h1")?.focus({ preventScroll: true });
    }
    // A screen reader reads only the changes of a live region that stays in the document.
    const announcement = Array.from(this.#main.querySelectorAll(".status, .announced"), ({ textContent }) => textContent).join(" ");
    if (this.#announcement.textContent !== announcement) this.#announcement.textContent = announcement;
  }

  openTab(tab: Tab): void {
    this.tab = tab;
    this.#navigate(undefined);
  }

  openDialog(dialog: Dialog): void {
    if (!this.dialog) history.pushState(null, "");
    this.#navigate(dialog);
  }

  askForConfirmation(confirmation: Confirmation): void {
    this.openDialog({ name: "confirmation", ...confirmation });
  }

  closeDialog(): void {
    if (this.dialog) history.back();
    this.dialog = undefined;
    this.render();
  }

  buildDialog(name: string, title: Child, ...children: Child[]): Screen {
    const back = createControl({ id: "back", class: "plain", "aria-label": translate("back") }, () => this.closeDialog(), createIcon("back"));
    return { name, children: [createElement("header", {}, back, createTitle(title)), ...children] };
  }

  showNotice(key: StringKey): void {
    this.#setNotice("info", translate(key));
    this.#noticeTimer = setTimeout(() => this.#setNotice("", ""), noticeMillis);
  }

  /** Replaces the message of the running action. */
  showProgress(key: StringKey): void {
    this.#setNotice("progress", translate(key));
  }

  /** Disables the screen during `action`, and then shows its error, or else the notice whose key it returns. */
  async runAction(action: () => Promise<unknown>, progressKey: StringKey = "working"): Promise<void> {
    const focused = document.activeElement as HTMLElement | null;
    this.#isActionRunning = this.#main.inert = true;
    this.showProgress(progressKey);
    try {
      const noticeKey = await action();
      this.#setNotice("", "");
      if (typeof noticeKey === "string" && isStringKey(noticeKey)) this.showNotice(noticeKey);
    } catch (error) {
      this.#setNotice("error", describeError(error));
    }
    this.#isActionRunning = false;
    this.render();
    (focused?.isConnected ? focused : this.#main.querySelector("h1"))?.focus({ preventScroll: true });
  }

  #replaceScreen(name: string): void {
    const retainedChildren = this.#interruptedScreen?.name === name ? this.#interruptedScreen.children : [];
    this.#interruptedScreen = name === "call" ? { name: this.#main.dataset.screen, children: Array.from(this.#main.children) } : undefined;
    this.#main.dataset.screen = name;
    this.#main.replaceChildren(...retainedChildren);
  }

  #navigate(dialog: Dialog | undefined): void {
    if (this.#notice.className === "error") this.#setNotice("", "");
    this.dialog = dialog;
    this.render();
  }

  #setNotice(kind: "" | "info" | "progress" | "error", text: string): void {
    clearTimeout(this.#noticeTimer);
    this.#notice.className = kind;
    this.#notice.textContent = text;
  }
}
