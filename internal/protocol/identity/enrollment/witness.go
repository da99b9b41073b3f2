package enrollment

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/codec"
)

const witnessOptionType = codec.OptionBit | 0x14

// Witness describes the lighthouse that presents a Checkpoint. It is zero in the ping of an earlier release.
type Witness struct {
	RouterID uint32
	// LighthouseCount is the number of lighthouses in its view, itself included.
	LighthouseCount uint32
}

// AppendOption appends w, unless it is zero, as an optional field of a ping.
func (w Witness) AppendOption(destination []byte) []byte {
	if w == (Witness{}) {
		return destination
	}
	return codec.AppendOption(destination, witnessOptionType, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, w.RouterID), w.LighthouseCount))
}

// FindWitness returns the witness among the optional fields of message, or zero.
func FindWitness(message []byte) Witness {
	if value, _ := codec.FindOption(message, witnessOptionType); len(value) == 8 {
		return Witness{binary.BigEndian.Uint32(value), binary.BigEndian.Uint32(value[4:])}
	}
	return Witness{}
}

// IssuerFaults holds the reasons for which a running issuer does not answer requests.
type IssuerFaults struct {
	HasStorageError bool
	// IsAwaitingQuorum is set while too few lighthouses ping, or have pinged since its start.
	IsAwaitingQuorum bool
}
