package enrollment

import (
	"fmt"

	"github.com/vanterra/mist/internal/protocol/portallink"
)

// ParseInvitation accepts a code, or a portal link that holds one. link is nil for the former.
func ParseInvitation(text string) (code Code, link *portallink.Link, err error) {
	if portallink.IsPresent(text) {
		if link, text, err = portallink.Parse(text); err != nil {
			return Code{}, nil, err
		}
		if text == "" {
			return Code{}, nil, fmt.Errorf("%w, or is missing: this portal link has none", ErrMalformedCode)
		}
	}
	code, err = ParseCode(text)
	return code, link, err
}

// ParseInvitationCode is [ParseInvitation] without the link.
func ParseInvitationCode(text string) (Code, error) {
	code, _, err := ParseInvitation(text)
	return code, err
}
