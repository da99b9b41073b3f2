import type { Channel } from "./channel.ts";
import { Phone, type PhoneOptions } from "./phone.ts";
import type { Contact, Contacts, HomeOffer, Membership } from "./types.ts";

interface EncodedContacts {
  book: { contacts?: Contact[]; blocked?: string[]; contacts_only?: boolean };
  ignoresWithheld: boolean;
}

/** One identity on this device, and its contacts. Each change of the contacts applies at once, and returns them all. */
export class Profile {
  /** It changes when a membership with a regional home is installed. */
  address: string;
  readonly #channel: Channel;

  /** @internal */
  constructor(channel: Channel, address: string) {
    this.#channel = channel;
    this.address = address;
  }

  /** The bootstrap file decides whom the phone trusts, so it must come from a trusted source. A running phone tries its portals at once. */
  installBootstrap(contents: string): Promise<void> {
    return this.#channel.request("installBootstrap", { text: contents });
  }

  /** Fails with `wrong_file` unless this profile's network has signed the file, which is then safe to install whatever its source. */
  verifyBootstrap(contents: string): Promise<void> {
    return this.#channel.request("verifyBootstrap", { text: contents });
  }

  /**
   * Stores the portal link in `text`, which may be a whole message or URL. The phone uses its portals when the listed ones fail, and a
   * running one that has none tries them at once. Without a bootstrap file, the link decides whom the phone trusts.
   */
  addPortalLink(text: string): Promise<void> {
    return this.#channel.request("addPortalLink", { text });
  }

  /** A running phone leaves their portals. Also delete any stored result of `Phone.listPortalURLs`. */
  removePortalLinks(): Promise<void> {
    return this.#channel.request("removePortalLinks");
  }

  countPortalLinks(): Promise<number> {
    return this.#channel.request("countPortalLinks");
  }

  /** Returns the choice that an invitation code gives this profile, if any. It needs what `enroll` needs, and sends nothing. */
  readHomeOffer(invitationCode: string): Promise<HomeOffer | null> {
    return this.#channel.request("readHomeOffer", { text: invitationCode });
  }

  /**
   * Redeems an invitation code, with the global home for a new member. It needs no running phone, and the bootstrap file unless the
   * invitation has a portal link. It is safe to repeat.
   */
  async enroll(invitationCode: string, timeoutMillis = 0, { region, unlistedOnly }: PhoneOptions = {}): Promise<void> {
    this.address = await this.#channel.request<string>("enroll", { text: invitationCode, timeoutMillis, name: region, unlistedOnly });
  }

  /** Is `enroll` with the regional home that the code offers. The choice is permanent. */
  async enrollInHome(invitationCode: string, timeoutMillis = 0, { region, unlistedOnly }: PhoneOptions = {}): Promise<void> {
    this.address = await this.#channel.request<string>("enroll", {
      text: invitationCode,
      timeoutMillis,
      name: region,
      unlistedOnly,
      isEnabled: true,
    });
  }

  /** Returns a request for the authority of a network that has no issuer. `homeRegion` asks for a regional home. */
  requestMembership(displayName: string, homeRegion = ""): Promise<string> {
    return this.#channel.request("requestMembership", { name: displayName, text: homeRegion });
  }

  async installMembership(contents: string): Promise<void> {
    this.address = await this.#channel.request<string>("installMembership", { text: contents });
  }

  /** Fails with `no_membership` before an enrollment. */
  readMembership(): Promise<Membership> {
    return this.#channel.request("readMembership");
  }

  /** Returns the identity and the contacts as an armored age file. It needs 256 MiB of memory. */
  exportEncrypted(passphrase: string): Promise<string> {
    return this.#channel.request("exportEncrypted", { passphrase });
  }

  /** Returns an offline phone, which sends nothing before `login` or `resume`. */
  async startPhone(options: PhoneOptions = {}): Promise<Phone> {
    await this.#channel.request("startPhone", { name: options.region, isEnabled: options.previewsCalls, unlistedOnly: options.unlistedOnly });
    return new Phone(this.#channel);
  }

  readContacts(): Promise<Contacts> {
    return this.#requestContacts("readContacts", {});
  }

  /** Never changes the address of an existing contact. */
  addContact(name: string, address: string): Promise<Contacts> {
    return this.#requestContacts("addContact", { name, address });
  }

  removeContact(name: string): Promise<Contacts> {
    return this.#requestContacts("removeContact", { name });
  }

  /** To a blocked address the phone looks switched off. */
  setBlocked(address: string, isEnabled: boolean): Promise<Contacts> {
    return this.#requestContacts("setBlocked", { address, isEnabled });
  }

  setContactsOnly(isEnabled: boolean): Promise<Contacts> {
    return this.#requestContacts("setContactsOnly", { isEnabled });
  }

  /** Until this is called, calls without a caller ID are ignored while any address is blocked. */
  setWithheldAccepted(isEnabled: boolean): Promise<Contacts> {
    return this.#requestContacts("setWithheldAccepted", { isEnabled });
  }

  async #requestContacts(method: string, parameters: object): Promise<Contacts> {
    const { book, ignoresWithheld } = await this.#channel.request<EncodedContacts>(method, parameters);
    return { contacts: book.contacts ?? [], blocked: book.blocked ?? [], isContactsOnly: book.contacts_only ?? false, ignoresWithheld };
  }
}
