// Package contacts keeps a user's contacts and blocked callers in a profile.
package contacts

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/safetext"
)

const (
	maxEntryCount = 10_000
	maxNameLength = 96
	// minAddressLength separates a mistyped address from the name of an unknown contact.
	minAddressLength = 40
)

// Contact is a name that the user chose for an address.
type Contact struct {
	Name    string         `json:"name"`
	Address client.Address `json:"address"`
}

// Book is the contents of a contacts file.
type Book struct {
	Version  int              `json:"version"`
	Contacts []Contact        `json:"contacts,omitempty"`
	Blocked  []client.Address `json:"blocked,omitempty"`
	// RefuseWithheld and AcceptWithheld hold the user's explicit policy for calls without a caller ID.
	// [Book.IgnoresWithheld] has the default.
	RefuseWithheld bool `json:"refuse_withheld,omitempty"`
	AcceptWithheld bool `json:"accept_withheld,omitempty"`
	// ContactsOnly ignores every caller who is not in Contacts.
	ContactsOnly bool `json:"contacts_only,omitempty"`
}

func (b *Book) findIndex(name string) int {
	name = normalizeName(name)
	if index := slices.IndexFunc(b.Contacts, func(contact Contact) bool { return strings.EqualFold(contact.Name, name) }); index >= 0 {
		return index
	}
	// A file that was edited by hand may hold unnormalized names.
	return slices.IndexFunc(b.Contacts, func(contact Contact) bool { return strings.EqualFold(normalizeName(contact.Name), name) })
}

// normalizeName removes direction marks, which keyboards and messengers insert invisibly around right-to-left text.
func normalizeName(name string) string {
	parts := strings.FieldsFunc(name, func(character rune) bool { return unicode.Is(unicode.Bidi_Control, character) })
	return norm.NFC.String(strings.Join(strings.Fields(strings.Join(parts, "")), " "))
}

// Resolve returns the address that text names: a contact's name in any letter case, or an address.
func (b *Book) Resolve(text string) (client.Address, error) {
	address, err := client.ParseAddress(text)
	if err == nil {
		return address, nil
	}
	if index := b.findIndex(text); index >= 0 {
		return b.Contacts[index].Address, nil
	}
	if len(text) < minAddressLength && !strings.HasPrefix(strings.ToLower(text), "mist1") {
		err = fmt.Errorf("%s is neither a contact nor an address", safetext.Quote(text))
	}
	return client.Address{}, err
}

// FindName returns the name of the contact that has address, or the empty string. The same key with another home is no contact,
// because a call back would take another route than the user has chosen.
func (b *Book) FindName(address client.Address) string {
	if index := slices.IndexFunc(b.Contacts, func(contact Contact) bool { return contact.Address == address }); index >= 0 {
		return b.Contacts[index].Name
	}
	return ""
}

// Add adds a contact. It never changes the address of an existing one.
func (b *Book) Add(name string, address client.Address) error {
	name = normalizeName(name)
	index := b.findIndex(name)
	switch {
	case name == "" || utf8.RuneCountInString(name) > maxNameLength:
		return fmt.Errorf("contact name has %d characters, expected 1 to %d", utf8.RuneCountInString(name), maxNameLength)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, safetext.IsUnsafe):
		return errors.New("contact name has a control character or is not valid UTF-8")
	case index >= 0 && b.Contacts[index].Address == address:
		return nil
	case index >= 0:
		return fmt.Errorf("contact %s has another address; remove it first", safetext.Quote(name))
	case len(b.Contacts) >= maxEntryCount:
		return fmt.Errorf("the limit of %d contacts is reached", maxEntryCount)
	}
	b.Contacts = append(b.Contacts, Contact{name, address})
	return nil
}

// Remove removes a contact. Its address stays blocked if it was.
func (b *Book) Remove(name string) error {
	index := b.findIndex(name)
	if index < 0 {
		return fmt.Errorf("no contact is named %s", safetext.Quote(name))
	}
	b.Contacts = slices.Delete(b.Contacts, index, index+1)
	return nil
}

// IsBlocked ignores the home of address, so that a membership in another home evades no block.
func (b *Book) IsBlocked(address client.Address) bool {
	return slices.ContainsFunc(b.Blocked, address.HasSameKey)
}

// SetBlocked blocks or unblocks calls from the key of address, with any home.
func (b *Book) SetBlocked(address client.Address, isBlocked bool) error {
	b.Blocked = slices.DeleteFunc(b.Blocked, address.HasSameKey)
	if !isBlocked {
		return nil
	}
	if len(b.Blocked) >= maxEntryCount {
		return fmt.Errorf("the limit of %d blocked addresses is reached", maxEntryCount)
	}
	b.Blocked = append(b.Blocked, address)
	return nil
}

// IgnoresWithheld reports whether calls without a caller ID are ignored. By default they are once any
// address is blocked, because its owner could place one.
func (b *Book) IgnoresWithheld() bool {
	return b.RefuseWithheld || b.ContactsOnly || len(b.Blocked) > 0 && !b.AcceptWithheld
}

// DescribePolicy returns a sentence on what happens to callers who are not blocked by address, or the
// empty string if every call rings.
func (b *Book) DescribePolicy() string {
	switch {
	case b.ContactsOnly:
		return `Only contacts ring. Other calls, also those without caller ID, are ignored; "callers anyone" ends that.`
	case b.RefuseWithheld:
		return `Calls without caller ID are ignored; "withheld accept" lets them ring.`
	case b.IgnoresWithheld():
		return `Calls without caller ID are ignored, because a blocked caller could place one; "withheld accept" lets them ring.`
	case len(b.Blocked) > 0:
		return `Calls without caller ID ring, also those of a blocked caller; "withheld refuse" ignores them.`
	default:
		return ""
	}
}

// ScreenCall ignores a caller and never rejects one, because any reply shows that the phone is on.
func (b *Book) ScreenCall(caller client.Peer) client.Verdict {
	isPrivate := caller.Hotline.IsZero() // An operator takes the calls of strangers and withheld callers.
	isIgnored := isPrivate && b.IgnoresWithheld()
	if !caller.IsWithheld {
		isIgnored = b.IsBlocked(caller.Address) || isPrivate && b.ContactsOnly && b.FindName(caller.Address) == ""
	}
	if isIgnored {
		return client.VerdictIgnore
	}
	return client.VerdictRing
}
