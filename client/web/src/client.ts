import { Channel } from "./channel.ts";
import { Emitter } from "./emitter.ts";
import { MistError } from "./errors.ts";
import { Profile } from "./profile.ts";
import type { Runtime } from "./runtime.ts";
import type { EncryptedStorage } from "./storage.ts";

/** The SDK on one storage, which holds at most one profile. */
export class Client extends Emitter<{ close: [cause: MistError] }> {
  readonly #channel: Channel;

  private constructor(channel: Channel) {
    super();
    this.#channel = channel;
    channel.on("close", (cause) => this.emit("close", cause));
  }

  /**
   * Resolves once the module has loaded. If a login follows at once, pass the last result of `Phone.listPortalURLs`, so that
   * the WebSockets open while the SDK starts.
   */
  static async open(runtime: Runtime, storage: EncryptedStorage, portalURLs: readonly string[] = []): Promise<Client> {
    const channel = new Channel(runtime, storage);
    runtime.preconnect(portalURLs);
    await channel.loadRecords();
    return new Client(channel);
  }

  /** Generates an identity. It never replaces one. */
  async createProfile(): Promise<Profile> {
    return new Profile(this.#channel, await this.#channel.request("createProfile"));
  }

  /** Fails with `no_identity` if the storage has none. */
  async openProfile(): Promise<Profile> {
    return new Profile(this.#channel, await this.#channel.request("openProfile"));
  }

  /** Creates the profile from another device's export. `Phone.login` then moves the identity here. */
  async importProfile(exported: string, passphrase = ""): Promise<Profile> {
    return new Profile(this.#channel, await this.#channel.request("importProfile", { text: exported, passphrase }));
  }

  /** Removes the profile's records, and keeps the application's. Close the phone first. */
  wipeProfile(): Promise<void> {
    return this.#channel.request("wipeProfile");
  }

  /** Returns the canonical form of a typed or pasted address, or fails with `invalid_address`. */
  normalizeAddress(text: string): Promise<string> {
    return this.#channel.request("normalizeAddress", { text });
  }

  /** Returns the only address in a pasted message, or fails with `invalid_address`. It discards the other text, so never pass it dialed input. */
  findAddress(text: string): Promise<string> {
    return this.#channel.request("findAddress", { text });
  }

  /** Tells whether a message or URL holds a portal link, alone or in an invitation. The link may be damaged. */
  hasPortalLink(text: string): Promise<boolean> {
    return this.#channel.request("hasPortalLink", { text });
  }

  /** Returns the modules of a QR code by row and column, without a margin. A dark one is true. */
  encodeQRCode(text: string): Promise<boolean[][]> {
    return this.#channel.request("encodeQRCode", { text });
  }

  /** Stops the runtime at once. Close the phone first, so that it can end its calls. */
  close(): void {
    this.#channel.close(new MistError("closed", "the client is closed"));
  }
}
