import { Emitter } from "./emitter.ts";
import { MistError } from "./errors.ts";
import type { Ownership } from "./ownership.ts";

type Bytes = Uint8Array<ArrayBuffer>;

const formatVersion = 1;
const storeName = "entries";
/** The entry `header` holds a Header, `owner` the token of the only writer, and each record a Ciphertext. */
const headerKey = "header";
const ownerKey = "owner";
const recordPrefix = "record/";
const membershipKey = `${recordPrefix}membership.pem`;
/** OWASP's figure for PBKDF2 with SHA-256. The SDK's scrypt needs 256 MiB, and 15 s on a cheap handset. */
const iterationCount = 600_000;
const keyAlgorithm = { name: "AES-GCM", length: 256 };

interface Ciphertext {
  iv: Bytes;
  data: ArrayBuffer;
}

interface Derivation {
  salt: Bytes;
  iterations: number;
}

/** `check` is an empty plaintext, by which a wrong key is recognized. */
type Header = { check: Ciphertext } & ({ key: CryptoKey } | { derivation: Derivation });

type Entry = [key: string, value: unknown];

/** The records of a lost storage, in memory and encrypted under its passphrase. */
export interface SealedRecords {
  /** Is `EncryptedStorage.restore`, and also fails with `wrong_secret`. Open the storage afterward. */
  restore(passphrase: string): Promise<void>;
  /** Returns a lost storage with these records, from which a profile can be exported if `restore` fails with `not_owner`. */
  open(passphrase: string): Promise<EncryptedStorage>;
}

/**
 * Named records in IndexedDB, each encrypted with AES-GCM. The key is either stored beside them, where scripts can use
 * but not read it, or derived from a passphrase. The event `loss` means that the browser has closed the database, as it does to delete it.
 */
export class EncryptedStorage extends Emitter<{ loss: [] }> {
  #database: IDBDatabase;
  readonly #token: string;
  readonly #records: Map<string, Bytes>;
  #key: CryptoKey;
  #header: Header;
  #isLost = false;
  #lastWrite: Promise<unknown> = Promise.resolve();

  private constructor(database: IDBDatabase, token: string, records: Map<string, Bytes>, key: CryptoKey, header: Header) {
    super();
    this.#database = database;
    this.#token = token;
    this.#records = records;
    this.#key = key;
    this.#header = header;
    database.onclose = () => {
      this.#isLost = true;
      this.emit("loss");
    };
  }

  /**
   * Opens or creates the storage, and makes the writes of every earlier instance fail. If it has a passphrase, `secret`
   * is that or an earlier instance's `key`; without one this fails with `locked`, and with another with `wrong_secret`.
   */
  static async open(ownership: Ownership, secret?: string | CryptoKey): Promise<EncryptedStorage> {
    const database = await openDatabase(ownership.name);
    try {
      const token = crypto.randomUUID();
      const entries = await claimEntries(database, token);
      const header = entries.get(headerKey) as Header | undefined;
      const key = header ? await findKey(header, secret) : await generateKey();
      const records = await decryptRecords(key, Array.from(entries));
      const storage = new EncryptedStorage(database, token, records, key, header ?? (await createHeader(key)));
      if (!header) await storage.#commitAllRecords(key, storage.#header);
      return storage;
    } catch (error) {
      database.close();
      throw error;
    }
  }

  /** Deletes the storage of that name. It needs neither the ownership nor the passphrase. A frozen page that has it open delays the result, but not the removal of the records. */
  static async wipe(name: string): Promise<void> {
    await clearEntries(name).catch(() => {}); // A full disk or a damaged database permits only the deletion.
    await waitForRequest(indexedDB.deleteDatabase(name));
  }

  get records(): ReadonlyMap<string, Bytes> {
    return this.#records;
  }

  get hasPassphrase(): boolean {
    return "derivation" in this.#header;
  }

  /** From the event `loss` until `restore`, every write fails, and `records` may be the only copy. */
  get isLost(): boolean {
    return this.#isLost;
  }

  /** Opens the storage again without the passphrase. */
  get key(): CryptoKey {
    return this.#key;
  }

  /** Resolves once the change is on disk. Undefined `contents` remove the record. The SDK does not use names that start with `app`. */
  writeRecord(name: string, contents: Bytes | undefined): Promise<void> {
    return this.#enqueueWrite(async () => {
      const entryKey = recordPrefix + name;
      await this.#commitEntries([[entryKey, contents && (await encryptEntry(this.#key, entryKey, contents))]]);
      if (contents) this.#records.set(name, contents);
      else this.#records.delete(name);
    });
  }

  /** Encrypts every record again, in one transaction, under a key from `passphrase` or else a new stored one. */
  async setPassphrase(passphrase: string | undefined): Promise<void> {
    const derivation = { salt: crypto.getRandomValues(new Uint8Array(16)), iterations: iterationCount };
    const key = passphrase ? await deriveKey(passphrase, derivation) : await generateKey();
    const header = await createHeader(key, passphrase ? derivation : undefined);
    await this.#enqueueWrite(() => this.#commitAllRecords(key, header));
  }

  /**
   * Writes all records again after a loss, under the same key. Ask the user first, who may have deleted them on purpose. It replaces what
   * another context has stored since, but fails with `not_owner` if that includes a membership. Reload the pages afterward, because
   * the browser may have separated their locks from those of later pages.
   */
  restore(): Promise<void> {
    return this.#enqueueWrite(async () => {
      const { name, onclose } = this.#database;
      this.#database = await restoreDatabase(name, this.#token, await this.#encryptAllRecords(this.#key, this.#header));
      this.#database.onclose = onclose;
      this.#isLost = false;
    });
  }

  /** Lets a page lock a lost storage that has a passphrase. The result also has `unsavedRecords`, and refers to neither the key nor a plaintext. */
  async seal(unsavedRecords: [name: string, contents: Bytes][] = []): Promise<SealedRecords> {
    await this.#lastWrite;
    for (const [name, contents] of unsavedRecords) this.#records.set(name, contents);
    return EncryptedStorage.#createSealedRecords(this.#database.name, this.#header, await this.#encryptAllRecords(this.#key, this.#header));
  }

  /** It is static, so that its closures cannot refer to an instance's key. */
  static #createSealedRecords(name: string, header: Header, entries: Entry[]): SealedRecords {
    return {
      async restore(passphrase) {
        await findKey(header, passphrase);
        if (!(await hasHeader(name, header))) (await restoreDatabase(name, undefined, entries)).close();
      },
      async open(passphrase) {
        const key = await findKey(header, passphrase);
        const records = await decryptRecords(key, entries);
        const database = await openDatabase(name);
        database.close(); // Every write must fail.
        const storage = new EncryptedStorage(database, crypto.randomUUID(), records, key, header);
        storage.#isLost = true;
        return storage;
      },
    };
  }

  /** Resolves after the writes in progress. */
  async close(): Promise<void> {
    await this.#lastWrite;
    this.#database.close();
  }

  #enqueueWrite(write: () => Promise<void>): Promise<void> {
    const result = this.#lastWrite.then(write);
    this.#lastWrite = result.catch(() => {});
    return result;
  }

  async #encryptAllRecords(key: CryptoKey, header: Header): Promise<Entry[]> {
    const entries: Entry[] = [
      [ownerKey, this.#token],
      [headerKey, header],
    ];
    for (const [name, contents] of this.#records) entries.push([recordPrefix + name, await encryptEntry(key, recordPrefix + name, contents)]);
    return entries;
  }

  async #commitAllRecords(key: CryptoKey, header: Header): Promise<void> {
    await this.#commitEntries(await this.#encryptAllRecords(key, header));
    this.#key = key;
    this.#header = header;
  }

  /** The token is checked in the same transaction, so an owner that was frozen cannot overwrite its successor's records. */
  async #commitEntries(entries: Entry[]): Promise<void> {
    let isAbortedByFreeze = false;
    const store = startConditionalWrite(this.#database, () => {
      isAbortedByFreeze = true;
    });
    try {
      const owner = await waitForRequest(store.get(ownerKey));
      if (owner !== this.#token) throw new MistError("not_owner", "another context owns the storage");
      for (const [key, value] of entries) {
        if (value === undefined) store.delete(key);
        else store.put(value, key);
      }
      await waitForCommit(store.transaction);
    } catch (error) {
      if (!isAbortedByFreeze) throw error;
      await this.#commitEntries(entries); // The page runs again.
    }
  }
}

/**
 * Starts a transaction whose writes depend on a read. A frozen page could not continue it, and would block every other context until
 * Chromium's timeout of 60 s. A freeze therefore aborts it, and calls `handleAbort`.
 */
function startConditionalWrite(database: IDBDatabase, handleAbort?: () => void): IDBObjectStore {
  const transaction = database.transaction(storeName, "readwrite", { durability: "strict" });
  const abortTransaction = () => {
    try {
      transaction.abort();
      handleAbort?.();
    } catch {} // Its commit has begun, and needs no script.
  };
  addEventListener("freeze", abortTransaction, true);
  for (const type of ["complete", "abort"]) transaction.addEventListener(type, () => removeEventListener("freeze", abortTransaction, true));
  return transaction.objectStore(storeName);
}

function waitForRequest<Result>(request: IDBRequest<Result>): Promise<Result> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

function waitForCommit(transaction: IDBTransaction): Promise<unknown> {
  return new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error);
  });
}

async function openDatabase(name: string): Promise<IDBDatabase> {
  const request = indexedDB.open(name, formatVersion);
  request.onupgradeneeded = () => request.result.createObjectStore(storeName);
  const database = await waitForRequest(request);
  database.onversionchange = () => database.close(); // A wipe waits for every connection.
  return database;
}

/** Returns the database, whose contents `entries` have replaced. It still has `token` if the browser has only closed it, as after a disk error. */
async function restoreDatabase(name: string, token: string | undefined, entries: Entry[]): Promise<IDBDatabase> {
  const database = await openDatabase(name);
  try {
    const store = startConditionalWrite(database);
    const [owner, membershipCount] = await Promise.all([waitForRequest(store.get(ownerKey)), waitForRequest(store.count(membershipKey))]);
    if (membershipCount > 0 && owner !== token) throw new MistError("not_owner", "another context has stored a membership");
    store.clear();
    for (const [key, value] of entries) store.put(value, key);
    await waitForCommit(store.transaction);
    return database;
  } catch (error) {
    database.close();
    throw error;
  }
}

/** A database that still has `header` has not been deleted, and another context may have updated its records. */
async function hasHeader(name: string, header: Header): Promise<boolean> {
  const database = await openDatabase(name);
  try {
    const stored: Header | undefined = await waitForRequest(database.transaction(storeName).objectStore(storeName).get(headerKey));
    return stored !== undefined && indexedDB.cmp(stored.check.iv, header.check.iv) === 0;
  } finally {
    database.close();
  }
}

/** Unlike a deletion, it does not wait for the connection of a frozen page. */
async function clearEntries(name: string): Promise<void> {
  const database = await openDatabase(name);
  try {
    const store = database.transaction(storeName, "readwrite", { durability: "strict" }).objectStore(storeName);
    store.clear();
    store.transaction.commit(); // An automatic commit would wait for this page, which may be frozen next.
    await waitForCommit(store.transaction);
  } finally {
    database.close();
  }
}

/** Makes `token` the owner's, and returns all entries as of that moment. */
async function claimEntries(database: IDBDatabase, token: string): Promise<Map<string, unknown>> {
  const store = database.transaction(storeName, "readwrite").objectStore(storeName);
  store.put(token, ownerKey);
  const [keys, values] = [store.getAllKeys(), store.getAll()];
  store.transaction.commit(); // An automatic commit would wait for this page, which may be frozen next.
  await waitForCommit(store.transaction);
  return new Map(keys.result.map((key, index) => [String(key), values.result[index]]));
}

/** Without `derivation`, the header stores `key`. */
async function createHeader(key: CryptoKey, derivation?: Derivation): Promise<Header> {
  return { check: await encryptEntry(key, headerKey, new Uint8Array()), ...(derivation ? { derivation } : { key }) };
}

function generateKey(): Promise<CryptoKey> {
  return crypto.subtle.generateKey(keyAlgorithm, false, ["encrypt", "decrypt"]);
}

async function deriveKey(passphrase: string, derivation: Derivation): Promise<CryptoKey> {
  const encoded = new TextEncoder().encode(passphrase.normalize("NFC")); // Keyboards differ in how they encode an accented letter.
  const material = await crypto.subtle.importKey("raw", encoded, "PBKDF2", false, ["deriveKey"]);
  return crypto.subtle.deriveKey({ name: "PBKDF2", hash: "SHA-256", ...derivation }, material, keyAlgorithm, false, ["encrypt", "decrypt"]);
}

async function findKey(header: Header, secret: string | CryptoKey | undefined): Promise<CryptoKey> {
  if ("key" in header) return header.key;
  if (secret === undefined) throw new MistError("locked", "the storage needs its passphrase");
  const key = typeof secret === "string" ? await deriveKey(secret, header.derivation) : secret;
  await decryptEntry(key, headerKey, header.check).catch(() => {
    throw new MistError("wrong_secret", "wrong passphrase or key");
  });
  return key;
}

/** The entry's key is authenticated, so that entries cannot be swapped. */
async function encryptEntry(key: CryptoKey, entryKey: string, plaintext: Bytes): Promise<Ciphertext> {
  const iv = crypto.getRandomValues(new Uint8Array(12));
  return {
    iv,
    data: await crypto.subtle.encrypt({ name: keyAlgorithm.name, iv, additionalData: new TextEncoder().encode(entryKey) }, key, plaintext),
  };
}

async function decryptRecords(key: CryptoKey, entries: Entry[]): Promise<Map<string, Bytes>> {
  const decryptions = entries
    .filter(([entryKey]) => entryKey.startsWith(recordPrefix))
    .map(async ([entryKey, value]) => [entryKey.slice(recordPrefix.length), await decryptEntry(key, entryKey, value as Ciphertext)] as const);
  return new Map(await Promise.all(decryptions));
}

async function decryptEntry(key: CryptoKey, entryKey: string, { iv, data }: Ciphertext): Promise<Bytes> {
  return new Uint8Array(await crypto.subtle.decrypt({ name: keyAlgorithm.name, iv, additionalData: new TextEncoder().encode(entryKey) }, key, data));
}
