package pki

import (
	"crypto/ed25519"

	tabulated "github.com/cloudflare/circl/sign/ed25519"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// Package x509 would link RSA and ECDSA into the browser's module, and run reflection at each start. See journal/web-start.md.

// pkcs8Prefix precedes the seed in the encoding of RFC 8410, and ed25519Algorithm is the contents of its AlgorithmIdentifier.
const (
	ed25519Algorithm = "\x06\x03\x2b\x65\x70"
	pkcs8Prefix      = "\x30\x2e\x02\x01\x00\x30\x05" + ed25519Algorithm + "\x04\x22\x04\x20"
)

func encodePKCS8(key ed25519.PrivateKey) []byte {
	return append([]byte(pkcs8Prefix), key.Seed()...)
}

// parsePKCS8 ignores the version, and the attributes and public key that may follow the seed.
func parsePKCS8(input cryptobyte.String) (_ ed25519.PrivateKey, isValid bool) {
	var fields, algorithm, wrappedSeed, seed cryptobyte.String
	if !input.ReadASN1(&fields, asn1.SEQUENCE) || !fields.SkipASN1(asn1.INTEGER) ||
		!fields.ReadASN1(&algorithm, asn1.SEQUENCE) || string(algorithm) != ed25519Algorithm ||
		!fields.ReadASN1(&wrappedSeed, asn1.OCTET_STRING) || !wrappedSeed.ReadASN1(&seed, asn1.OCTET_STRING) || len(seed) != ed25519.SeedSize {
		return nil, false
	}
	// The standard library would first compute a table of 256 points, which this one has as a constant.
	return ed25519.PrivateKey(tabulated.NewKeyFromSeed(seed)), true
}
