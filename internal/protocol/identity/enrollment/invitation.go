package enrollment

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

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

// FindInvitation is [ParseInvitation] for a user's message, which may have other words, punctuation and further portal links. link is
// the one that holds the code, or else the first. It fails if text has two different codes.
func FindInvitation(text string) (code Code, link *portallink.Link, err error) {
	if len(text) > portallink.MaxTextSize {
		return Code{}, nil, fmt.Errorf("%w: the text has %d bytes, the limit is %d", ErrMalformedCode, len(text), portallink.MaxTextSize)
	}
	if code, err := ParseCode(text); err == nil {
		return code, nil, nil
	}
	matches, linkErr := portallink.ParseAll(text)
	if linkErr != nil && portallink.IsPresent(text) {
		return Code{}, nil, linkErr
	}
	var codes []Code
	for _, match := range matches {
		if code, err := ParseCode(match.Code); err == nil {
			codes, link = append(codes, code), match.Link
		}
	}
	if link == nil {
		if codes = findCodes(text); len(matches) > 0 {
			link = matches[0].Link
		}
	}
	switch codes = slices.Compact(codes); len(codes) {
	case 0:
		return ParseInvitation(text)
	case 1:
		return codes[0], link, nil
	default:
		return Code{}, nil, fmt.Errorf("%w: the text has several codes, expected one", ErrMalformedCode)
	}
}

// findCodes returns the codes that consecutive words of text form. Each word must consist of whole groups, because the short checksum
// would otherwise accept a piece of ordinary prose now and then.
func findCodes(text string) (codes []Code) {
	words := strings.FieldsFunc(text, func(character rune) bool {
		return character > unicode.MaxASCII || !unicode.IsLetter(character) && !unicode.IsDigit(character)
	})
	for start := 0; start < len(words); start++ {
		candidate, previousCount := "", len(codes)
		for end := start; end < len(words) && len(words[end])%groupLength == 0 && len(candidate) < codeLength+offerLength; end++ {
			candidate += words[end]
			if len(candidate) != codeLength && len(candidate) != codeLength+offerLength {
				continue
			}
			// The longer candidate replaces the shorter, because a code with an offer may start with a valid code without one.
			if code, err := ParseCode(candidate); err == nil {
				codes, start = append(codes[:previousCount], code), end
			}
		}
	}
	return codes
}
