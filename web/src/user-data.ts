import type { EncryptedStorage, Peer } from "@vanterra/mist";

const recordName = "app.json";
const maxHistoryLength = 500;

export interface HistoryEntry {
  id: string;
  peer: Peer;
  time: number;
  kind: "missed" | "unconfirmed" | "answered" | "unconnected" | "declined" | "outgoing" | "unanswered";
  /** Set for an outgoing call that hid the caller ID. */
  isWithheld?: boolean;
}

/** What the application stores beside the SDK's profile. */
export interface UserData {
  /** The newest entry is first. */
  history: HistoryEntry[];
  /** The missed calls since the user last opened the history. */
  unseenCount: number;
  /** The calls that have no entry. They may include those of ignored callers. */
  droppedCount: number;
  /** The region of the last connection, or empty. */
  region: string;
  /** Those of `region`. */
  portalURLs?: string[];
  /** The site's bootstrap file that the profile has had, or that a newer one from the user has replaced. */
  siteBootstrapPath?: string;
  hasUserBootstrap?: boolean;
  /** What the profile had before an import, until the next profile has it. */
  savedPortalLinks?: string[];
  savedBootstrap?: string;
  /** Set from an import until its login has displaced the other device. */
  needsLogin: boolean;
  /** The user has confirmed that a backup is saved, or restored one. */
  hasBackup?: boolean;
  /** By address, the name that each blocked person had at the time of the block. */
  blockedNames?: Record<string, string>;
  subscription?: PushSubscriptionJSON;
}

export function readUserData(storage: EncryptedStorage): UserData {
  const stored = storage.records.get(recordName);
  return { history: [], unseenCount: 0, droppedCount: 0, region: "", needsLogin: false, ...(stored && JSON.parse(new TextDecoder().decode(stored))) };
}

export function encodeUserData(data: UserData): [recordName: string, contents: Uint8Array<ArrayBuffer>] {
  return [recordName, new TextEncoder().encode(JSON.stringify(data))];
}

export function writeUserData(storage: EncryptedStorage, data: UserData): Promise<void> {
  return storage.writeRecord(...encodeUserData(data));
}

export function isMissed(entry: HistoryEntry): boolean {
  return entry.kind === "missed" || entry.kind === "unconfirmed";
}

/** Returns the change that adds `entry`, or replaces the one with its ID. */
export function putHistoryEntry(data: UserData, entry: HistoryEntry): Partial<UserData> {
  const replacesMissed = data.history.some((other) => other.id === entry.id && isMissed(other));
  const history = [entry, ...data.history.filter(({ id }) => id !== entry.id)].sort((a, b) => b.time - a.time);
  return {
    history: history.slice(0, maxHistoryLength),
    unseenCount: Math.max(0, data.unseenCount + Number(isMissed(entry)) - Number(replacesMissed)),
    droppedCount: data.droppedCount + history.slice(maxHistoryLength).filter(isMissed).length,
  };
}
