/** An owner that has not replied by then is frozen: a hidden page on a handset keeps its locks, but runs no code. */
const replyTimeoutMillis = 1000;
/** An owner that has agreed to yield needs up to 3 s to close its phone. */
const releaseTimeoutMillis = 8000;

export interface OwnershipOptions {
  /** Passed to the current owner's `handleRequest`. If it is omitted, that owner is not asked and keeps the storage. */
  readonly reason?: string;
  /** Asked before the storage is taken from an owner that does not reply. If it returns false, that owner is only busy and keeps it. */
  mayOwnerBeFrozen?(): Promise<boolean>;
  /** Returns whether this owner yields to another context. If so, it must close its phone and call `release`. */
  handleRequest(reason: string): boolean;
  /** Another context has taken the storage while this one was frozen. Call `Client.close`. */
  handleLoss(): void;
}

type OwnershipMessage = { id: string; reason: string } | { id: string; yields: boolean };

/** The exclusive right to a storage, among the tabs and the service worker of an origin. */
export class Ownership {
  /** Of the storage, its lock and its channel. */
  readonly name: string;
  readonly #channel: BroadcastChannel;
  readonly #releaseLock: () => void;

  private constructor(name: string, releaseLock: () => void, options: OwnershipOptions) {
    this.name = name;
    this.#releaseLock = releaseLock;
    this.#channel = new BroadcastChannel(name);
    this.#channel.onmessage = ({ data }: MessageEvent<OwnershipMessage>) => {
      if ("reason" in data) this.#channel.postMessage({ id: data.id, yields: options.handleRequest(data.reason) });
    };
  }

  /** Returns undefined if another context keeps the storage. */
  static async acquire(name: string, options: OwnershipOptions): Promise<Ownership | undefined> {
    const ownership = await Ownership.#requestLock(name, { ifAvailable: true }, options);
    if (ownership || options.reason === undefined) return ownership;

    // The request joins the queue before the owner can yield, so that no third context overtakes it.
    const waiting = new AbortController();
    const queued = Ownership.#requestLock(name, { signal: waiting.signal }, options);
    const yields = await Promise.race([askOwner(name, options.reason), queued.then(() => true)]);
    setTimeout(() => waiting.abort(), yields ? releaseTimeoutMillis : 0);
    const granted = await queued;
    if (granted || yields === false || (await isPinned(name))) return granted;
    if ((await options.mayOwnerBeFrozen?.()) === false) return undefined;
    return Ownership.#requestLock(name, { steal: true }, options);
  }

  /** Resolves when the storage has no owner. */
  static waitForRelease(name: string): Promise<void> {
    return navigator.locks.request(getPresenceName(name), { mode: "shared" }, () => {}).catch(() => {}); // A new owner has taken it.
  }

  static #requestLock(name: string, lockOptions: LockOptions, options: OwnershipOptions): Promise<Ownership | undefined> {
    return new Promise((resolve) => {
      let ownership: Ownership | undefined;
      const holdLock = (lock: Lock | null) => {
        if (!lock) return resolve(undefined);
        const released = new Promise<void>((releaseLock) => {
          ownership = new Ownership(name, releaseLock, options);
          resolve(ownership);
        });
        navigator.locks.request(getPresenceName(name), { steal: true }, () => released).catch(() => {}); // A successor has taken it.
        return released;
      };
      navigator.locks.request(name, lockOptions, holdLock).catch(() => {
        resolve(undefined);
        if (!ownership) return;
        ownership.release();
        options.handleLoss();
      });
    });
  }

  /** Until `work` settles, no other context takes the storage from this one, even if it does not reply. For a call. */
  pin<Result>(work: Promise<Result>): Promise<Result> {
    return navigator.locks.request(getPinName(this.name), { mode: "shared" }, () => work);
  }

  release(): void {
    this.#channel.close();
    this.#releaseLock();
  }
}

/** An owner also holds this lock. Those who only wait use it, so that they never make the storage's own lock unavailable. */
function getPresenceName(name: string): string {
  return `${name}/presence`;
}

function getPinName(name: string): string {
  return `${name}/pin`;
}

async function isPinned(name: string): Promise<boolean> {
  const { held = [] } = await navigator.locks.query();
  return held.some((lock) => lock.name === getPinName(name));
}

/** Returns whether the owner yields, or undefined if it does not reply. */
function askOwner(name: string, reason: string): Promise<boolean | undefined> {
  const channel = new BroadcastChannel(name);
  const id = crypto.randomUUID();
  return new Promise<boolean | undefined>((resolve) => {
    channel.onmessage = ({ data }: MessageEvent<OwnershipMessage>) => {
      if (data.id === id && "yields" in data) resolve(data.yields);
    };
    channel.postMessage({ id, reason });
    setTimeout(resolve, replyTimeoutMillis);
  }).finally(() => channel.close());
}
