const lockPrefix = "mist/unlocked/";

/** It reaches the pages whose Web Locks a deletion of the site's data has separated from those of this page. */
const channel = new BroadcastChannel("mist/lock");

type LockMessage = "revoke" | "query" | "unlocked";

function postLockMessage(message: LockMessage): void {
  channel.postMessage(message);
}

function addLockListener(message: LockMessage, handleMessage: () => void): void {
  channel.addEventListener("message", ({ data }) => data === message && handleMessage());
}

/** Each other page that is unlocked and has lost its storage replies. `RetainedKey.isAnyRetained` may not see such a page. */
export function queryUnlockedPages(): void {
  postLockMessage("query");
}

/** Replies to another page's `queryUnlockedPages` if `isUnlocked` returns true, and calls `handleReply` for each reply of another page. */
export function watchUnlockedPages(isUnlocked: () => boolean, handleReply: () => void): void {
  addLockListener("query", () => isUnlocked() && postLockMessage("unlocked"));
  addLockListener("unlocked", handleReply);
}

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
    addLockListener("revoke", () => this.#held && this.#revoke());
  }

  /** Reports whether any page, including this one, has a key. */
  static async isAnyRetained(): Promise<boolean> {
    return (await listLockNames()).length > 0;
  }

  static async revokeAll(): Promise<void> {
    postLockMessage("revoke");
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
      navigator.locks.request(lockName, { mode: "shared" }, holdLock).catch(() => this.#revoke());
    });
  }

  clear(): void {
    this.#held?.releaseLock();
    this.#held = undefined;
  }

  #revoke(): void {
    this.clear();
    this.#handleRevocation();
  }
}
