package wire

import "encoding/binary"

// RedirectSize is the length of a Redirect.
const RedirectSize = TokenSize + 4

// Redirect is the Token of an attachment that has replaced another with its delivery ID, and the tag of the phone's request. A phone
// uses one tag for all successors of an attachment, which its other portal does not know.
type Redirect [RedirectSize]byte

// NewRedirect returns the redirect to successor.
func NewRedirect(successor Token, tag uint32) Redirect {
	return Redirect(binary.BigEndian.AppendUint32(append(make([]byte, 0, RedirectSize), successor[:]...), tag))
}

// GetSuccessor returns the token that r leads to.
func (r *Redirect) GetSuccessor() *Token { return (*Token)(r[:]) }

// GetTag returns the tag that a request needs to replace r.
func (r *Redirect) GetTag() uint32 { return binary.BigEndian.Uint32(r[TokenSize:]) }

// redirectPayload is no phone-lighthouse envelope, which never starts with zero. Its length lets a portal accept the frame.
var redirectPayload [64]byte

// NewRedirectRequest returns the ClassInCall message that a spine answers itself, with ReasonRedirected.
func NewRedirectRequest() SpineUplink { return SpineUplink{Payload: redirectPayload[:]} }

// IsRedirectRequest reports whether u is the result of NewRedirectRequest.
func (u *SpineUplink) IsRedirectRequest() bool {
	return string(u.Payload) == string(redirectPayload[:])
}
