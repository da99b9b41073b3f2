package wire

import (
	"encoding/binary"
	"time"
)

// RedirectSize is the length of a Redirect.
const RedirectSize = TokenSize + 4 + 1

// Redirect is the Token of an attachment that has replaced another with its delivery ID, and the tag and the serial number of the phone's
// request. A phone uses one tag for a delivery ID, which its other portal does not know, and a higher serial number for each successor.
type Redirect [RedirectSize]byte

// NewRedirect returns the redirect to successor that grant, a Refusal with ReasonRedirected, describes.
func NewRedirect(successor Token, grant *Refusal) (redirect Redirect) {
	copy(redirect[:], successor[:])
	binary.BigEndian.PutUint32(redirect[TokenSize:], grant.Tag)
	redirect[RedirectSize-1] = uint8(grant.RetryAfter.Milliseconds())
	return redirect
}

// GetSuccessor returns the token that r leads to.
func (r *Redirect) GetSuccessor() *Token { return (*Token)(r[:]) }

// MayReplace reports whether r has the tag of existing, and no earlier serial number.
func (r *Redirect) MayReplace(existing *Redirect) bool {
	return [4]byte(r[TokenSize:]) == [4]byte(existing[TokenSize:]) && int8(r[RedirectSize-1]-existing[RedirectSize-1]) >= 0
}

// redirectPaddingSize zeros are no phone-lighthouse envelope, and let a portal accept the frame.
const redirectPaddingSize = 63

// NoRedirectSerial requests a grant that only marks an attachment as registered. Relays add no redirect for it.
const NoRedirectSerial = 0

// NewRedirectRequest returns the ClassInCall message that a spine answers itself, with NewRedirectGrant.
func NewRedirectRequest(serial uint8) SpineUplink {
	return SpineUplink{Payload: append(make([]byte, redirectPaddingSize, redirectPaddingSize+1), serial)}
}

// FindRedirectSerial returns the argument of NewRedirectRequest, if u is its result.
func (u *SpineUplink) FindRedirectSerial() (serial uint8, isFound bool) {
	if len(u.Payload) != redirectPaddingSize+1 || [redirectPaddingSize]byte(u.Payload) != [redirectPaddingSize]byte{} {
		return 0, false
	}
	return u.Payload[redirectPaddingSize], true
}

// NewRedirectGrant returns the reply to the request with tag and serial, which takes the place of RetryAfter.
func NewRedirectGrant(tag uint32, serial uint8) Refusal {
	return Refusal{Reason: ReasonRedirected, Tag: tag, RetryAfter: time.Duration(serial) * time.Millisecond}
}
