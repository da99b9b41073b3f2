package access

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/vanterra/mist/internal/protocol/codec"
)

// NeighborCount is the number of tags in Neighbors.
const NeighborCount = 8

const (
	neighborTagSize = 4
	neighborsSize   = 8 + NeighborCount*neighborTagSize
)

// Neighbors lists other attachments with a phone's IP address. Unused tags are random, so only whoever knows a delivery ID learns
// anything from it.
type Neighbors struct {
	// Salt is random, so that two lists share no tag.
	Salt uint64
	Tags [NeighborCount]uint32
}

// DeriveTag returns the tag of the attachment with delivery.
func (n *Neighbors) DeriveTag(delivery uint64) uint32 {
	var buffer [32]byte
	input := append(buffer[:0], "mist neighbor"...)
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, n.Salt), delivery))
	return binary.BigEndian.Uint32(digest[:])
}

// Contains reports whether n lists the attachment with delivery.
func (n *Neighbors) Contains(delivery uint64) bool {
	return slices.Contains(n.Tags[:], n.DeriveTag(delivery))
}

func (n *Neighbors) transcode(c *codec.Codec) {
	codec.Uint64(c, &n.Salt)
	for index := range n.Tags {
		codec.Uint32(c, &n.Tags[index])
	}
}
