package mobile

import (
	"encoding/json"
	"errors"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
)

// Contacts holds a profile's contacts, blocked addresses and screening policy, which are encrypted, exported
// and wiped with it. Its Phone applies a change at once.
type Contacts struct{ store *contacts.Store }

// OpenContacts returns the profile's Contacts.
func (p *Profile) OpenContacts() (*Contacts, error) {
	store, err := contacts.Open(p.profile)
	if err != nil {
		return nil, addCode(err)
	}
	return &Contacts{store}, nil
}

// EncodeJSON returns an object with "contacts" (each has "name" and "address"), "blocked", "contacts_only",
// "accept_withheld" and "refuse_withheld". Empty fields are omitted. It fails with ErrorProfileChanged after a wipe.
func (c *Contacts) EncodeJSON() (string, error) {
	book, err := c.store.RefreshBook()
	if errors.Is(err, client.ErrProfileChanged) {
		return "", addCode(err)
	}
	encoded, err := json.Marshal(book)
	return string(encoded), addCode(err)
}

// FindName returns the name of the contact with address, or the empty string.
func (c *Contacts) FindName(address string) string {
	parsed, _ := parseAddress(address) // No contact has the zero address.
	return c.store.GetBook().FindName(parsed)
}

// AddContact adds a contact. It never changes the address of an existing one.
func (c *Contacts) AddContact(name, address string) error {
	parsed, err := parseAddress(address)
	if err != nil {
		return err
	}
	return addCode(c.store.Edit(func(book *contacts.Book) error { return book.Add(name, parsed) }))
}

// RemoveContact removes a contact. Its address stays blocked if it was.
func (c *Contacts) RemoveContact(name string) error {
	return addCode(c.store.Edit(func(book *contacts.Book) error { return book.Remove(name) }))
}

// SetBlocked makes the phone look switched off to address, or ends that.
func (c *Contacts) SetBlocked(address string, isBlocked bool) error {
	parsed, err := parseAddress(address)
	if err != nil {
		return err
	}
	return addCode(c.store.Edit(func(book *contacts.Book) error { return book.SetBlocked(parsed, isBlocked) }))
}

// IsBlocked reports whether the key of address is blocked, with any home.
func (c *Contacts) IsBlocked(address string) bool {
	parsed, err := parseAddress(address)
	return err == nil && c.store.GetBook().IsBlocked(parsed)
}

// SetContactsOnly ignores every caller who is not a contact, or ends that.
func (c *Contacts) SetContactsOnly(isEnabled bool) error {
	return addCode(c.store.Edit(func(book *contacts.Book) error { book.ContactsOnly = isEnabled; return nil }))
}

// SetWithheldAccepted decides whether calls without a caller ID ring. Until it is called, they are ignored
// while any address is blocked.
func (c *Contacts) SetWithheldAccepted(isAccepted bool) error {
	return addCode(c.store.Edit(func(book *contacts.Book) error {
		book.AcceptWithheld, book.RefuseWithheld = isAccepted, !isAccepted
		return nil
	}))
}

// IgnoresWithheld reports whether calls without a caller ID are ignored.
func (c *Contacts) IgnoresWithheld() bool { return c.store.GetBook().IgnoresWithheld() }
