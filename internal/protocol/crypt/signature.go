package crypt

import "github.com/cloudflare/circl/sign/ed25519"

// VerifyAuthoritySignature reports whether signature is publicKey's Ed25519 signature of message. At its first verification the standard
// library computes a table that this one has as a constant, which would delay each start of a phone in a browser. See journal/web-start.md.
func VerifyAuthoritySignature(publicKey, message, signature []byte) bool {
	return ed25519.Verify(publicKey, message, signature)
}
