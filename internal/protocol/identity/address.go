package identity

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// addressPrefix names the format and its version.
	addressPrefix = "mist1"
	// homePrefix and homeSuffix enclose the number of a regional home.
	homePrefix, homeSuffix = "r", "_"
	checksumSize           = 3
	encodedKeyLength       = (len(ID{}) + checksumSize) * 8 / 5
)

var addressEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Address is what a caller must know of a member: its identity, and the home whose lighthouses serve it.
type Address struct {
	ID   ID
	Home topology.Home
}

// String returns "mist1", a regional home as in "r12_", and then the key and a checksum in base32.
func (a Address) String() string {
	return formatAddressPrefix(a.Home) + addressEncoding.EncodeToString(append(a.ID[:], a.getChecksum()...))
}

// String returns the address that the identity has with the global home.
func (id ID) String() string { return Address{ID: id}.String() }

func formatAddressPrefix(home topology.Home) string {
	if home == topology.GlobalHome {
		return addressPrefix
	}
	return addressPrefix + homePrefix + strconv.Itoa(int(home)) + homeSuffix
}

func (a Address) getChecksum() []byte {
	covered := a.ID[:]
	if a.Home != topology.GlobalHome {
		covered = binary.BigEndian.AppendUint16(covered, uint16(a.Home))
	}
	digest := sha256.Sum256(covered)
	return digest[len(digest)-checksumSize:]
}

// extractLinkedAddress returns the address in a link as the web phone shares it, and any other text unchanged.
// A link that is followed by a second address is such other text, so that no address is dropped.
func extractLinkedAddress(text string) string {
	site, fragment, _ := strings.Cut(text, "#address=")
	if !strings.HasPrefix(site, "http") || strings.Count(fragment, addressPrefix) != 1 {
		return text
	}
	address, _, _ := strings.Cut(fragment, "&name=")
	return address
}

func normalizeAddressText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) {
			return -1
		}
		return unicode.ToLower(character)
	}, text)
}

// FindAddress is [ParseAddress] for a user's message, which may have other words, punctuation and quoted lines. It fails if text
// also has a different address or a damaged one, because either may be the intended one.
func FindAddress(text string) (Address, error) {
	address, err := ParseAddress(text)
	if err == nil {
		return address, nil
	}
	var addresses []Address
	for _, rest := range strings.Split(strings.ReplaceAll(normalizeAddressText(text), ">", ""), addressPrefix)[1:] {
		length := encodedKeyLength
		if index := strings.Index(rest, homeSuffix); index >= 0 && index+len(homeSuffix) <= len(formatAddressPrefix(math.MaxUint16))-len(addressPrefix) {
			length += index + len(homeSuffix)
		}
		found, foundErr := ParseAddress(addressPrefix + rest[:min(len(rest), length)])
		if foundErr != nil {
			return Address{}, foundErr
		}
		addresses = append(addresses, found)
	}
	switch addresses = slices.Compact(addresses); len(addresses) {
	case 0:
		return Address{}, err
	case 1:
		return addresses[0], nil
	default:
		return Address{}, errors.New("the text has several addresses, expected one")
	}
}

// ParseAddress decodes an address, or a web phone's link to one. It ignores letter case, whitespace and invisible format characters.
func ParseAddress(text string) (Address, error) {
	text = extractLinkedAddress(normalizeAddressText(text))
	encoded, hasPrefix := strings.CutPrefix(text, addressPrefix)
	if !hasPrefix {
		return Address{}, fmt.Errorf("address must start with %q", addressPrefix)
	}
	var address Address
	if homeText, rest, hasHome := strings.Cut(encoded, homeSuffix); hasHome {
		// The comparison below rejects all that ParseUint does.
		home, _ := strconv.ParseUint(strings.TrimPrefix(homeText, homePrefix), 10, 16)
		address.Home, encoded = topology.Home(home), rest
	}
	prefix := formatAddressPrefix(address.Home)
	if prefix+encoded != text {
		return Address{}, fmt.Errorf("address has a typo: one with a regional home starts like %q", formatAddressPrefix(12))
	}
	if length, expected := len([]rune(text)), len(prefix)+encodedKeyLength; length != expected {
		return Address{}, fmt.Errorf("address has %d characters, expected %d", length, expected)
	}
	decoded, err := addressEncoding.DecodeString(encoded)
	if err != nil || len(decoded) != len(ID{})+checksumSize {
		return Address{}, fmt.Errorf("address has a typo: only a-z and 2-7 may follow %q", prefix)
	}
	address.ID = ID(decoded)
	if !bytes.Equal(address.getChecksum(), decoded[len(ID{}):]) {
		return Address{}, errors.New("address has a typo: its checksum does not match")
	}
	return address, nil
}

// ParseID returns the identity in an address of any home.
func ParseID(text string) (ID, error) {
	address, err := ParseAddress(text)
	return address.ID, err
}
