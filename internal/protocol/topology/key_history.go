package topology

import (
	"crypto/sha256"
	"errors"
	"slices"
)

// RouterKeyDigest identifies a revoked key, but not its router.
type RouterKeyDigest [8]byte

// HashRouterKey returns the digest of a Router.PublicKey.
func HashRouterKey(publicKey [32]byte) RouterKeyDigest {
	digest := sha256.Sum256(append([]byte("mist/1 revoked router key"), publicKey[:]...))
	return RouterKeyDigest(digest[:])
}

// KeyHistory tells an authority that was restored from a backup which keys have been withdrawn since. It
// outlives the routers and services that held them, and contains no secret. Only a lighthouse has more than RevokedRouters.
type KeyHistory struct {
	RevokedRouters []RouterKeyDigest `cbor:"1,keyasint,omitempty"`
	// IssuerGeneration, OldestIssuerGeneration and PushGeneration are the last published values of the topology file.
	IssuerGeneration       uint8 `cbor:"2,keyasint,omitempty"`
	OldestIssuerGeneration uint8 `cbor:"3,keyasint,omitempty"`
	PushGeneration         uint8 `cbor:"4,keyasint,omitempty"`
	// PushSalt derives the push gateways' seed from a secret of the authority. It is zero for a random seed.
	PushSalt [16]byte `cbor:"5,keyasint,omitzero"`
}

// CheckIncludes returns an error if h lacks a withdrawal of earlier.
func (h *KeyHistory) CheckIncludes(earlier *KeyHistory) error {
	switch {
	case slices.ContainsFunc(earlier.RevokedRouters, func(digest RouterKeyDigest) bool { return !slices.Contains(h.RevokedRouters, digest) }):
		return errors.New("bundle admits a revoked router again")
	case h.IssuerGeneration < earlier.IssuerGeneration || h.OldestIssuerGeneration < earlier.OldestIssuerGeneration:
		return errors.New("bundle returns to a replaced key of the issuer")
	case h.PushGeneration < earlier.PushGeneration:
		return errors.New("bundle returns to a replaced push key")
	}
	return nil
}
