package registry

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/tombstone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// fenceWindow is how long an invite or acknowledgment delays the fence after it is sent.
const fenceWindow = timing.FrameLifetime + timing.FenceMargin

// getFenceTime returns the earliest time at which the request may be acknowledged. This is the fence
// rule: every member must be clear of earlier versions.
func (p *pendingRequest) getFenceTime() clock.Time {
	if p.isFirst {
		return distantPast // There is no earlier version.
	}
	return max(min(slices.Max(p.clearTimes[:]), p.groupClearTime), p.moveClearTime)
}

// clearBounds is what one member knows about the earlier versions of a committed row.
type clearBounds struct {
	// own is the time from which the member is clear of them.
	own clock.Time
	// group is the time from which all members are. It counts from when the member first had the row,
	// because every lease that is requested after a commit includes it. No election or restart of
	// another member moves it.
	group clock.Time
}

// usage is what this replica has recently sent for one identity, as the times at which it stops
// mattering.
type usage struct {
	inviteClearTime         clock.Time
	acknowledgmentClearTime clock.Time
	// staleClearTime covers the invites to all earlier versions and the acknowledgments to all earlier
	// tenures, and the delivery of a tombstone, so a pending fence carries over to later versions and leaders.
	staleClearTime clock.Time
	// groupClearTime is the clearBounds.group of the latest version that came from an entry.
	groupClearTime clock.Time
	// nextGapTime is the earliest time of the next request that skips versions.
	nextGapTime clock.Time
	// acknowledgedVersion is the latest version whose fence this replica has seen pass.
	acknowledgedVersion uint64
}

// usageLog holds each usage for one to two fence windows, or three if its groupClearTime needs that. It is
// separate from the table so that a seized replica does not show when an identity last registered or was called.
type usageLog struct {
	current, previous erasable.Map[rowIndex, usage]
	rotationTime      clock.Time
	// earlierBootClearTime covers whatever this member sent before its start.
	earlierBootClearTime clock.Time
	// tableClearTime is the clearBounds.group of the rows that came from the disk or in chunks.
	tableClearTime clock.Time
}

func newUsageLog() *usageLog {
	return &usageLog{rotationTime: distantPast, earlierBootClearTime: clock.Never, tableClearTime: clock.Never}
}

// start must be called when the replica joins its group.
func (u *usageLog) start(now, earlierBootClearTime clock.Time) {
	u.earlierBootClearTime, u.tableClearTime = earlierBootClearTime, computeLeaseClearTime(now)
}

func (u *usageLog) expire(now clock.Time) {
	if now >= u.rotationTime {
		u.previous.DeleteFunc(func(index rowIndex, entry usage) bool {
			_, isReplaced := u.current.Lookup(index)
			return isReplaced || now >= entry.groupClearTime
		})
		u.current, u.previous, u.rotationTime = u.previous, u.current, now.Add(fenceWindow)
	}
}

func (u *usageLog) get(index rowIndex) (usage, bool) {
	if entry, found := u.current.Lookup(index); found {
		return entry, true
	}
	if entry, found := u.previous.Lookup(index); found {
		return entry, true
	}
	return usage{distantPast, distantPast, distantPast, distantPast, distantPast, 0}, false
}

func (u *usageLog) recordInvite(now clock.Time, index rowIndex) {
	entry, _ := u.get(index)
	entry.inviteClearTime = max(entry.inviteClearTime, now.Add(fenceWindow))
	u.current.Set(index, entry)
}

func (u *usageLog) recordAcknowledgment(now clock.Time, index rowIndex, version uint64) {
	entry, _ := u.get(index)
	entry.acknowledgmentClearTime, entry.acknowledgedVersion = now.Add(fenceWindow), version
	u.current.Set(index, entry)
}

// recordChange returns the time from which this member is clear of the row's earlier versions.
func (u *usageLog) recordChange(index rowIndex, change change) clock.Time {
	entry, found := u.get(index)
	if found && change.isNewVersion {
		entry.staleClearTime = max(entry.staleClearTime, entry.inviteClearTime)
		if change.isNewTenure {
			entry.staleClearTime = max(entry.staleClearTime, entry.acknowledgmentClearTime)
		}
		u.current.Set(index, entry)
	}
	return max(entry.staleClearTime, u.earlierBootClearTime)
}

// recordCommit returns the clearBounds.group of a row of an entry that is applied now.
func (u *usageLog) recordCommit(now clock.Time, index rowIndex, needsFence bool) clock.Time {
	entry, _ := u.get(index)
	if needsFence {
		entry.groupClearTime = computeLeaseClearTime(now)
		u.current.Set(index, entry)
	}
	return max(entry.groupClearTime, u.tableClearTime)
}

// recordRow returns the bounds of a row of an entry that is applied now.
func (u *usageLog) recordRow(now clock.Time, index rowIndex, change change, isFirst bool) clearBounds {
	if change.displacedDevice != 0 {
		// Until the spines have the tombstone, a loss of all disks would let that device restore its binding.
		entry, _ := u.get(index)
		entry.staleClearTime = max(entry.staleClearTime, now.Add(tombstone.DeliveryDelay))
		u.current.Set(index, entry)
	}
	if change.versionGap > TakeoverVersionGap {
		entry, _ := u.get(index)
		entry.nextGapTime = now.Add(getGapDuration(change.versionGap))
		u.current.Set(index, entry)
	}
	own := u.recordChange(index, change)
	return clearBounds{own, u.recordCommit(now, index, change.isNewVersion && !isFirst)}
}

// recordChunk must be called after each chunk of a snapshot. Its rows get no usage entries, because a snapshot holds
// the whole table.
func (u *usageLog) recordChunk(now clock.Time) { u.tableClearTime = computeLeaseClearTime(now) }

// computeLeaseClearTime bounds the clear time of a member whose latest lease was requested before now.
func computeLeaseClearTime(now clock.Time) clock.Time {
	return now.Add(clock.Stretch(timing.ReadLease + fenceWindow))
}

// recordElection bounds what the other members can have sent. Only a leader sends what the fence covers, and every lease of an earlier
// leader was requested before this election ended. A later leader first applies every entry that this one has committed.
func (r *registrar) recordElection(now clock.Time) { r.silentClearTime = computeLeaseClearTime(now) }

// getFenceDelay returns how long the messages of earlier leaders may stay alive.
func (r *registrar) getFenceDelay(now clock.Time) time.Duration {
	return max(r.silentClearTime.Sub(now), 0)
}

func appendFenceReport(buffer []byte, now clock.Time, entryIndex uint64, rowBounds []clearBounds) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, entryIndex)
	for _, bounds := range rowBounds {
		buffer = appendClearTime(appendClearTime(buffer, now, bounds.own), now, bounds.group)
	}
	return buffer
}

func appendClearTime(buffer []byte, now, clearTime clock.Time) []byte {
	// No delay approaches the limit, which the leader's own bounds would undercut.
	unitCount := min((max(clearTime, now).Sub(now)+fenceDelayUnit-1)/fenceDelayUnit, math.MaxUint16)
	return binary.BigEndian.AppendUint16(buffer, uint16(unitCount))
}

func parseClearTime(now clock.Time, data []byte) clock.Time {
	unitCount := binary.BigEndian.Uint16(data)
	if unitCount == 0 {
		return now
	}
	return now.Add(clock.Stretch(time.Duration(unitCount) * fenceDelayUnit))
}

// handleFenceReport replaces the bound for a silent member by what the member has really sent. A
// report may arrive before the leader has applied the entry. A lost one costs only time.
func (r *registrar) handleFenceReport(now clock.Time, peer *peer, body []byte) error {
	entryIndex, delays, err := parseFixed[uint64](body)
	if err != nil || r.batches[entryIndex] == nil {
		return err
	}
	batch := r.batches[entryIndex]
	if len(delays) != 4*len(batch.requests) {
		return errMalformed
	}
	for index, request := range batch.requests {
		if request == nil {
			continue
		}
		request.addBounds(now, peer.memberIndex, clearBounds{parseClearTime(now, delays[4*index:]), parseClearTime(now, delays[4*index+2:])})
		r.reschedule(request)
	}
	return nil
}
