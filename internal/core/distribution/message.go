package distribution

import (
	"bytes"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// marker starts every message, and no other control frame.
const marker = 0x71

// listDigestOptionType is that of the optional field which holds state.ListDigest.
const listDigestOptionType = codec.OptionBit | 0x12

// abstentionOptionType is that of the optional field which holds state.Abstention.
const abstentionOptionType = codec.OptionBit | 0x13

type messageType uint8

const (
	// typeAnnouncement states the sender's state, and typeQuery also asks for the receiver's.
	typeAnnouncement messageType = iota + 1
	typeQuery
	// typeRequest asks for a manifest and then for all blocks from BlockIndex on. It replaces an earlier request.
	typeRequest
	typeCancellation
	typeManifest
	typeChunk
)

// state is what a router tells one neighbor about itself.
type state struct {
	// InstalledVersion is that of the sender's view, and Round its progress in that version's rollout.
	InstalledVersion uint64
	Round            round
	// CommittedListVersion is that of the revocation list which a lighthouse's group has committed, or for another sender every
	// group of the homes that it reaches. IsListCommitted reports that every group of the network has committed the sender's list.
	// Both refer to the list with ListDigest, which the sender holds. A higher version than that list's shows only that it is outdated.
	CommittedListVersion uint64
	IsListCommitted      bool
	ListDigest           document.Digest
	Abstention           abstention
	Documents            [topology.DocumentKindCount]struct {
		Version uint64
		// IsOffered permits the receiver to request the document.
		IsOffered bool
	}
}

type message struct {
	Type  messageType
	State state

	Kind       topology.DocumentKind
	Version    uint64
	BlockIndex uint16
	// Offset is that of Data in its block.
	Offset uint16
	Data   []byte
}

// IsMessage reports whether frame belongs to a Distributor.
func IsMessage(frame *node.Frame) bool {
	return frame.Class == wire.ClassControl && bytes.HasPrefix(codec.SkipOptions(frame.Payload), []byte{marker})
}

func (m *message) transcode(c *codec.Codec) {
	codec.Uint8(c, &m.Type)
	c.Require(m.Type >= typeAnnouncement && m.Type <= typeChunk)
	if m.Type <= typeQuery {
		codec.Uint64(c, &m.State.InstalledVersion)
		codec.Uint8(c, &m.State.Round)
		c.Require(m.State.Round <= finalRound)
		codec.Uint64(c, &m.State.CommittedListVersion)
		c.Bool(&m.State.IsListCommitted)
		for kind := range m.State.Documents {
			codec.Uint64(c, &m.State.Documents[kind].Version)
			c.Bool(&m.State.Documents[kind].IsOffered)
		}
		return
	}
	codec.Uint8(c, &m.Kind)
	c.Require(m.Kind < topology.DocumentKindCount)
	codec.Uint64(c, &m.Version)
	if m.Type == typeRequest || m.Type == typeChunk {
		codec.Uint16(c, &m.BlockIndex)
	}
	if m.Type == typeChunk {
		codec.Uint16(c, &m.Offset)
	}
	if m.Type >= typeManifest {
		c.Rest(&m.Data)
	}
}

func (m *message) encode() []byte {
	var options []byte
	if m.State.ListDigest != (document.Digest{}) {
		options = codec.AppendOption(nil, listDigestOptionType, m.State.ListDigest[:])
	}
	if m.State.Abstention != 0 {
		options = codec.AppendOption(options, abstentionOptionType, []byte{byte(m.State.Abstention)})
	}
	return codec.Append(append(options, marker), func(c *codec.Codec) { m.transcode(c) })
}

// parse reports whether payload, for which IsMessage holds, is well formed.
func (m *message) parse(payload []byte) bool {
	if value, _ := codec.FindOption(payload, listDigestOptionType); len(value) == len(m.State.ListDigest) {
		m.State.ListDigest = document.Digest(value)
	}
	if value, _ := codec.FindOption(payload, abstentionOptionType); len(value) == 1 {
		m.State.Abstention = abstention(value[0])
	}
	return codec.Parse(codec.SkipOptions(payload)[1:], func(c *codec.Codec) { m.transcode(c) })
}
