package acme

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/vanterra/mist/internal/config/textfile"
)

const accountKeyName = "acme_account+key"

var errDamagedKey = errors.New("the file " + accountKeyName + " has no private key")

// cache has the names and formats of autocert.DirCache, whose files earlier releases have left. A certificate's file has its
// host's name, and holds the key and then the chain in PEM.
type cache struct {
	directory string
	// unwritten holds the contents of the files that flushFiles has yet to write.
	unwritten map[string][]byte
}

// readFile returns an error that matches fs.ErrNotExist for a missing file.
func (c *cache) readFile(name string) ([]byte, error) {
	if contents, found := c.unwritten[name]; found {
		return contents, nil
	}
	return os.ReadFile(filepath.Join(c.directory, name))
}

// flushFiles keeps the files that it cannot write for its next call.
func (c *cache) flushFiles() error {
	var failure error
	for _, name := range slices.Sorted(maps.Keys(c.unwritten)) {
		path, err := filepath.Join(c.directory, name), os.MkdirAll(c.directory, 0o700)
		if err == nil {
			err = textfile.WritePrivate(path, c.unwritten[name])
		}
		if err == nil {
			delete(c.unwritten, name)
			continue
		}
		// The innermost error lacks the name of the temporary file, which differs in each try.
		for errors.Unwrap(err) != nil {
			err = errors.Unwrap(err)
		}
		failure = fmt.Errorf("%s is not stored, so a restart would order another certificate: %w", path, err)
	}
	return failure
}

// readAccountKey returns nil and no error if there is no account yet.
func (c *cache) readAccountKey() (crypto.Signer, error) {
	contents, err := c.readFile(accountKeyName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(contents)
	if block == nil {
		return nil, errDamagedKey
	}
	if key, err := x509.ParseECPrivateKey(block.Bytes); err == nil {
		return key, nil
	}
	if key, err := x509.ParsePKCS1PrivateKey(block.Bytes); err == nil {
		return key, nil
	}
	key, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
	if signer, ok := key.(crypto.Signer); ok {
		return signer, nil
	}
	return nil, errDamagedKey
}

func (c *cache) addAccountKey() (crypto.Signer, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	contents, err := encodeKey(key)
	if err != nil {
		return nil, err
	}
	c.unwritten[accountKeyName] = contents
	return key, nil
}

// readCertificate returns nil and no error if hostName has no certificate yet. The result may have expired.
func (c *cache) readCertificate(hostName string) (*tls.Certificate, error) {
	contents, err := c.readFile(hostName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return parseCertificate(hostName, contents)
}

// addCertificate refuses a chain that is not for key and hostName.
func (c *cache) addCertificate(hostName string, key *ecdsa.PrivateKey, chain [][]byte) (*tls.Certificate, error) {
	contents, err := encodeKey(key)
	if err != nil {
		return nil, err
	}
	for _, encoded := range chain {
		contents = append(contents, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
	}
	certificate, err := parseCertificate(hostName, contents)
	if err == nil {
		c.unwritten[hostName] = contents
	}
	return certificate, err
}

func parseCertificate(hostName string, contents []byte) (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(contents, contents)
	if err != nil {
		return nil, err
	}
	if err := certificate.Leaf.VerifyHostname(hostName); err != nil {
		return nil, err
	}
	return &certificate, nil
}

func encodeKey(key *ecdsa.PrivateKey) ([]byte, error) {
	encoded, err := x509.MarshalECPrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encoded}), err
}
