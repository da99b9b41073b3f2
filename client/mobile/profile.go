package mobile

import (
	"errors"
	"fmt"

	"github.com/vanterra/mist/client"
)

// Secret encrypts a profile or an export. Null means no encryption.
type Secret struct {
	// readValue is a function, because package fmt would print the contents of an unexported field.
	readValue func() client.Secret
}

// WrapPassphrase returns the Secret of a person's passphrase. Each use of it needs 256 MiB of memory.
func WrapPassphrase(passphrase string) (*Secret, error) {
	return wrapSecret(client.Secret{Passphrase: passphrase})
}

// WrapKey returns the Secret of a result of GenerateKey.
func WrapKey(key string) (*Secret, error) { return wrapSecret(client.Secret{Key: key}) }

// wrapSecret keeps an empty string, as from a failed read of the key store, from disabling encryption.
func wrapSecret(value client.Secret) (*Secret, error) {
	if value.IsZero() {
		return nil, addCode(errors.New("passphrase or key is empty"))
	}
	return &Secret{func() client.Secret { return value }}, nil
}

func (s *Secret) getValue() client.Secret {
	if s == nil || s.readValue == nil {
		return client.Secret{}
	}
	return s.readValue()
}

// GenerateKey returns a random key, for the application to keep in the Android Keystore or the Keychain.
func GenerateKey() (string, error) {
	key, err := client.GenerateKey()
	return key, addCode(err)
}

// NormalizeAddress returns the canonical form of a typed or pasted address, or fails for a typo.
func NormalizeAddress(text string) (string, error) {
	address, err := parseAddress(text)
	if err != nil {
		return "", err
	}
	return address.String(), nil
}

// FindAddress returns the only address in a pasted message, and discards the other text. Never pass it dialed input, where that text
// may be a misspelled request to withhold the caller ID.
func FindAddress(text string) (string, error) {
	address, err := client.FindAddress(text)
	if err != nil {
		return "", addCode(fmt.Errorf("%w: %w", errInvalidAddress, err))
	}
	return address.String(), nil
}

func parseAddress(text string) (client.Address, error) {
	address, err := client.ParseAddress(text)
	if err != nil {
		return address, addCode(fmt.Errorf("%w: %w", errInvalidAddress, err))
	}
	return address, nil
}

// ProfileOptions selects where and how a Profile is stored.
type ProfileOptions struct {
	// Directory holds a file for each record. It is used if Storage is null.
	Directory string
	Storage   Storage
	Secret    *Secret
}

// NewProfileOptions returns empty options.
func NewProfileOptions() *ProfileOptions { return new(ProfileOptions) }

func (o *ProfileOptions) getValue() (options client.ProfileOptions) {
	if o == nil {
		return options
	}
	options.Directory, options.Secret = o.Directory, o.Secret.getValue()
	if o.Storage != nil {
		options.Storage = storageAdapter{o.Storage}
	}
	return options
}

// Profile is one identity on one device.
type Profile struct{ profile *client.Profile }

func wrapProfile(profile *client.Profile, err error) (*Profile, error) {
	if err != nil {
		return nil, addCode(err)
	}
	return &Profile{profile}, nil
}

// CreateProfile generates an identity. It never replaces one.
func CreateProfile(options *ProfileOptions) (*Profile, error) {
	return wrapProfile(client.CreateProfileWith(options.getValue()))
}

// OpenProfile opens an identity, or fails with ErrorNoIdentity.
func OpenProfile(options *ProfileOptions) (*Profile, error) {
	return wrapProfile(client.OpenProfileWith(options.getValue()))
}

// ImportProfile creates a profile from another device's export, which exportSecret decrypts.
func ImportProfile(options *ProfileOptions, exported string, exportSecret *Secret) (*Profile, error) {
	plaintext, err := client.DecryptExport([]byte(exported), exportSecret.getValue())
	if err != nil {
		return nil, addCode(err)
	}
	return wrapProfile(client.ImportProfileWith(options.getValue(), plaintext))
}

// WipeProfile erases every record. It needs no Secret and no network.
func WipeProfile(options *ProfileOptions) error {
	return addCode(client.WipeProfile(options.getValue()))
}

// GetAddress returns the address at which others call this identity. That of a regional member is final only after the enrollment.
func (p *Profile) GetAddress() string { return p.profile.GetAddress().String() }

// RequestMembership returns a request for the network's authority. It holds no secret.
func (p *Profile) RequestMembership(displayName string) (string, error) {
	request, err := p.profile.RequestMembership(displayName)
	return string(request), addCode(err)
}

// RequestMembershipInHome is RequestMembership with the home of region. The choice is permanent.
func (p *Profile) RequestMembershipInHome(displayName, region string) (string, error) {
	request, err := p.profile.RequestMembershipInHome(displayName, region)
	return string(request), addCode(err)
}

// InstallBootstrap stores the network's bootstrap file, which must come from a trusted source.
func (p *Profile) InstallBootstrap(contents string) error {
	return addCode(p.profile.InstallBootstrap([]byte(contents)))
}

// InstallMembership verifies and stores the authority's reply to RequestMembership.
func (p *Profile) InstallMembership(contents string) error {
	return addCode(p.profile.InstallMembership([]byte(contents)))
}

// Membership is the contents of a membership certificate.
type Membership struct {
	DisplayName      string
	ExpiryUnixMillis int64
}

// ReadMembership returns the installed membership, or fails with ErrorNoMembership.
func (p *Profile) ReadMembership() (*Membership, error) {
	membership, err := p.profile.ReadMembership()
	if err != nil {
		return nil, addCode(err)
	}
	return &Membership{membership.DisplayName, membership.Expiry.UnixMilli()}, nil
}

// IsEncrypted reports whether the profile is stored under a Secret.
func (p *Profile) IsEncrypted() bool { return p.profile.IsEncrypted() }

// Encrypt encrypts the profile, or replaces its Secret. No phone may be running.
// After ErrorEncryptionIncomplete, keep both secrets until the profile has opened with the new one.
func (p *Profile) Encrypt(secret *Secret) error { return addCode(p.profile.Encrypt(secret.getValue())) }

// ExportEncrypted returns the identity and the contacts as text, for ImportProfile.
func (p *Profile) ExportEncrypted(secret *Secret) (string, error) {
	exported, err := p.profile.ExportEncrypted(secret.getValue())
	return string(exported), addCode(err)
}
