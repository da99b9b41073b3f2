package client

import (
	"errors"
	"fmt"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
)

// Errors about a [Profile]. Test for them, and for all others, with [errors.Is].
var (
	ErrNoIdentity     = errors.New("the profile has no identity")
	ErrIdentityExists = errors.New("the profile already has an identity")
	ErrNoMembership   = errors.New("the profile has no membership certificate")
	ErrNoBootstrap    = errors.New("the profile has no bootstrap file")
	ErrWrongFile      = errors.New("wrong or incomplete file")
	ErrProfileInUse   = errors.New("another phone is running on the profile")
	ErrProfileChanged = errors.New("the profile was wiped or encrypted after it was opened")
)

// Errors about a [Secret].
var (
	ErrSecretRequired    = errors.New("file is encrypted, and needs its passphrase or key")
	ErrWrongSecret       = errors.New("wrong passphrase or key")
	ErrNotEncrypted      = errors.New("a passphrase or key was given, but the profile is not encrypted")
	ErrUnencryptedRecord = errors.New("file is not encrypted, but the profile is")
	// ErrEncryptionIncomplete is the only error after which a new Secret is in effect. Keep the old one too, until the profile has opened with the new one.
	ErrEncryptionIncomplete = errors.New("the encryption continues when the profile is next opened, which now takes the new passphrase or key")
	errEmptySecret          = errors.New("secret has neither a passphrase nor a key")
)

// Errors about a [Phone].
var (
	ErrClosed          = errors.New("the phone is closed")
	ErrNotOnline       = lifecycle.ErrNotOnline
	ErrLogoutAbandoned = lifecycle.ErrLogoutAbandoned
	ErrSuperseded      = lifecycle.ErrSuperseded
	ErrDenied          = lifecycle.ErrDenied
	ErrUnreachable     = transport.ErrNoReply
	// ErrRegionIsolated is the ErrUnreachable of a phone whose portals answer, but reach no spine.
	ErrRegionIsolated = transport.ErrIsolated
	// ErrRegionPortalsUnknown is the ErrUnreachable of a phone that knows no portal of Options.Region, because a bootstrap file has
	// revoked the earlier ones and lists none.
	ErrRegionPortalsUnknown error = unreachableError("the phone knows no valid portal of the chosen region: " +
		"install a bootstrap file that lists that region, or choose another region")
	// ErrBootstrapPortalsUnreachable is the ErrUnreachable of a phone that knows only a bootstrap file's portals of Options.Region, because that
	// file has revoked the earlier ones or the phone has never logged in. Other portals of the region may still answer.
	ErrBootstrapPortalsUnreachable error = unreachableError("the phone knows only the bootstrap file's portals of the chosen region, and none answered: " +
		"if the connection works, install a bootstrap file with other portals of that region")
	// ErrOverloaded means that the network has refused to wake the phone for an outgoing call.
	ErrOverloaded      = errors.New("the network is overloaded; try again in a few seconds")
	ErrUpgradeRequired = errors.New("the network no longer speaks this program's protocol version: upgrade the program")
	ErrUnknownRegion   = errors.New("the network has no such region")
)

// unreachableError matches ErrUnreachable, but omits its text, which names other causes.
type unreachableError string

func (e unreachableError) Error() string { return string(e) }

func (unreachableError) Unwrap() error { return ErrUnreachable }

const loginHint = "log in once to move the identity to this device (--login, or Phone.Login in the SDK)"

// ErrDeviceIDLost is the [ErrSuperseded] of a profile whose device ID an earlier release has erased. The network cannot tell
// whether this device or another one has the registration, so only [Phone.Login] replaces it.
var ErrDeviceIDLost = fmt.Errorf("%w, or so it seems, because an earlier release erased this profile's device ID; %s", ErrSuperseded, loginHint)

// Errors about a [Call].
var (
	ErrInvalidCallee       = phone.ErrInvalidCallee
	ErrTooManyCalls        = phone.ErrTooManyCalls
	ErrDescriptionTooLarge = phone.ErrDescriptionTooLarge
	ErrCallEnded           = errors.New("the call has ended")
	ErrCallState           = phone.ErrCallState
	ErrUpdatePending       = phone.ErrUpdatePending
	ErrUpdateRejected      = errors.New("the peer rejected the description update")
	ErrUpdateCrossed       = errors.New("the peer offered a description update at the same time, and its offer has priority")
	ErrOfferWithdrawn      = errors.New("the peer's description update has timed out")
	ErrUpdateTimeout       = errors.New("the peer did not respond to the description update")
)

// translateError replaces the errors of the core whose wording is not the SDK's.
func translateError(err error) error {
	switch {
	case errors.Is(err, phone.ErrNotRegistered):
		return ErrNotOnline
	case errors.Is(err, phone.ErrUnknownCall):
		return ErrCallEnded
	default:
		return err
	}
}
