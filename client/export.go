package client

import (
	"cmp"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// contactsBlockType holds ContactsRecord in an encrypted export.
const contactsBlockType = "MIST CONTACTS"

// directoryBlockType holds DirectoryRecord in an export, because the portals of the bootstrap file may have moved.
const directoryBlockType = "MIST CACHED DIRECTORY"

// portalLinksBlockType holds the portal links in an export, because the new device may be blocked too.
const portalLinksBlockType = "MIST PORTAL LINKS"

// Export returns the private key, the membership certificate, the bootstrap file, the portal links and the cached directory as one
// unencrypted text, for [ImportProfile] on another device. Whoever reads it can act as this identity.
func (p *Profile) Export() ([]byte, error) {
	key, keyErr := pki.EncodeKey(p.privateKey[:])
	certificate, certificateErr := p.readFile(membershipFileName, ErrNoMembership)
	bootstrap, bootstrapErr := p.readFile(bootstrapFileName, ErrNoBootstrap)
	links, linksErr := p.readPortalLinks()
	if err := errors.Join(keyErr, certificateErr, bootstrapErr, linksErr); err != nil {
		return nil, err
	}
	exported := slices.Concat(key, certificate, bootstrap)
	if len(links) > 0 {
		exported = append(exported, pem.EncodeToMemory(&pem.Block{Type: portalLinksBlockType, Bytes: links})...)
	}
	if directory, err := p.storage.Read(directoryFileName); err == nil { // A damaged cache must not prevent the export.
		exported = append(exported, pem.EncodeToMemory(&pem.Block{Type: directoryBlockType, Bytes: directory})...)
	}
	return exported, nil
}

// ExportEncrypted returns the text of [Profile.Export] and the contacts as an armored age file, for
// [DecryptExport].
func (p *Profile) ExportEncrypted(secret Secret) ([]byte, error) {
	if secret.IsZero() {
		return nil, errEmptySecret
	}
	exported, err := p.Export()
	if err != nil {
		return nil, err
	}
	if contacts, err := p.storage.Read(ContactsRecord); err == nil {
		exported = append(exported, pem.EncodeToMemory(&pem.Block{Type: contactsBlockType, Bytes: contacts})...)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return secret.encryptText(exported)
}

// DecryptExport turns the result of [Profile.ExportEncrypted] into the argument of [ImportProfile]. It
// returns an unencrypted export as it is.
func DecryptExport(exported []byte, secret Secret) ([]byte, error) {
	plaintext, _, err := secret.decryptText(exported)
	if err == nil {
		_, _, err = parseExport(plaintext)
	}
	if err != nil {
		return nil, err
	}
	return plaintext, nil
}

// ImportProfile creates a profile for a new device from the result of [Profile.Export]. It never
// replaces an identity. [Phone.Login] then moves the identity to this device.
func ImportProfile(directory string, exported []byte) (*Profile, error) {
	return ImportProfileWith(ProfileOptions{Directory: directory}, exported)
}

// ImportProfileWith is [ImportProfile] with options. It decrypts an encrypted export with options.Secret.
func ImportProfileWith(options ProfileOptions, exported []byte) (*Profile, error) {
	exported, _, err := options.Secret.decryptText(exported)
	if err != nil {
		return nil, err
	}
	key, files, err := parseExport(exported)
	if err != nil {
		return nil, err
	}
	return createProfile(options, key, files)
}

// parseExport returns the private key, and the contents of the profile's other files by name.
func parseExport(exported []byte) (ed25519.PrivateKey, map[string][]byte, error) {
	keyBlock, keyErr := extractBlock(exported, pki.KeyBlockType)
	certificate, certificateErr := extractBlock(exported, membership.CertificateBlockType)
	bootstrap, bootstrapErr := encodeBootstrapRecord(exported, exported)
	if err := cmp.Or(keyErr, certificateErr, bootstrapErr); err != nil {
		return nil, nil, err
	}
	key, err := pki.ParseKey(keyBlock)
	if err != nil {
		return nil, nil, err
	}
	if _, err := (&Profile{privateKey: identity.PrivateKey(key)}).parseCertificate(certificate); err != nil {
		return nil, nil, err
	}
	files := map[string][]byte{membershipFileName: certificate, bootstrapFileName: bootstrap}
	if directory, err := textfile.DecodePEM(exported, directoryBlockType); err == nil {
		files[directoryFileName] = directory // readDirectory verifies it.
	}
	for name, blockType := range map[string]string{ContactsRecord: contactsBlockType, portalLinksFileName: portalLinksBlockType} {
		if contents, err := textfile.DecodePEM(exported, blockType); err == nil {
			files[name] = contents
		} else if !textfile.IsBlockMissing(err) {
			return nil, nil, err
		}
	}
	return key, files, nil
}

// extractBlock returns the only PEM block of blockType, without the text around it.
func extractBlock(contents []byte, blockType string) ([]byte, error) {
	body, err := textfile.DecodePEM(contents, blockType)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrWrongFile, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: body}), nil
}
