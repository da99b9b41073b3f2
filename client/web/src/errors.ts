/** The codes of the Go package `client/mobile`, and those of this package at the end. Later versions may add some. */
export type ErrorCode =
  | "no_identity"
  | "identity_exists"
  | "no_membership"
  | "no_bootstrap"
  | "malformed_invitation"
  | "invitation_refused"
  | "no_issuer"
  | "no_offered_home"
  | "unknown_home"
  | "other_home"
  | "malformed_portal_link"
  | "foreign_portal_link"
  | "wrong_file"
  | "profile_in_use"
  | "profile_changed"
  | "secret_required"
  | "wrong_secret"
  | "not_encrypted"
  | "unencrypted_record"
  | "encryption_incomplete"
  | "closed"
  | "not_online"
  | "logout_abandoned"
  | "superseded"
  | "denied"
  | "unreachable"
  | "overloaded"
  | "upgrade_required"
  | "unknown_region"
  | "invalid_callee"
  | "too_many_calls"
  | "description_too_large"
  | "call_ended"
  | "call_state"
  | "update_pending"
  | "update_rejected"
  | "update_crossed"
  | "offer_withdrawn"
  | "update_timeout"
  | "message_too_large"
  | "message_queue_full"
  | "no_turn_server"
  | "reveals_address"
  | "no_push_gateway"
  | "unlisted_push_service"
  | "call_in_progress"
  | "subscription_gone"
  | "suspend_abandoned"
  | "not_hotline"
  | "not_operator"
  | "other_hotline"
  | "caller_id_required"
  | "callbacks_full"
  | "invalid_address"
  | "timeout"
  | "other"
  | "locked"
  | "not_owner"
  | "runtime_failed";

export class MistError extends Error {
  readonly code: ErrorCode;

  constructor(code: ErrorCode, message: string) {
    super(message);
    this.name = "MistError";
    this.code = code;
  }
}

export function hasErrorCode(error: unknown, ...codes: ErrorCode[]): boolean {
  return error instanceof MistError && codes.includes(error.code);
}
