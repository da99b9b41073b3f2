// Package bundle loads everything that one router holds: its configuration, its private key, and the
// bundle in which the authority sends its certificate, its view and its group's secrets.
//
// An operator never overwrites the installed bundle, but copies a new one to [UpdateFile]. Loading
// verifies it against the installed one and only then moves it into place. A bad or older bundle
// therefore changes nothing, even across a restart. A bundle that arrives over a link, in an update, passes
// the same checks.
package bundle

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Bundle is a router's verified configuration. Its exported fields never change. Its methods are not
// safe for concurrent use.
type Bundle struct {
	Config      Config
	View        *topology.View
	Credentials *pki.Credentials
	// Stage is the router's progress toward View, and KeyGeneration the one that seals in that stage.
	Stage         topology.Stage
	KeyGeneration uint8
	// StaticKey is a portal's private X25519 key.
	StaticKey crypt.Key
	// Directory is the signed directory that a portal or relay serves, and DirectoryVersion its version.
	Directory        []byte
	DirectoryVersion uint64
	// RefusedUpdate tells why Load left UpdateFile uninstalled. It is nil if there was none.
	RefusedUpdate error

	loader   *loader
	contents *Contents
	record   *record
	// hasUnsavedRatchet belongs to EraseRetiredKeys.
	hasUnsavedRatchet bool
}

// Load reads the router whose configuration file is at configPath, and installs a pending update.
func Load(configPath string, now time.Time) (*Bundle, error) {
	loader, err := newLoader(configPath)
	if err != nil {
		return nil, err
	}
	installed, installedErr := loader.readBundle(InstalledFile)
	updated, err := loader.readUpdate(installed, installedErr, now)
	if err == nil {
		err = loader.installUpdate(updated)
	}
	switch {
	case err == nil:
		return updated, nil
	case installed == nil:
		return nil, err
	case errors.Is(err, errNoUpdate):
		err = nil
	}
	installed.RefusedUpdate = errors.Join(err, installed.record.saveTo(loader.getPath(AcceptedFile)))
	return installed, nil
}

// Check returns the bundle that Load would run, or why it would refuse one or the router could not
// serve. It changes no file.
func Check(configPath string, now time.Time) (*Bundle, error) {
	loader, err := newLoader(configPath)
	if err != nil {
		return nil, err
	}
	installed, installedErr := loader.readBundle(InstalledFile)
	result, err := loader.readUpdate(installed, installedErr, now)
	if errors.Is(err, errNoUpdate) && installed != nil {
		result = installed
	} else if err != nil {
		return nil, err
	}
	if err := cmp.Or(result.CheckReachability(&result.Config), result.checkResources()); err != nil {
		return nil, fmt.Errorf("%s: %w", configPath, err)
	}
	return result, result.Credentials.CheckValidity(now)
}

// Reload is Load for a running router. On an error the router keeps b, and otherwise stops using it.
func (b *Bundle) Reload(now time.Time) (*Bundle, error) {
	loader, err := newLoader(b.loader.configPath)
	if err != nil {
		return nil, err
	}
	next, err := loader.readUpdate(b, nil, now)
	if err == nil {
		err = loader.installUpdate(next)
	} else if errors.Is(err, errNoUpdate) {
		next, err = loader.readSuccessor(InstalledFile, b, now)
		if err == nil {
			err = next.record.saveTo(loader.getPath(AcceptedFile))
		}
	}
	if err != nil {
		return nil, err
	}
	return next, nil
}

func (b *Bundle) hasSameCredentials(other *Bundle) bool {
	return bytes.Equal(b.contents.View, other.contents.View) && bytes.Equal(b.contents.Certificate, other.contents.Certificate)
}

var errNoUpdate = errors.New("no such file; copy the bundle that `mist authority publish` wrote for this router there; if that is lost, `mist authority sign` writes another")

// loader reads the bundles of one router.
type loader struct {
	configPath string
	config     Config
	key        ed25519.PrivateKey
	// accepted is nil until the key has had a bundle.
	accepted *record
}

func newLoader(configPath string) (*loader, error) {
	config, err := ReadConfig(configPath)
	if err != nil {
		return nil, err
	}
	key, err := pki.ReadKey(filepath.Join(config.BundleDirectory, KeyFile))
	if err != nil {
		return nil, err
	}
	accepted, err := readRecord(filepath.Join(config.BundleDirectory, AcceptedFile))
	if err != nil {
		return nil, err
	}
	if accepted != nil && !ed25519.PublicKey(accepted.view.Self.PublicKey[:]).Equal(key.Public()) {
		accepted = nil
	}
	return &loader{configPath, config, key, accepted}, nil
}

func (l *loader) getPath(name string) string { return filepath.Join(l.config.BundleDirectory, name) }

func (l *loader) annotateError(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", l.getPath(name), err)
}

// readUpdate returns UpdateFile if it may replace installed. A router trusts the first bundle that was
// issued for its key. An update also replaces an InstalledFile that failed with installedErr, provided
// that AcceptedFile tells what the router had.
func (l *loader) readUpdate(installed *Bundle, installedErr error, now time.Time) (*Bundle, error) {
	update, err := l.readSuccessor(UpdateFile, installed, now)
	isMissing := errors.Is(err, fs.ErrNotExist)
	if installedErr != nil && !errors.Is(installedErr, fs.ErrNotExist) && (isMissing || l.accepted == nil) {
		return nil, installedErr
	}
	if isMissing {
		return nil, l.annotateError(UpdateFile, errNoUpdate)
	}
	if err == nil && installed != nil {
		update.continueRollout(installed)
	}
	return update, err
}

// readSuccessor returns the named bundle if it may replace working, which may be nil.
func (l *loader) readSuccessor(name string, working *Bundle, now time.Time) (*Bundle, error) {
	next, err := l.readBundle(name)
	if err != nil || working == nil {
		return next, err
	}
	if err := next.takeOverFrom(working, now); err != nil {
		return nil, l.annotateError(name, err)
	}
	return next, nil
}

// takeOverFrom checks that b may replace working. It then erases the epochs that working has erased, because
// a bundle may have been signed long before it is installed. It keeps all others: the authority erases by its wall clock, which
// may be far ahead of the epochs under which the group seals.
func (b *Bundle) takeOverFrom(working *Bundle, now time.Time) error {
	err := b.record.checkSuccession(working.record)
	if err == nil && !b.hasSameCredentials(working) {
		err = b.Credentials.CheckValidity(now)
	}
	if err != nil {
		return err
	}
	held := working.contents.ListSecrets()
	defer clear(held)
	for index := range b.contents.Secrets {
		secret := &b.contents.Secrets[index]
		for heldIndex := range held {
			if held[heldIndex].Generation == secret.Generation && held[heldIndex].ExchangeSeed == secret.ExchangeSeed {
				*secret = held[heldIndex]
			}
		}
		secret.Ratchet(working.contents.Secrets[0].Epoch)
	}
	b.hasUnsavedRatchet = working.hasUnsavedRatchet
	return nil
}

// saveAsInstalled writes AcceptedFile after InstalledFile, so that a crash never leaves it ahead.
func (b *Bundle) saveAsInstalled() error {
	if err := b.saveContents(); err != nil {
		return err
	}
	return b.record.saveTo(b.loader.getPath(AcceptedFile))
}

func (l *loader) installUpdate(update *Bundle) error {
	if err := update.saveAsInstalled(); err != nil {
		return err
	}
	return os.Remove(l.getPath(UpdateFile))
}

func (l *loader) readBundle(name string) (*Bundle, error) {
	encoded, err := textfile.Read(l.getPath(name))
	if err != nil {
		return nil, err
	}
	defer clear(encoded)
	bundle, err := l.decodeBundle(encoded)
	if err == nil {
		err = bundle.record.checkSuccession(l.accepted)
	}
	if err != nil {
		return nil, l.annotateError(name, err)
	}
	if err := l.config.Listen.validate(bundle.View.Self.Level, bundle.View.Unlisted != nil); err != nil {
		return nil, fmt.Errorf("%s: %w", l.configPath, err)
	}
	return bundle, nil
}

func (l *loader) decodeBundle(encoded []byte) (*Bundle, error) {
	contents, err := DecodeContents(encoded)
	if err != nil {
		return nil, err
	}
	return l.newBundle(contents)
}

func (l *loader) newBundle(contents *Contents) (*Bundle, error) {
	record, err := newRecord(contents)
	if err != nil {
		return nil, err
	}
	view := record.view
	credentials, err := pki.NewCredentials(l.key, contents.Certificate, view)
	if err != nil {
		return nil, err
	}
	bundle := &Bundle{Config: l.config, View: view, Credentials: credentials, loader: l, record: record}
	bundle.setContents(contents)
	if view.Self.Level != topology.Portal {
		if _, err := contents.FindSecret(view.KeyGeneration); err != nil {
			return nil, err
		}
		return bundle, nil
	}
	bundle.StaticKey = pki.DeriveStaticKey(l.key)
	return bundle, nil
}
