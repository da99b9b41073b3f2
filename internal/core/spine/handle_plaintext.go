package spine

import (
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// handlePlaintext is the plaintext of a spine handle or an uplink handle.
type handlePlaintext struct {
	// group is the region in a spine handle and the lighthouse group in an uplink handle.
	group topology.GroupID
	// key is the phone-spine key.
	key crypt.LayerKey
	// relayHandle is present in a spine handle only.
	relayHandle []byte
}

func (h *handlePlaintext) transcode(c *codec.Codec) {
	codec.Uint16(c, &h.group)
	c.Array(h.key[:])
	c.Rest(&h.relayHandle)
}

func (s *Spine) sealHandle(generation uint8, destination []byte, kind handle.Kind, plaintext *handlePlaintext) {
	encoded := codec.Append(s.buffers.sealedContents[:0], func(c *codec.Codec) { plaintext.transcode(c) })
	s.keyring.SealForGeneration(generation, destination, kind, encoded)
}

// openHandle returns contents whose relayHandle is valid until the next call.
func (s *Spine) openHandle(kind handle.Kind, sealed []byte) (handlePlaintext, bool) {
	var plaintext handlePlaintext
	encoded, opened := s.keyring.Open(s.buffers.openedContents[:0], kind, sealed)
	codec.Parse(encoded, func(c *codec.Codec) { plaintext.transcode(c) })
	return plaintext, opened
}
