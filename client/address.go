package client

import "github.com/vanterra/mist/internal/protocol/identity"

// Address names an identity, as a phone number does. It is comparable, and its text form is "mist1"
// and 56 letters and digits. A regional home stands between the two, as in "mist1r12_".
type Address struct{ value identity.Address }

// ParseAddress decodes the text form, or the link to it that the web phone shares. It ignores letter case and whitespace, and detects typos.
func ParseAddress(text string) (Address, error) {
	value, err := identity.ParseAddress(text)
	return Address{value}, err
}

// FindAddress returns the only address in a pasted message, and discards the other text. Never pass it dialed input, where that text
// may be a misspelled request to withhold the caller ID.
func FindAddress(text string) (Address, error) {
	value, err := identity.FindAddress(text)
	return Address{value}, err
}

// IsZero reports whether a names no identity.
func (a Address) IsZero() bool { return a == Address{} }

// HasSameKey reports whether a and other belong to one private key, although their homes may differ.
func (a Address) HasSameKey(other Address) bool { return a.value.ID == other.value.ID }

// String returns the text form.
func (a Address) String() string { return a.value.String() }

// MarshalText returns the text form.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText decodes text as [ParseAddress] does.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}
