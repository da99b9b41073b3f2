package topology

import (
	"crypto/sha256"
	"encoding/hex"
	"net/netip"
)

// UnlistedView is what an unlisted portal knows in place of its entry in the directory. It names no other portal.
type UnlistedView struct {
	// Set names the portals that share a link.
	Set string `cbor:"1,keyasint,omitempty"`
	// WebSocketURL lacks the secret path.
	WebSocketURL         string     `cbor:"2,keyasint,omitempty"`
	WebSocketIP          netip.Addr `cbor:"3,keyasint,omitzero"`
	WebSocketKeepsTraces bool       `cbor:"4,keyasint,omitempty"`
}

// DeriveSecretPath returns the only path at which the unlisted portal with staticKey opens a WebSocket. That key is in the portal's link,
// and in no view, certificate or directory.
func DeriveSecretPath(staticKey [32]byte) string {
	digest := sha256.Sum256(append([]byte("mist/1 unlisted path"), staticKey[:]...))
	return "/" + hex.EncodeToString(digest[:16])
}

// PortalKeyDigest identifies the static key of a portal, and reveals neither that nor the secret path of an unlisted one.
type PortalKeyDigest [8]byte

// HashPortalKey returns the digest of staticKey.
func HashPortalKey(staticKey [32]byte) PortalKeyDigest {
	digest := sha256.Sum256(append([]byte("mist/1 revoked portal key"), staticKey[:]...))
	return PortalKeyDigest(digest[:])
}
