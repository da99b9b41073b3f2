const lockPrefix = "mist/unlocked/";

async function listLockNames(): Promise<string[]> {
  const { held = [] } = await navigator.locks.query();
  // A revocation briefly holds the lock too, but exclusively.
  return held.flatMap(({ name, mode }) => (name?.startsWith(lockPrefix) && mode === "shared" ? [name] : []));
}

/**
 * The key with which a page opens its storage again without the password. The page holds a Web Lock of its own for as long as it has
 * the key. Any page can therefore tell whether another is unlocked, and revoke its key, even while that page is frozen.
 */
export class RetainedKey {
  readonly #handleRevocation: () => void;
  #held: { key: CryptoKey; lockName: string; releaseLock: () => void } | undefined;

  constructor(handleRevocation: () => void) {
    this.#handleRevocation = handleRevocation;
  }

  /** Reports whether any page, including this one, has a key. */
  static async isAnyRetained(): Promise<boolean> {
    return (await listLockNames()).length > 0;
  }

  static async revokeAll(): Promise<void> {
    await Promise.all((await listLockNames()).map((name) => navigator.locks.request(name, { steal: true }, () => {})));
  }

  /** It asks the browser, because a page that was frozen may not have handled the revocation yet. */
  async get(): Promise<CryptoKey | undefined> {
    const held = this.#held;
    return held && (await listLockNames()).includes(held.lockName) ? held.key : undefined;
  }

  set(key: CryptoKey): Promise<void> {
    if (this.#held) {
      this.#held.key = key;
      return Promise.resolve();
    }
    const lockName = lockPrefix + crypto.randomUUID();
    return new Promise((resolve) => {
      const holdLock = () =>
        new Promise<void>((releaseLock) => {
          this.#held = { key, lockName, releaseLock };
          resolve();
        });
      navigator.locks.request(lockName, { mode: "shared" }, holdLock).catch(() => {
        this.clear();
        this.#handleRevocation();
      });
    });
  }

  clear(): void {
    this.#held?.releaseLock();
    this.#held = undefined;
  }
}
