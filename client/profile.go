package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Profile is one identity on one device: its private key, its membership certificate, the network's
// bootstrap file and the phone's state. Move an identity to another device with [Profile.Export], not by
// copying the storage: the network could not tell the copies apart.
type Profile struct {
	storage    *recordStore
	privateKey identity.PrivateKey
	// home is that of the latest certificate that was read, or nil.
	home atomic.Pointer[topology.Home]
}

// ProfileOptions selects where and how a Profile is stored.
type ProfileOptions struct {
	// Directory holds a file for each record. It is used if Storage is nil.
	Directory string
	// Storage is the application's own.
	Storage Storage
	// Secret encrypts every record.
	Secret Secret
}

func (o ProfileOptions) getStorage() (Storage, error) {
	switch {
	case o.Storage != nil:
		return o.Storage, nil
	case o.Directory == "":
		return nil, errors.New("the profile's directory name is empty")
	default:
		return directoryStorage(o.Directory), nil
	}
}

// CreateProfile generates an identity in directory, which it creates if necessary. It never replaces an
// identity.
func CreateProfile(directory string) (*Profile, error) {
	return CreateProfileWith(ProfileOptions{Directory: directory})
}

// CreateProfileWith is [CreateProfile] with options.
func CreateProfileWith(options ProfileOptions) (*Profile, error) {
	return createProfile(options, pki.GenerateKey(), map[string][]byte{})
}

func createProfile(options ProfileOptions, key ed25519.PrivateKey, files map[string][]byte) (*Profile, error) {
	storage, err := options.getStorage()
	if err == nil && options.Storage == nil {
		err = os.MkdirAll(options.Directory, 0o700)
	}
	if err != nil {
		return nil, err
	}
	lock, err := storage.Lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if _, err := storage.Read(keyFileName); err == nil {
		return nil, addLocation(storage, "", ErrIdentityExists)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := prepareStorage(storage); err != nil {
		return nil, err
	}
	records := &recordStore{backend: storage}
	if err := records.commitKey(key, options.Secret, files); err != nil {
		return nil, err
	}
	if options.Storage == nil {
		_ = storage.Remove(incompleteFileName) // The identity exists now, and beside a key file the marker has no effect.
	}
	return &Profile{storage: records, privateKey: identity.PrivateKey(key)}, nil
}

// prepareStorage erases what an interrupted wipe or import has left in a storage without a key file, so that a new
// identity adopts none of it. Any other directory keeps its files, except for the state of another identity's phone.
func prepareStorage(storage Storage) (err error) {
	directory, ok := storage.(directoryStorage)
	if !ok {
		return removeRecords(storage)
	}
	state, readErr := directory.Read(stateFileName)
	if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) {
		return readErr
	}
	if _, stateErr := parseState(textfile.Normalize(state)); directory.hasFile(incompleteFileName) {
		err = directory.eraseDataRecords()
	} else if stateErr == nil {
		err = directory.eraseRecord(stateFileName)
	}
	if err := errors.Join(err, directory.eraseTemporaryFiles()); err != nil {
		return err
	}
	return directory.Write(incompleteFileName, nil)
}

// OpenProfile opens the identity in directory. Several processes may open one profile, but only one can
// [Start] a phone on it.
func OpenProfile(directory string) (*Profile, error) {
	return OpenProfileWith(ProfileOptions{Directory: directory})
}

// OpenProfileWith is [OpenProfile] with options. Unless options.Secret is the profile's, it fails with
// ErrSecretRequired, ErrWrongSecret or ErrNotEncrypted.
func OpenProfileWith(options ProfileOptions) (*Profile, error) {
	storage, err := options.getStorage()
	if err != nil {
		return nil, err
	}
	records, key, err := openRecords(storage, options.Secret)
	if err != nil {
		return nil, err
	}
	return &Profile{storage: records, privateKey: identity.PrivateKey(key)}, nil
}

// GetAddress returns the address at which others call this identity. It has the home of the membership, so that of a
// regional member is final only after the enrollment.
func (p *Profile) GetAddress() Address {
	address := identity.Address{ID: p.privateKey.GetID()}
	if p.home.Load() == nil {
		_, _ = p.readCertificate() // A profile without a membership has the global home.
	}
	if home := p.home.Load(); home != nil {
		address.Home = *home
	}
	return Address{address}
}

func (p *Profile) getPrivateKey() identity.PrivateKey { return p.privateKey }

// GetDirectory returns the profile's directory, or the empty string if it is in an application's Storage.
// An application may keep its own files there, which are neither encrypted nor wiped.
func (p *Profile) GetDirectory() string {
	directory, _ := p.storage.backend.(directoryStorage)
	return string(directory)
}

// GetStorage returns the decrypted view of the profile's storage, for [ApplicationRecord].
func (p *Profile) GetStorage() Storage { return p.storage }

// IsEncrypted reports whether the profile is stored under a Secret.
func (p *Profile) IsEncrypted() bool { return p.storage.isEncrypted() }

// Encrypt encrypts every record under secret, which replaces any previous one and its record key. It fails with
// ErrProfileInUse while a phone runs. After a crash the profile opens whole, either as before or with
// secret, and opening it then completes the encryption. Every error but ErrEncryptionIncomplete leaves the previous secret in effect.
func (p *Profile) Encrypt(secret Secret) error {
	if secret.IsZero() {
		return errEmptySecret
	}
	lock, err := p.storage.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	return p.storage.commitKey(p.privateKey[:], secret, map[string][]byte{})
}

// RequestMembership returns a request file for the network's authority, which answers with a membership
// certificate. The request holds the address and displayName, and no secret. It asks for the home of the installed membership, or
// else for the global home.
func (p *Profile) RequestMembership(displayName string) ([]byte, error) {
	homeName, _, err := p.readHomeName()
	if err != nil {
		return nil, err
	}
	return membership.EncodeRequest(&p.privateKey, displayName, homeName)
}

// RequestMembershipInHome is [Profile.RequestMembership] with the home of region. The choice is permanent.
func (p *Profile) RequestMembershipInHome(displayName, region string) ([]byte, error) {
	homeName, hasMembership, err := p.readHomeName()
	if err != nil {
		return nil, err
	}
	if hasMembership && homeName != region {
		return nil, ErrOtherHome
	}
	return membership.EncodeRequest(&p.privateKey, displayName, region)
}

// readHomeName returns the region of the installed membership's home, which is empty for the global home.
func (p *Profile) readHomeName() (region string, hasMembership bool, _ error) {
	certificate, certificateErr := p.readCertificate() // A new request also replaces a certificate that is unreadable.
	if hasMembership = certificateErr == nil; !hasMembership || !certificate.GetHome().IsRegional() {
		return "", hasMembership, nil
	}
	region, err := p.readRegionName(certificate.GetHome())
	return region, true, err
}

// InstallBootstrap stores the contents of a network's bootstrap file. The file decides whom the phone
// trusts, so it must come from a trusted source. The phone keeps the portals that it knows, unless the file revokes them, and adds those of the file.
// One that runs on
// a profile directory notices them within a second. Another network or authority takes effect at the next [Start]
// or [Enroll], which deletes the former network's portal links, directory and saved route.
func (p *Profile) InstallBootstrap(contents []byte) error {
	return p.changeNetworkRecords(func() error {
		record, _ := p.readBootstrap() // The installation is the only repair of a record that cannot be read.
		record, err := encodeBootstrapRecord(contents, record)
		if err != nil {
			return err
		}
		return p.storage.Write(bootstrapFileName, record)
	})
}

// VerifyBootstrap returns ErrWrongFile unless contents is a bootstrap file that the profile's network has signed. Such a file is safe to
// install, whatever its source.
func (p *Profile) VerifyBootstrap(contents []byte) error {
	directory, err := p.readDirectory()
	if err != nil {
		return err
	}
	signed, err := textfile.DecodePEM(contents, topology.BootstrapBlockType)
	if err == nil {
		_, err = topology.VerifyBootstrap(signed, directory.Authorities)
	}
	if err != nil {
		return fmt.Errorf("%w: it is no bootstrap file of this profile's network: %w", ErrWrongFile, err)
	}
	return nil
}

// InstallMembership verifies and stores the contents of a certificate file. It needs the bootstrap file,
// and a running phone uses it for its next call, and registers with it, at the latest, when the previous one has expired.
func (p *Profile) InstallMembership(contents []byte) error {
	block, err := extractBlock(contents, membership.CertificateBlockType)
	if err != nil {
		return err
	}
	certificate, err := p.parseCertificate(block)
	if err != nil {
		return err
	}
	directory, err := p.readDirectory()
	if err != nil {
		return err
	}
	if !certificate.Verify(directory.ListMemberSigners()) {
		return errors.New("membership certificate is corrupt, or not signed by this network's authority; " +
			"if the authority's key has changed, install the current bootstrap file first")
	}
	if installed, err := p.readCertificate(); err == nil && installed.GetHome() != certificate.GetHome() {
		return fmt.Errorf("membership certificate is for %s, but this identity is %s, and its home never changes", certificate.GetAddress(), installed.GetAddress())
	}
	return p.storage.Write(membershipFileName, block)
}

// Membership is the contents of a membership certificate.
type Membership struct {
	DisplayName string
	Expiry      time.Time
}

// ReadMembership returns the installed membership, or ErrNoMembership.
func (p *Profile) ReadMembership() (Membership, error) {
	certificate, err := p.readCertificate()
	if err != nil {
		return Membership{}, err
	}
	return Membership{certificate.GetDisplayName(), certificate.GetExpiry()}, nil
}

func (p *Profile) readCertificate() (identity.Certificate, error) {
	contents, err := p.readFile(membershipFileName, ErrNoMembership)
	if err != nil {
		return identity.Certificate{}, err
	}
	certificate, err := p.parseCertificate(contents)
	if err != nil {
		return certificate, addLocation(p.storage, membershipFileName, err)
	}
	home := certificate.GetHome()
	p.home.Store(&home)
	return certificate, nil
}

func (p *Profile) parseCertificate(contents []byte) (identity.Certificate, error) {
	certificate, err := membership.ParseCertificate(contents)
	if err == nil && certificate.GetID() != p.privateKey.GetID() {
		err = fmt.Errorf("membership certificate is for %s, but this identity is %s", certificate.GetID(), p.privateKey.GetID())
	}
	return certificate, err
}

// readFile returns a text record, or errMissing if it does not exist.
func (p *Profile) readFile(name string, errMissing error) ([]byte, error) {
	contents, err := p.storage.Read(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, addLocation(p.storage, "", errMissing)
	}
	return textfile.Normalize(contents), err
}
