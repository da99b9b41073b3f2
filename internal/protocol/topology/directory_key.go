package topology

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

// keyChainLength is the number of consecutive directory versions whose keys form one hash chain. The first version of
// the next chain encrypts every record again.
const keyChainLength = 1024

// DirectoryKeySize is the length of a DirectoryKey.
const DirectoryKeySize = crypt.LayerKeySize

// DirectoryKey decrypts the records of one directory version, and derives the keys of the earlier versions of its chain, but of
// no later one. Its first two bytes are its index in the chain. The zero value decrypts nothing.
type DirectoryKey crypt.LayerKey

// MemberPass is a secret that all members share. It shows a spine that the sender of a registration has been a member, and not which.
type MemberPass [8]byte

// DeriveNext returns a pass from which p cannot be computed. A phone shows its portals that of its own, and a portal's view holds the next one.
func (p MemberPass) DeriveNext() MemberPass {
	digest := sha256.Sum256(append([]byte("mist/4 next pass"), p[:]...))
	return MemberPass(digest[:])
}

func (k *DirectoryKey) getIndex() uint64 { return uint64(binary.BigEndian.Uint16(k[:])) }

// rewindTo replaces the key with that of version, unless that is later in the chain.
func (k *DirectoryKey) rewindTo(version uint64) {
	for index := k.getIndex(); index > version%keyChainLength && index <= keyChainLength; index-- {
		*k = DirectoryKey((*crypt.LayerKey)(k).Derive("directory chain", nil))
		binary.BigEndian.PutUint16(k[:], uint16(index-1))
	}
}

// DeriveDirectoryKey needs no stored state, so an authority that was restored from a backup continues the chain.
func (s Signer) DeriveDirectoryKey(version uint64) DirectoryKey {
	seed := (*crypt.Key)(s.PrivateKey.Seed()).Derive("directory seed", binary.BigEndian.AppendUint64(nil, version/keyChainLength))
	key := DirectoryKey(seed[:])
	binary.BigEndian.PutUint16(key[:], keyChainLength)
	key.rewindTo(version)
	return key
}

// DeriveMemberPass returns the pass in the directories that authority signs.
func DeriveMemberPass(authority ed25519.PrivateKey) MemberPass {
	derived := (*crypt.Key)(authority.Seed()).Derive("member pass", nil)
	return MemberPass(derived[:])
}
