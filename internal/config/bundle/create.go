package bundle

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// CreateRequest returns the certificate request of the router in directory. It generates KeyFile if
// there is none, and never replaces one.
func CreateRequest(directory, name string) ([]byte, error) {
	if err := topology.ValidateName(name); err != nil {
		return nil, fmt.Errorf("router name: %w", err)
	}
	path := filepath.Join(directory, KeyFile)
	key, err := pki.ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		key = pki.GenerateKey()
		var encoded []byte
		encoded, err = pki.EncodeKey(key)
		if err != nil {
			return nil, err
		}
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
		err = textfile.WritePrivate(path, encoded)
	}
	if err != nil {
		return nil, err
	}
	return pki.CreateRequest(name, key)
}

// CreateConfig writes config to ConfigFile in directory. It keeps an existing file.
func CreateConfig(directory string, config *Config) error {
	path := filepath.Join(directory, ConfigFile)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return tomlfile.Write(path, config)
}

// CheckExistingConfig refuses a ConfigFile in directory that does not suit the level, or that check
// refuses. A missing file is no error.
func CheckExistingConfig(directory string, level topology.Level, isUnlisted bool, check func(*Listen) error) error {
	path := filepath.Join(directory, ConfigFile)
	config, err := ReadConfig(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := cmp.Or(config.Listen.validate(level, isUnlisted), check(&config.Listen)); err != nil {
		return fmt.Errorf("%s already exists: %w; edit the file, or give each router its own --dir", path, err)
	}
	return nil
}

// The conventional offsets of a router's ports from the port of its links or its UDP traffic.
const (
	WebSocketPortOffset = 1
	AdminPortOffset     = 2
)

// SetListeners gives a router of the level its listeners at the conventional offsets from base.
func (c *Config) SetListeners(level topology.Level, base netip.AddrPort, adminAddress netip.Addr) {
	c.Listen = Listen{Admin: netip.AddrPortFrom(adminAddress, base.Port()+AdminPortOffset)}
	if level == topology.Portal {
		c.Listen.UDP, c.Listen.WebSocket = []netip.AddrPort{base}, netip.AddrPortFrom(base.Addr(), base.Port()+WebSocketPortOffset)
	} else {
		c.Listen.Link = base
	}
}
