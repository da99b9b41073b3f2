import type { ErrorCode } from "./errors.ts";

// These types have the meaning of those in the Go package `client`. Times are in milliseconds since 1970.

export interface Peer {
  /** Authenticated end to end. Empty if `isWithheld` is set. */
  readonly address: string;
  /** Certified, but several members may have the same one. Empty for an outgoing call. */
  readonly displayName: string;
  readonly isWithheld: boolean;
  /** The hotline's address, on a call that this phone gets as its operator. */
  readonly hotline?: string;
}

/** A caller's state at a hotline. */
export interface QueueStatus {
  /** Empty outside a queue. `ringing` means an operator's phone. During `reconnecting` the hotline is down, and the position is kept. */
  readonly state: "" | "waiting" | "ringing" | "reconnecting";
  /** The next caller has 1. */
  readonly position: number;
}

export type OperatorState = "available" | "paused" | "signed_out";

export interface OperatorStatus {
  /** Like `state`, it is empty until the first `setOperatorState`. */
  readonly hotline: string;
  readonly state: OperatorState | "";
  /** Why the phone has paused or signed out by itself. */
  readonly reason: "" | "unanswered" | "not_listed";
  /** The hotline has `state`. */
  readonly isConfirmed: boolean;
}

export type State = "offline" | "logging_in" | "online" | "reconnecting" | "logging_out" | "suspending" | "suspended";

export interface Status {
  readonly state: State;
  /** Why the phone is not online. */
  readonly errorCode: ErrorCode | "";
  readonly region: string;
  /** The region of a regional member's home, or empty. */
  readonly home: string;
  /** With `other_homes` the phone reaches only the members of its home, and with `own_home` nobody. */
  readonly cut: "" | "other_homes" | "own_home";
  readonly isLinkTooSlow: boolean;
  /** The portals in use are those of a portal link. */
  readonly usesUnlistedPortals: boolean;
  /** Whoever calls the phone and seizes its portal within 5 minutes can find its address. */
  readonly isTraceable: boolean;
  readonly isSubscriptionGone: boolean;
  /** Zero unless the membership ends within 30 days. */
  readonly membershipExpiry: number;
  /** The number of missed calls that have no report. */
  readonly droppedCallCount: number;
  readonly operator: OperatorStatus;
}

export type Outcome = "connected" | "rejected" | "busy" | "timed_out";

export type Reason =
  | "cancelled"
  | "declined"
  | "withheld_refused"
  | "unsupported_media"
  | "callee_busy"
  | "overload"
  | "unavailable"
  | "crossed"
  | "timeout"
  | "hangup"
  | "peer_hangup"
  | "gone"
  | "superseded"
  | "denied"
  | "logged_out"
  | "queue_full"
  | "hotline_closed"
  | "queue_timeout"
  | "callback_requested"
  | "power_off";

/** An attempt that did not ring, or of which that is unknown. It comes again until it is acknowledged. */
export interface CallReport {
  readonly id: string;
  readonly caller: Peer;
  /** A whole minute. */
  readonly time: number;
  readonly state: "missed" | "unconfirmed";
}

export interface Membership {
  readonly displayName: string;
  readonly expiry: number;
}

/** A regional home that the user may choose. Show `benefit` and `price`, which are English, before the choice. */
export interface HomeOffer {
  readonly region: string;
  readonly benefit: string;
  readonly price: string;
}

export interface Contact {
  readonly name: string;
  readonly address: string;
}

export interface Contacts {
  readonly contacts: readonly Contact[];
  /** A block covers its key with any home, so compare with `hasSameKey`. */
  readonly blocked: readonly string[];
  readonly isContactsOnly: boolean;
  readonly ignoresWithheld: boolean;
}

export interface DialOptions {
  readonly withholdCallerID?: boolean;
  /** The default is the maximum, two minutes. */
  readonly timeoutMillis?: number;
}
