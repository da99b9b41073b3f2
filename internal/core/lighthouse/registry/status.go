package registry

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/codec"
)

// statusOptionType is the type of the optional field that holds a memberStatus. It is the first field of a frame.
const statusOptionType = codec.OptionBit | 1

// memberStatus describes the sender of a frame between members.
type memberStatus struct {
	History historyID
	// VersionFloor is group.versionFloor.
	VersionFloor uint64
	// WallTime is the sender's floorClock, in Unix seconds.
	WallTime uint32
	// UnterminatedSize is store.unterminatedSize.
	UnterminatedSize uint32
	RowCount         uint32
	// HasData is false for an empty store, HasJoined is set once Raft runs, and IsForced is durableState.IsForced.
	HasData, HasJoined, IsForced bool
}

var statusSize = binary.Size(memberStatus{})

func (g *group) buildStatus() memberStatus {
	return memberStatus{
		g.store.history, g.versionFloor, uint32(g.floorClock.readTime().Unix()), g.store.unterminatedSize, uint32(g.store.table.getRowCount()),
		!g.store.isEmpty(), g.hasJoined, g.store.state.IsForced,
	}
}

func (g *group) appendStatus(buffer []byte) []byte {
	return appendFixed(append(buffer, statusOptionType, byte(statusSize)), new(g.buildStatus()))
}

// parseStatus returns the status at the start of payload, or nil if it has none.
func parseStatus(payload []byte) *memberStatus {
	value, _ := codec.FindOption(payload, statusOptionType)
	status, _, err := parseFixed[memberStatus](value)
	if err != nil {
		return nil
	}
	return &status
}

// HasLegacyMember reports whether the latest session with another member is with release 569f4cb, which sends no memberStatus.
func (r *Replica) HasLegacyMember() bool {
	for _, peer := range r.group.peers {
		if peer.boot != 0 && peer.status == nil {
			return true
		}
	}
	return false
}
