// Package pki holds the credentials of routers: keys, certificate requests, X.509 certificates and the
// authentication of neighbors.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// KeyBlockType labels the PEM block of a key file.
	KeyBlockType     = "PRIVATE KEY"
	requestBlockType = "CERTIFICATE REQUEST"
	// staticKeyPrefix starts the subject alternative name that carries a request's static key.
	staticKeyPrefix = "mist:static-key:"
)

// GenerateKey returns a new Ed25519 key.
func GenerateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // Documented never to fail.
	return ed25519.NewKeyFromSeed(seed)
}

// EncodeKey returns the contents of a key file: PKCS #8 in PEM.
func EncodeKey(key ed25519.PrivateKey) ([]byte, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("encode key: it has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	return pem.EncodeToMemory(&pem.Block{Type: KeyBlockType, Bytes: encodePKCS8(key)}), nil
}

// ReadKey reads a key file.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	return textfile.ReadAndParse(path, ParseKey)
}

// ParseKey decodes the contents of a key file.
func ParseKey(contents []byte) (ed25519.PrivateKey, error) {
	encoded, err := textfile.DecodePEM(contents, KeyBlockType)
	if err != nil {
		return nil, err
	}
	key, isValid := parsePKCS8(encoded)
	if !isValid {
		return nil, errors.New("not an Ed25519 key in PKCS #8 form")
	}
	return key, nil
}

// DeriveStaticKey returns the private X25519 key with which a portal answers phones.
func DeriveStaticKey(key ed25519.PrivateKey) crypt.Key {
	seed := crypt.Key(key.Seed())
	return seed.Derive("portal static key", nil)
}

// Request is a verified request for a router's certificate.
type Request struct {
	Name      string
	PublicKey [ed25519.PublicKeySize]byte
	// StaticKey is the public half of [DeriveStaticKey].
	StaticKey [32]byte
}

// CreateRequest returns the contents of a request file: PKCS #10 in PEM.
func CreateRequest(name string, key ed25519.PrivateKey) ([]byte, error) {
	if err := topology.ValidateName(name); err != nil {
		return nil, fmt.Errorf("router name: %w", err)
	}
	staticKey, err := url.Parse(staticKeyPrefix + hex.EncodeToString(crypt.NewNoiseKey(DeriveStaticKey(key)).Public))
	if err != nil {
		return nil, fmt.Errorf("create request: %w", err)
	}
	template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}, URIs: []*url.URL{staticKey}}
	encoded, err := x509.CreateCertificateRequest(rand.Reader, template, key)
	if err != nil {
		return nil, fmt.Errorf("create request: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: requestBlockType, Bytes: encoded}), nil
}

// ParseRequest decodes a request file, and verifies that the holder of its key made it.
func ParseRequest(contents []byte) (Request, error) {
	encoded, err := textfile.DecodePEM(contents, requestBlockType)
	if err != nil {
		return Request{}, err
	}
	return decodeRequest(encoded)
}

// ParseRequests is [ParseRequest] for a file that holds one or more requests, and no other block.
func ParseRequests(contents []byte) ([]Request, error) {
	blocks, err := textfile.DecodeBlocks(contents)
	if err != nil {
		return nil, err
	}
	if len(blocks) == 0 {
		return nil, &textfile.MissingBlockError{ExpectedType: requestBlockType}
	}
	requests := make([]Request, len(blocks))
	for index, block := range blocks {
		if block.Type != requestBlockType {
			return nil, &textfile.MissingBlockError{ExpectedType: requestBlockType, FoundType: block.Type}
		}
		requests[index], err = decodeRequest(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", index+1, err)
		}
	}
	return requests, nil
}

func decodeRequest(encoded []byte) (Request, error) {
	parsed, err := x509.ParseCertificateRequest(encoded)
	if err != nil || parsed.CheckSignature() != nil {
		return Request{}, errors.New("request is corrupt: it is malformed or its signature does not match")
	}
	publicKey, isEd25519 := parsed.PublicKey.(ed25519.PublicKey)
	var staticKey []byte
	if len(parsed.URIs) == 1 {
		staticKey, err = hex.DecodeString(strings.TrimPrefix(parsed.URIs[0].String(), staticKeyPrefix))
	}
	if !isEd25519 || err != nil || len(staticKey) != crypt.KeySize {
		return Request{}, errors.New("request lacks an Ed25519 key or a static key; create it with `mist router init`")
	}
	if err := topology.ValidateName(parsed.Subject.CommonName); err != nil {
		return Request{}, fmt.Errorf("router name: %w", err)
	}
	return Request{parsed.Subject.CommonName, [32]byte(publicKey), [32]byte(staticKey)}, nil
}
