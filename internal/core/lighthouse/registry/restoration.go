package registry

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A group that has lost data restores each binding from the device that claims the highest version. Two rules
// keep that from undoing a login or causing a second ring. See journal/lost-data.md.

// getVersionFloor returns a version that outranks every version from before wallTime.
func getVersionFloor(wallTime time.Time) uint64 {
	return min(uint64(max(wallTime.Unix(), 0)), maxHeldVersion/2/DeviceVersionGap) * DeviceVersionGap
}

// raiseVersionFloor must be called at the start, and at each forced recovery.
func (g *group) raiseVersionFloor() {
	g.versionFloor = max(g.versionFloor, getVersionFloor(g.floorClock.readTime()))
}

// GetVersionFloor returns the least version of a takeover of id, which outranks every version that a device has kept
// from before a loss of data. Two members have raised their floors since a loss by this group, and the slot was
// acquired after a loss by an earlier owner. The median of the members' floors tolerates one wrong clock.
func (r *Replica) GetVersionFloor(id *identity.ID) uint64 {
	groupFloor := r.group.getMedian(func(status *memberStatus) uint64 { return status.VersionFloor })
	return max(groupFloor, r.store.table.getSlotRecord(id.GetSlot()).versionFloor)
}

// getCurrentVersionFloor returns the floor of a slot that the group acquires now. It tolerates one wrong clock.
func (g *group) getCurrentVersionFloor() uint64 {
	return g.getMedian(func(status *memberStatus) uint64 { return getVersionFloor(time.Unix(int64(status.WallTime), 0)) })
}

// getMedian returns the median of getValue over the members that have a status. Of two values it is the higher.
func (g *group) getMedian(getValue func(*memberStatus) uint64) uint64 {
	values := append(make([]uint64, 0, memberCount), getValue(new(g.buildStatus())))
	for _, peer := range g.peers {
		if peer.status != nil {
			values = append(values, getValue(peer.status))
		}
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// restorationLog dates the restored tenures. Their phones apply the age rule from an acknowledgment that
// precedes the loss, so the replica must refuse the attempts that may have rung at another device.
type restorationLog struct {
	// bootTime follows the loss that any restored row has repaired.
	bootTime clock.Time
	// clearTimes holds, for a restored row that has replaced another device, when no member can route to that one.
	clearTimes map[rowIndex]clock.Time
	sweepTime  clock.Time
	// acquisitions is keyed by slot. The loss may have been that of the slot's previous owner, after bootTime.
	acquisitions map[int]acquisition
}

// acquisition holds when this member learned that the source of a move had released the slot.
type acquisition struct {
	move uint64
	time clock.Time
}

// getAcquisitionTime returns a time at which this member had the current record of an acquired slot.
func (r *restorationLog) getAcquisitionTime(slot int) clock.Time {
	if acquisition, exists := r.acquisitions[slot]; exists {
		return acquisition.time
	}
	return r.bootTime // The record is from the disk.
}

func (r *restorationLog) recordSlotChange(now clock.Time, slot int, record slotRecord) {
	if record.getState() < slotAcquired || r.acquisitions[slot].move == record.getMove() {
		return
	}
	if r.acquisitions == nil {
		r.acquisitions = map[int]acquisition{}
	}
	r.acquisitions[slot] = acquisition{record.getMove(), now}
}

func (r *restorationLog) recordDisplacement(now clock.Time, index rowIndex) {
	if r.clearTimes == nil {
		r.clearTimes = map[rowIndex]clock.Time{}
	}
	r.clearTimes[index] = now.Add(clock.Stretch(timing.ReadLease))
}

func (r *restorationLog) advance(now clock.Time) {
	if r.bootTime == clock.Never {
		r.bootTime = now
	}
	if len(r.clearTimes) > 0 && now >= r.sweepTime {
		r.sweepTime = now.Add(timing.CallIDRetention)
		maps.DeleteFunc(r.clearTimes, func(_ rowIndex, clearTime clock.Time) bool { return now.Sub(clearTime) > 2*timing.CallIDRetention })
	}
}

// getEarliestStart returns the time before which an attempt may have rung at another device than that of
// the restored row at index.
func (r *restorationLog) getEarliestStart(index rowIndex, slot int) clock.Time {
	start := r.bootTime
	if clearTime, exists := r.clearTimes[index]; exists {
		start = clearTime
	}
	if acquisition, exists := r.acquisitions[slot]; exists {
		start = max(start, acquisition.time.Add(clock.Stretch(timing.ReadLease)))
	}
	return start
}

// PermitsAttempt reports whether an invite with age and deadline may be forwarded to a binding from
// LookupForInvite. Its attempt started no earlier than deadline minus age and timing.FrameLifetime.
func (b *Binding) PermitsAttempt(age time.Duration, deadline clock.Time) bool {
	return !b.isRestored || deadline.Add(-clock.Stretch(age+timing.FrameLifetime)) >= b.earliestStart
}
