package mobile

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/vanterra/mist/client"
)

// The error codes. All but the last three name an error of package client.
const (
	ErrorNoIdentity           = "no_identity"
	ErrorIdentityExists       = "identity_exists"
	ErrorNoMembership         = "no_membership"
	ErrorNoBootstrap          = "no_bootstrap"
	ErrorMalformedInvitation  = "malformed_invitation"
	ErrorInvitationRefused    = "invitation_refused"
	ErrorNoIssuer             = "no_issuer"
	ErrorNoOfferedHome        = "no_offered_home"
	ErrorUnknownHome          = "unknown_home"
	ErrorOtherHome            = "other_home"
	ErrorMalformedPortalLink  = "malformed_portal_link"
	ErrorForeignPortalLink    = "foreign_portal_link"
	ErrorWrongFile            = "wrong_file"
	ErrorProfileInUse         = "profile_in_use"
	ErrorProfileChanged       = "profile_changed"
	ErrorSecretRequired       = "secret_required"
	ErrorWrongSecret          = "wrong_secret"
	ErrorNotEncrypted         = "not_encrypted"
	ErrorUnencryptedRecord    = "unencrypted_record"
	ErrorEncryptionIncomplete = "encryption_incomplete"
	ErrorClosed               = "closed"
	ErrorNotOnline            = "not_online"
	ErrorLogoutAbandoned      = "logout_abandoned"
	ErrorSuperseded           = "superseded"
	ErrorDenied               = "denied"
	ErrorUnreachable          = "unreachable"
	ErrorOverloaded           = "overloaded"
	ErrorUpgradeRequired      = "upgrade_required"
	ErrorUnknownRegion        = "unknown_region"
	ErrorInvalidCallee        = "invalid_callee"
	ErrorTooManyCalls         = "too_many_calls"
	ErrorDescriptionTooLarge  = "description_too_large"
	ErrorCallEnded            = "call_ended"
	ErrorCallState            = "call_state"
	ErrorUpdatePending        = "update_pending"
	ErrorUpdateRejected       = "update_rejected"
	ErrorUpdateCrossed        = "update_crossed"
	ErrorOfferWithdrawn       = "offer_withdrawn"
	ErrorUpdateTimeout        = "update_timeout"
	ErrorMessageTooLarge      = "message_too_large"
	ErrorMessageQueueFull     = "message_queue_full"
	ErrorNoTURNServer         = "no_turn_server"
	ErrorRevealsAddress       = "reveals_address"
	ErrorNoPushGateway        = "no_push_gateway"
	ErrorUnlistedPushService  = "unlisted_push_service"
	ErrorCallInProgress       = "call_in_progress"
	ErrorSubscriptionGone     = "subscription_gone"
	ErrorSuspendAbandoned     = "suspend_abandoned"
	ErrorNotHotline           = "not_hotline"
	ErrorNotOperator          = "not_operator"
	ErrorOtherHotline         = "other_hotline"
	ErrorCallerIDRequired     = "caller_id_required"
	ErrorCallbacksFull        = "callbacks_full"
	ErrorInvalidAddress       = "invalid_address"
	ErrorTimeout              = "timeout"
	ErrorOther                = "other"
)

// These errors have the code of the error of which they are a case. Only the message tells them apart.
const (
	ErrorDeviceIDLost                = ErrorSuperseded
	ErrorRegionIsolated              = ErrorUnreachable
	ErrorRegionPortalsUnknown        = ErrorUnreachable
	ErrorBootstrapPortalsUnreachable = ErrorUnreachable
)

var errInvalidAddress = errors.New("invalid address")

// errorCodes has the more specific of two errors that can occur together first.
var errorCodes = []struct {
	err  error
	code string
}{
	{client.ErrEncryptionIncomplete, ErrorEncryptionIncomplete},
	{client.ErrNoIdentity, ErrorNoIdentity},
	{client.ErrIdentityExists, ErrorIdentityExists},
	{client.ErrNoMembership, ErrorNoMembership},
	{client.ErrNoBootstrap, ErrorNoBootstrap},
	{client.ErrWrongFile, ErrorWrongFile},
	{client.ErrProfileInUse, ErrorProfileInUse},
	{client.ErrProfileChanged, ErrorProfileChanged},
	{client.ErrSecretRequired, ErrorSecretRequired},
	{client.ErrWrongSecret, ErrorWrongSecret},
	{client.ErrNotEncrypted, ErrorNotEncrypted},
	{client.ErrUnencryptedRecord, ErrorUnencryptedRecord},
	{client.ErrClosed, ErrorClosed},
	{client.ErrNotOnline, ErrorNotOnline},
	{client.ErrLogoutAbandoned, ErrorLogoutAbandoned},
	{client.ErrSuperseded, ErrorSuperseded},
	{client.ErrDenied, ErrorDenied},
	{client.ErrUnreachable, ErrorUnreachable},
	{client.ErrOverloaded, ErrorOverloaded},
	{client.ErrUpgradeRequired, ErrorUpgradeRequired},
	{client.ErrUnknownRegion, ErrorUnknownRegion},
	{client.ErrInvalidCallee, ErrorInvalidCallee},
	{client.ErrTooManyCalls, ErrorTooManyCalls},
	{client.ErrDescriptionTooLarge, ErrorDescriptionTooLarge},
	{client.ErrCallEnded, ErrorCallEnded},
	{client.ErrCallState, ErrorCallState},
	{client.ErrUpdatePending, ErrorUpdatePending},
	{client.ErrUpdateRejected, ErrorUpdateRejected},
	{client.ErrUpdateCrossed, ErrorUpdateCrossed},
	{client.ErrOfferWithdrawn, ErrorOfferWithdrawn},
	{client.ErrUpdateTimeout, ErrorUpdateTimeout},
	{client.ErrMessageTooLarge, ErrorMessageTooLarge},
	{client.ErrMessageQueueFull, ErrorMessageQueueFull},
	{client.ErrNoTURNServer, ErrorNoTURNServer},
	{client.ErrRevealsAddress, ErrorRevealsAddress},
	{client.ErrMalformedInvitation, ErrorMalformedInvitation},
	{client.ErrInvitationRefused, ErrorInvitationRefused},
	{client.ErrNoIssuer, ErrorNoIssuer},
	{client.ErrNoOfferedHome, ErrorNoOfferedHome},
	{client.ErrUnknownHome, ErrorUnknownHome},
	{client.ErrOtherHome, ErrorOtherHome},
	{client.ErrMalformedPortalLink, ErrorMalformedPortalLink},
	{client.ErrForeignPortalLink, ErrorForeignPortalLink},
	{client.ErrNoPushGateway, ErrorNoPushGateway},
	{client.ErrUnlistedPushService, ErrorUnlistedPushService},
	{client.ErrCallInProgress, ErrorCallInProgress},
	{client.ErrSubscriptionGone, ErrorSubscriptionGone},
	{client.ErrSuspendAbandoned, ErrorSuspendAbandoned},
	{client.ErrNotHotline, ErrorNotHotline},
	{client.ErrNotOperator, ErrorNotOperator},
	{client.ErrOtherHotline, ErrorOtherHotline},
	{client.ErrCallerIDRequired, ErrorCallerIDRequired},
	{client.ErrCallbacksFull, ErrorCallbacksFull},
	{errInvalidAddress, ErrorInvalidAddress},
	{context.DeadlineExceeded, ErrorTimeout},
}

// GetErrorCode returns the code in the message of an exception or NSError of this package.
func GetErrorCode(message string) string {
	for _, entry := range errorCodes {
		if strings.HasPrefix(message, entry.code+": ") {
			return entry.code
		}
	}
	return ErrorOther
}

// addCode prefixes a non-nil err with its code, because only the message crosses the binding.
func addCode(err error) error {
	if err == nil {
		return nil
	}
	for _, entry := range errorCodes {
		if errors.Is(err, entry.err) {
			return fmt.Errorf("%s: %w", entry.code, err)
		}
	}
	return fmt.Errorf("%s: %w", ErrorOther, err)
}
