package signaling

import (
	"bytes"
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	boxLabel        = "mist/2 callee box"
	boxSealedOffset = 1 + len(crypt.Encapsulation{})
)

// Locator names an identity to the lighthouses.
type Locator struct {
	// Prefix is the start of the identity, by which its group finds the rest. Matching the prefix of any of
	// 2^24 members takes 2^104 key generations.
	Prefix [handle.PrefixSize]byte
	// Slot lets a group that has no binding of the identity find the group that does.
	Slot uint16
	// IsMasked is set in a box or a reply handle whose group must mask the call IDs of the messages that use it.
	IsMasked bool
}

// maskedSlotBit encodes Locator.IsMasked.
const maskedSlotBit = 1 << 15

// NewLocator returns the locator of id.
func NewLocator(id *identity.ID) Locator {
	return Locator{Prefix: [handle.PrefixSize]byte(id[:]), Slot: uint16(id.GetSlot())}
}

// Transcode encodes or parses the locator.
func (l *Locator) Transcode(c *codec.Codec) {
	c.Array(l.Prefix[:])
	encoded := l.Slot
	if l.IsMasked {
		encoded |= maskedSlotBit
	}
	codec.Uint16(c, &encoded)
	l.Slot, l.IsMasked = encoded&^maskedSlotBit, encoded&maskedSlotBit != 0
	c.Require(l.Slot < topology.SlotCount)
}

// Box names a callee to its lighthouse group only: a key generation, an HPKE encapsulation and the
// sealed Locator, whose IV ends in spare bytes. All transmissions and fragments of one attempt carry the same box, so that a
// lighthouse opens it once.
//
// The box for a transit group has that group's key generation. The spare bytes then hold the callee's group and its key
// generation, and their block is enciphered for the transit group. One encapsulation serves both groups.
type Box [boxSealedOffset + crypt.LayerOverhead + handle.LocatorSize]byte

// BoxKey is the secret that a Box shares with one group.
type BoxKey = crypt.LayerKey

// SealBox returns a fresh box for callee, whose lighthouse group has groupKey.
func SealBox(groupKey topology.GroupKey, callee identity.ID, random *crypt.Random) (Box, error) {
	return SealTransitBox(groupKey, groupKey, callee, random)
}

// SealTransitBox is SealBox for a box that goes to the group with transitKey first, unless that is groupKey.
func SealTransitBox(transitKey, groupKey topology.GroupKey, callee identity.ID, random *crypt.Random) (Box, error) {
	var ephemeralSeed crypt.Key
	defer clear(ephemeralSeed[:])
	random.Fill(ephemeralSeed[:])
	box, _, err := sealBox(transitKey, groupKey, NewLocator(&callee), &ephemeralSeed, random)
	return box, err
}

// SealMaskedBoxes returns a box of SealTransitBox for each of transitKeys, and the mask that the callee's group applies for all of them.
func SealMaskedBoxes(transitKeys []topology.GroupKey, groupKey topology.GroupKey, callee identity.ID, random *crypt.Random) ([]Box, BoxMask, error) {
	var ephemeralSeed crypt.Key
	defer clear(ephemeralSeed[:])
	random.Fill(ephemeralSeed[:])
	locator := NewLocator(&callee)
	locator.IsMasked = true
	boxes := make([]Box, len(transitKeys))
	var key BoxKey
	for index, transitKey := range transitKeys {
		var err error
		if boxes[index], key, err = sealBox(transitKey, groupKey, locator, &ephemeralSeed, random); err != nil {
			return nil, BoxMask{}, err
		}
	}
	return boxes, DeriveBoxMask(&key), nil
}

// sealBox also returns the key that the box shares with the callee's group.
func sealBox(transitKey, groupKey topology.GroupKey, locator Locator, ephemeralSeed *crypt.Key, random *crypt.Random) (Box, BoxKey, error) {
	encapsulation, key, err := crypt.Encapsulate(groupKey.PublicKey, boxLabel, bytes.NewReader(ephemeralSeed[:]))
	if err != nil {
		return Box{}, BoxKey{}, err
	}
	box := Box{transitKey.Generation}
	copy(box[1:], encapsulation[:])
	key.SealWithSpare(box[:boxSealedOffset], codec.Append(make([]byte, 0, handle.LocatorSize), func(c *codec.Codec) { locator.Transcode(c) }))
	if transitKey == groupKey {
		random.Fill(box.getSpare())
		return box, key, nil
	}
	_, blockKey, err := crypt.Encapsulate(transitKey.PublicKey, boxLabel, bytes.NewReader(ephemeralSeed[:]))
	if err != nil {
		return Box{}, BoxKey{}, err
	}
	binary.BigEndian.PutUint16(box.getSpare(), uint16(groupKey.ID))
	box.getSpare()[2] = groupKey.Generation
	*box.getBlock() = blockKey.EncryptBlock(*box.getBlock())
	return box, key, nil
}

func (b *Box) getSpare() []byte {
	return b[boxSealedOffset+crypt.LayerOverhead-crypt.SpareSize:][:crypt.SpareSize]
}

func (b *Box) getBlock() *crypt.Block { return (*crypt.Block)(b[boxSealedOffset:]) }

// GetKeyRequest returns the request for which a group's keyring returns its BoxKey.
func (b *Box) GetKeyRequest() handle.KeyRequest {
	return handle.KeyRequest{Generation: b[0], Encapsulation: crypt.Encapsulation(b[1:]), Label: boxLabel}
}

// OpenCallee returns the callee, if key is that of its group.
func (b Box) OpenCallee(key *BoxKey) (callee Locator, ok bool) {
	var buffer [handle.LocatorSize]byte
	defer clear(buffer[:])
	clear(b.getSpare())
	plaintext, ok := key.OpenWithSpare(buffer[:0], b[boxSealedOffset:])
	isValid := codec.Parse(plaintext, func(c *codec.Codec) { callee.Transcode(c) })
	return callee, ok && isValid
}

// Unwrap returns the callee's group and its box, if key is that of the transit group. Any other key yields a random group, and a box that nobody opens.
func (b *Box) Unwrap(key *BoxKey) (group topology.GroupID, inner Box) {
	inner = *b
	*inner.getBlock() = key.DecryptBlock(*b.getBlock())
	spare := inner.getSpare()
	group, inner[0] = topology.GroupID(binary.BigEndian.Uint16(spare)), spare[2]
	copy(spare, b.getSpare()) // To the callee's group, these are as random as those of any box.
	return group, inner
}
