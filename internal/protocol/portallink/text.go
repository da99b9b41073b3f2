package portallink

import (
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
)

const (
	// prefix starts the text of a link, and ends with the version of the format.
	prefix = "mistportals1"
	// headerSize holds the signed link's size 2, the code's length 1 and zeros 2. It is a whole number of base32 groups.
	headerSize = 5
	// MaxTextSize bounds a message in which Parse looks for a link.
	MaxTextSize = 64 << 10
	// maxCandidateCount bounds the signatures that one text can make Parse verify.
	maxCandidateCount = 16
)

var (
	encoding     = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
	headerLength = encoding.EncodedLen(headerSize)
	// The patterns are compiled at their first use, which keeps them out of the start of a phone in a browser.
	getHostPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[a-z0-9._:\[\]-]+$`) })
	// getInsertionPattern returns a pattern for what mail and messengers put into a long word: the percent-encoding of a control character, a space,
	// a quotation mark or a byte of another script, a line break in HTML, and anything but a letter or digit.
	getInsertionPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`%(?:[0189a-f][0-9a-f]|20|3e)|</?w?br ?/?>|&(?:gt|shy|nbsp|#x?[0-9a-f]+);|[^a-z0-9]`)
	})

	errMissing   = fmt.Errorf("%w: the text has no word that starts with %q", ErrMalformed, prefix)
	errTruncated = fmt.Errorf("%w: its end is missing; copy the whole link", ErrMalformed)
	errDamaged   = fmt.Errorf("%w: characters are changed or missing; copy the whole link", ErrMalformed)
)

func normalizeText(text string) string {
	return getInsertionPattern().ReplaceAllString(strings.ToLower(text), "")
}

// Format returns the link as one word of lowercase letters and digits.
func (l *Link) Format() string { return l.FormatInvitation("") }

// FormatInvitation is [Link.Format] with the letters and digits of an invitation code, which the signature does not cover.
func (l *Link) FormatInvitation(code string) string {
	code = normalizeText(code)
	header := append(binary.BigEndian.AppendUint16(nil, uint16(len(l.signed))), byte(len(code)), 0, 0)
	return prefix + encoding.EncodeToString(slices.Concat(header, l.signed)) + code
}

// CountLinks returns the number of starts of a link in text. The links may be damaged.
func CountLinks(text string) int {
	return strings.Count(normalizeText(text[:min(len(text), MaxTextSize)]), prefix)
}

// IsPresent reports whether text holds the start of a link, which may be damaged.
func IsPresent(text string) bool { return CountLinks(text) > 0 }

// Match is an intact link in a text.
type Match struct {
	Link *Link
	// Code is the link's invitation code, or empty.
	Code string
}

// Parse returns the first result of [ParseAll].
func Parse(text string) (link *Link, code string, err error) {
	matches, err := ParseAll(text)
	if err != nil {
		return nil, "", err
	}
	return matches[0].Link, matches[0].Code, nil
}

// ParseAll returns the intact links in text, in their order, and fails if there is none. It ignores the surrounding text, letter case,
// line breaks, punctuation and invisible characters. No error repeats any part of text.
func ParseAll(text string) (matches []Match, err error) {
	if len(text) > MaxTextSize {
		return nil, fmt.Errorf("%w: the text has %d bytes, the limit is %d", ErrMalformed, len(text), MaxTextSize)
	}
	err, text = errMissing, normalizeText(text)
	for range maxCandidateCount {
		var isFound bool
		if _, text, isFound = strings.Cut(text, prefix); !isFound {
			break
		}
		var match Match
		if match.Link, match.Code, err = parseCandidate(text); err == nil {
			matches = append(matches, match)
		}
	}
	if len(matches) == 0 {
		return nil, err
	}
	return matches, nil
}

// parseCandidate parses the start of text, which has followed prefix.
func parseCandidate(text string) (*Link, string, error) {
	if len(text) < headerLength {
		return nil, "", errTruncated
	}
	header, err := encoding.DecodeString(text[:headerLength])
	if err != nil || header[3]|header[4] != 0 {
		return nil, "", errDamaged
	}
	linkEnd := headerLength + encoding.EncodedLen(int(binary.BigEndian.Uint16(header)))
	codeEnd := linkEnd + int(header[2])
	if len(text) < codeEnd {
		return nil, "", errTruncated
	}
	signed, err := encoding.DecodeString(text[headerLength:linkEnd])
	if err != nil {
		return nil, "", errDamaged
	}
	link, err := decodeLink(signed)
	if err != nil {
		return nil, "", err
	}
	return link, text[linkEnd:codeEnd], nil
}
