package bridge

import (
	"encoding/json"

	"rsc.io/qr"

	"github.com/vanterra/mist/client/mobile"
)

var bridgeMethods = map[string]func(*Bridge, *parameters) (any, error){
	"loadRecords":      func(b *Bridge, p *parameters) (any, error) { b.storage.loadRecords(p.Records); return nil, nil },
	"completeWrite":    func(b *Bridge, p *parameters) (any, error) { b.storage.completeWrite(p.Text); return nil, nil },
	"normalizeAddress": func(_ *Bridge, p *parameters) (any, error) { return mobile.NormalizeAddress(p.Text) },
	"findAddress":      func(_ *Bridge, p *parameters) (any, error) { return mobile.FindAddress(p.Text) },
	"hasPortalLink":    func(_ *Bridge, p *parameters) (any, error) { return mobile.HasPortalLink(p.Text), nil },
	"encodeQRCode":     func(_ *Bridge, p *parameters) (any, error) { return encodeQRCode(p.Text) },
	"createProfile":    func(b *Bridge, _ *parameters) (any, error) { return b.setProfile(mobile.CreateProfile(b.getOptions())) },
	"openProfile":      func(b *Bridge, _ *parameters) (any, error) { return b.setProfile(mobile.OpenProfile(b.getOptions())) },
	"importProfile":    (*Bridge).importProfile,
	"wipeProfile": func(b *Bridge, _ *parameters) (any, error) {
		b.profile.Store(nil)
		return nil, mobile.WipeProfile(b.getOptions())
	},
}

var profileMethods = map[string]func(*mobile.Profile, *parameters) (any, error){
	"installBootstrap":  func(m *mobile.Profile, p *parameters) (any, error) { return nil, m.InstallBootstrap(p.Text) },
	"verifyBootstrap":   func(m *mobile.Profile, p *parameters) (any, error) { return nil, m.VerifyBootstrap(p.Text) },
	"addPortalLink":     func(m *mobile.Profile, p *parameters) (any, error) { return nil, m.AddPortalLink(p.Text) },
	"removePortalLinks": func(m *mobile.Profile, _ *parameters) (any, error) { return nil, m.RemovePortalLinks() },
	"countPortalLinks":  func(m *mobile.Profile, _ *parameters) (any, error) { return m.CountPortalLinks() },
	"installMembership": installMembership,
	"requestMembership": requestMembership,
	"enroll":            enroll,
	"readHomeOffer":     readHomeOffer,
	"readMembership":    readMembership,
	"exportEncrypted":   exportEncrypted,
}

// contactMethods all result in the contacts after the change.
var contactMethods = map[string]func(*mobile.Contacts, *parameters) error{
	"readContacts":        func(*mobile.Contacts, *parameters) error { return nil },
	"addContact":          func(c *mobile.Contacts, p *parameters) error { return c.AddContact(p.Name, p.Address) },
	"removeContact":       func(c *mobile.Contacts, p *parameters) error { return c.RemoveContact(p.Name) },
	"setBlocked":          func(c *mobile.Contacts, p *parameters) error { return c.SetBlocked(p.Address, p.IsEnabled) },
	"setContactsOnly":     func(c *mobile.Contacts, p *parameters) error { return c.SetContactsOnly(p.IsEnabled) },
	"setWithheldAccepted": func(c *mobile.Contacts, p *parameters) error { return c.SetWithheldAccepted(p.IsEnabled) },
}

// getOptions has no Secret, because the host encrypts the records.
func (b *Bridge) getOptions() *mobile.ProfileOptions {
	return &mobile.ProfileOptions{Storage: b.storage}
}

func (b *Bridge) setProfile(profile *mobile.Profile, err error) (address string, _ error) {
	if err != nil {
		return "", err
	}
	b.profile.Store(profile)
	return profile.GetAddress(), nil
}

func (b *Bridge) importProfile(p *parameters) (_ any, err error) {
	var secret *mobile.Secret
	if p.Passphrase != "" {
		if secret, err = mobile.WrapPassphrase(p.Passphrase); err != nil {
			return nil, err
		}
	}
	return b.setProfile(mobile.ImportProfile(b.getOptions(), p.Text, secret))
}

// installMembership results in the address, which has the membership's home.
func installMembership(profile *mobile.Profile, p *parameters) (any, error) {
	err := profile.InstallMembership(p.Text)
	return profile.GetAddress(), err
}

// requestMembership asks for the home of the region p.Text, unless that is empty.
func requestMembership(profile *mobile.Profile, p *parameters) (any, error) {
	if p.Text != "" {
		return profile.RequestMembershipInHome(p.Name, p.Text)
	}
	return profile.RequestMembership(p.Name)
}

// enroll accepts the offered home if p.IsEnabled is set, and results in the address.
func enroll(profile *mobile.Profile, p *parameters) (any, error) {
	options := &mobile.PhoneOptions{Region: p.Name, UnlistedOnly: p.UnlistedOnly}
	err := profile.EnrollWithOptions(p.Text, p.IsEnabled, options, p.TimeoutMillis)
	return profile.GetAddress(), err
}

func readHomeOffer(profile *mobile.Profile, p *parameters) (any, error) {
	offer, err := profile.ReadHomeOffer(p.Text)
	if err != nil || offer.Region == "" {
		return nil, err
	}
	return object{"region": offer.Region, "benefit": offer.Benefit, "price": offer.Price}, nil
}

func readMembership(profile *mobile.Profile, _ *parameters) (any, error) {
	membership, err := profile.ReadMembership()
	if err != nil {
		return nil, err
	}
	return object{"displayName": membership.DisplayName, "expiry": membership.ExpiryUnixMillis}, nil
}

func exportEncrypted(profile *mobile.Profile, p *parameters) (any, error) {
	secret, err := mobile.WrapPassphrase(p.Passphrase)
	if err != nil {
		return nil, err
	}
	return profile.ExportEncrypted(secret)
}

func callContactMethod(profile *mobile.Profile, method func(*mobile.Contacts, *parameters) error, p *parameters) (any, error) {
	contacts, err := profile.OpenContacts()
	if err != nil {
		return nil, err
	}
	if err := method(contacts, p); err != nil {
		return nil, err
	}
	book, err := contacts.EncodeJSON()
	return object{"book": json.RawMessage(book), "ignoresWithheld": contacts.IgnoresWithheld()}, err
}

// encodeQRCode returns the modules by row and column. A dark one is true.
func encodeQRCode(text string) ([][]bool, error) {
	code, err := qr.Encode(text, qr.M)
	if err != nil {
		return nil, err
	}
	rows := make([][]bool, code.Size)
	for y := range rows {
		for x := range code.Size {
			rows[y] = append(rows[y], code.Black(x, y))
		}
	}
	return rows, nil
}
