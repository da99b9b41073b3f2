package registry

import (
	"encoding/binary"
	"slices"

	"github.com/vanterra/mist/internal/protocol/codec"
)

// statusOptionType is the type of the optional field that holds a memberStatus. It is the first field of a frame.
const statusOptionType = codec.OptionBit | 1

// optionThirdMemberUpgraded is an optional field without a value. The member that is neither the frame's sender nor its
// receiver runs a later release than 569f4cb.
const optionThirdMemberUpgraded = codec.OptionBit | 3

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

// appendThirdMemberOption appends optionThirdMemberUpgraded to a frame for receiver, if it applies.
func (g *group) appendThirdMemberOption(buffer []byte, receiver *peer) []byte {
	if g.getOtherPeer(receiver).mayBeLegacy() {
		return buffer
	}
	return append(buffer, optionThirdMemberUpgraded, 0)
}

// mayBeLegacy reports whether the latest session with p is with release 569f4cb, which sends no memberStatus. Before the
// first session it is true, unless the other member has reported the upgrade of p.
func (p *peer) mayBeLegacy() bool {
	if p.boot == 0 {
		return !p.isReportedUpgraded
	}
	return p.status == nil
}

// MayHaveLegacyMember reports whether another member runs release 569f4cb, or its release is unknown.
func (r *Replica) MayHaveLegacyMember() bool {
	return slices.ContainsFunc(r.group.peers, (*peer).mayBeLegacy)
}
