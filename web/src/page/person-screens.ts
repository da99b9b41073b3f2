import { hasErrorCode, hasSameKey, type Peer } from "@vanterra/mist";
import { formatContactLink, parseLink } from "../links.ts";
import type { Session } from "../session.ts";
import { translate, UserError } from "../strings.ts";
import { type Context, dial } from "./context.ts";
import { createButton, createElement, createField, createForm, createIcon, createName, createSVG, createText } from "./dom.ts";
import { addPortals } from "./portal-screens.ts";
import type { Screen, View } from "./view.ts";

/** The light margin that ISO/IEC 18004 requires, in modules. */
const quietZoneWidth = 4;
const maxNameLength = 96;

/** The QR code of the user's link, which the SDK encodes asynchronously. */
let sharedCode: { link: string; modules?: boolean[][] } | undefined;

export function openPerson(view: View, session: Session, addressText: string, name = ""): Promise<void> {
  return view.runAction(async () => {
    const address = await session.client.findAddress(addressText);
    if (session.member && hasSameKey(address, session.member.profile.address)) throw new UserError("ownAddress");
    view.openDialog({ name: "person", peer: { address, displayName: name.slice(0, maxNameLength), isWithheld: false } });
  });
}

export function buildAddScreen({ view, session }: Context): Screen {
  const findPerson = async (fields: FormData) => {
    const text = String(fields.get("contactLink"));
    if (await session.client.hasPortalLink(text)) return addPortals(view, text);
    const { address = text, name } = parseLink(text);
    return openPerson(view, session, address, name);
  };
  return view.buildDialog("add", translate("addContact"), createForm("next", findPerson, createField("contactLink", { autocapitalize: "none" })));
}

function createAddress(address: string): HTMLElement {
  return createElement("p", { class: "address" }, createElement("small", {}, translate("address")), createElement("code", { dir: "ltr" }, address));
}

export function buildPersonScreen(context: Context, peer: Peer, wasWithheld = false): Screen {
  const { view, session, member } = context;
  const { address } = peer;
  const { name } = session.describePeer(peer);
  const isContact = session.findContactName(address) !== undefined;
  const isBlocked = session.isBlocked(address);
  const saveContact = (fields: FormData) =>
    view.runAction(async () => {
      await session.changeContacts(member.profile.addContact(String(fields.get("name")), address)).catch((error) => {
        throw hasErrorCode(error, "other") ? new UserError("contactRefused") : error;
      });
      view.closeDialog();
    });
  const removeContact = () => view.askForConfirmation({ action: "removeContact", contactName: name });
  const toggleBlock = () =>
    view.runAction(async () => {
      const { ignoresWithheld } = session.contacts;
      await session.setBlocked(member.profile, peer, !isBlocked);
      return session.contacts.ignoresWithheld && !ignoresWithheld ? "blockedNotice" : undefined;
    });
  return view.buildDialog(
    `person ${address}`,
    createName(name),
    (isBlocked || !isContact) && createText(isBlocked ? "blocked" : "notAContact"),
    peer.hotline && createElement("aside", {}, createText("hotlineCallerText")),
    wasWithheld && createElement("aside", {}, createText("withheldCallText")),
    ...(wasWithheld
      ? [
          createButton("callWithheld", () => dial(context, peer, true), "primary", createIcon("call")),
          createButton("call", () => dial(context, peer)),
        ]
      : [
          createButton("call", () => dial(context, peer), "primary", createIcon("call")),
          createButton("callWithheld", () => dial(context, peer, true)),
        ]),
    !isContact
      ? createForm("saveContact", saveContact, createField("name", { value: peer.displayName, maxlength: `${maxNameLength}` }))
      : createButton("removeContact", removeContact),
    createButton(isBlocked ? "unblock" : "block", toggleBlock),
    createAddress(address),
  );
}

/** A withheld caller has no address, so only all of them can be blocked. */
export function buildWithheldScreen({ view, session, member }: Context): Screen {
  const { ignoresWithheld, isContactsOnly } = session.contacts;
  const toggleBlock = () => view.runAction(() => session.changeContacts(member.profile.setWithheldAccepted(ignoresWithheld)));
  return view.buildDialog(
    "withheld",
    translate("withheldCaller"),
    createText(ignoresWithheld ? "withheldBlocked" : "withheldText"),
    !isContactsOnly && createButton(ignoresWithheld ? "withheldUnblock" : "withheldBlock", toggleBlock),
  );
}

function createQRCode(modules: boolean[][]): SVGElement {
  const path = modules.flatMap((row, y) => row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : ""))).join("");
  const size = modules.length + 2 * quietZoneWidth;
  return createSVG(`${-quietZoneWidth} ${-quietZoneWidth} ${size} ${size}`, path, {
    class: "qr-code",
    role: "img",
    "aria-label": translate("shareCode"),
  });
}

export function buildShareScreen({ view, session, member }: Context): Screen {
  const link = formatContactLink(member.profile.address, member.displayName);
  if (sharedCode?.link !== link) {
    sharedCode = { link };
    void session.client.encodeQRCode(link).then((modules) => {
      sharedCode = { link, modules };
      view.render();
    });
  }
  const copyLink = () => view.runAction(() => navigator.clipboard.writeText(link).then(() => "copied" as const));
  const sendLink = () => navigator.share({ url: link }).catch(() => {}); // The user has cancelled.
  return view.buildDialog(
    "share",
    createName(member.displayName),
    createQRCode(sharedCode.modules ?? []),
    createText(session.contacts.isContactsOnly ? "shareContactsOnly" : "shareText"),
    "share" in navigator && createButton("sendLink", sendLink, "primary"),
    createButton("copyLink", copyLink),
    createAddress(member.profile.address),
  );
}
