package registry

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// A group that has lost data restores each binding from the device that claims the highest version. The version floor
// keeps that from undoing a login, and the lossHorizon from causing a second ring. See journal/lost-data.md.

// getVersionFloor returns a version that outranks every version from before wallTime.
func getVersionFloor(wallTime time.Time) uint64 {
	return min(uint64(max(wallTime.Unix(), 0)), maxHeldVersion/2/DeviceVersionGap) * DeviceVersionGap
}

// getGapDuration returns how long an identity may skip no further versions after it has skipped versionGap. That is a tenth more than
// the version floor needs for the same distance, so no sequence of takeovers outruns the floor after a later loss.
func getGapDuration(versionGap uint64) time.Duration {
	return time.Duration(min(versionGap, DeviceVersionGap)) * (time.Second + time.Second/10) / DeviceVersionGap
}

// getFirstVersion returns the version of a login without takeover for an identity that has no binding. That binding may have been lost, and
// only a takeover may displace its device. The version is therefore below versionFloor, and falls by more than TakeoverVersionGap with each
// second by which the floor rises, so every version from before a loss outranks it.
func getFirstVersion(versionFloor uint64) uint64 {
	const versionsPerSecond = 1 << 18
	return min(versionFloor, (1<<32-min(versionFloor/DeviceVersionGap, math.MaxUint32))*versionsPerSecond)
}

// raiseVersionFloor must be called at the start, and at each forced recovery.
func (g *group) raiseVersionFloor() {
	g.versionFloor = max(g.versionFloor, getVersionFloor(g.floorClock.readTime()))
}

// GetVersionFloor returns the least version of a takeover of id, which outranks every version that a device has kept
// from before a loss of data. Two members have raised their floors since a loss by this group, and the slot was
// acquired after a loss by an earlier owner. The median of the members' floors tolerates one wrong clock, and the
// time that the spines have kept from the earlier history any number.
func (r *Replica) GetVersionFloor(id *identity.ID) uint64 {
	groupFloor := r.group.getMedian(func(status *memberStatus) uint64 { return status.VersionFloor })
	return max(groupFloor, getVersionFloor(r.group.epochs.GetInheritedTime()), r.store.table.getSlotRecord(id.GetSlot()).versionFloor)
}

// getCurrentVersionFloor returns the floor of a slot that the group acquires now. It tolerates one wrong clock.
func (g *group) getCurrentVersionFloor() uint64 {
	return g.getMedian(func(status *memberStatus) uint64 { return getVersionFloor(time.Unix(int64(status.WallTime), 0)) })
}

// readFloorTime returns the group's wall time, or the time of its highest slot's floor if that is later.
func (g *group) readFloorTime() time.Time {
	return time.Unix(max(g.floorClock.readTime().Unix(), int64(g.store.table.maxSlotFloor/DeviceVersionGap)), 0)
}

// getExportedTime returns the Unix time whose floor outranks the versions of this group. It tolerates one wrong clock.
func (g *group) getExportedTime(now clock.Time) uint32 {
	floor := max(g.getCurrentVersionFloor(), g.getMedian(func(status *memberStatus) uint64 { return status.VersionFloor }), g.store.table.maxSlotFloor)
	return g.epochs.GetClockTime(now, time.Unix(int64(floor/DeviceVersionGap), 0))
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
