// Package keyclock decides under which epoch a router seals handles, and when it erases the keys of an epoch. A wrong wall
// clock can neither make a handle unusable nor keep a key.
//
// A keyring opens every later epoch, so sealing too late an epoch is harmless. Erasing too early is not. A router therefore
// seals by the latest time that it or another member of its group has, and erases by its key time. That time is stored,
// and advances while the router runs. It catches up with a later one only once the group has sealed by that for a whole epoch of
// running time, when no phone needs the earlier keys. Groups need not agree with each other. See journal/key-clock.md.
package keyclock

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// maxLeadEpochCount bounds how far a router seals ahead of its key time. The rest of a keyring's epochs is for members whose
	// key time is later.
	maxLeadEpochCount = handle.EpochCount/2 - 2
	// toleranceDivisor gives the share of an epoch by which the key time may lag without catching up.
	toleranceDivisor = 64
	// maxTime keeps sums of times from overflowing.
	maxTime = time.Duration(math.MaxInt64 / 8 * 7)
)

// state is what a router stores. Its times count from the Unix epoch.
type state struct {
	keyTime time.Duration
	// pendingTime is a running time. The router has not sealed by an earlier one for pendingDuration.
	pendingTime, pendingDuration time.Duration
}

func (s *state) transcode(c *codec.Codec) {
	for _, field := range []*time.Duration{&s.keyTime, &s.pendingTime, &s.pendingDuration} {
		codec.Uint64(c, field)
		c.Require(*field >= 0 && *field <= maxTime)
	}
}

// Config is what a Clock needs from its driver.
type Config struct {
	Keyring *handle.Keyring
	Store   node.SnapshotStore
	// RetireKeys must erase the stored keys before the epoch that precedes keyTime's, and load Keyring for keyTime. It may do so later.
	RetireKeys func(keyTime time.Time)
}

// Clock wraps the core of a relay, spine or lighthouse. It implements node.Core.
type Clock struct {
	node.Core
	environment node.Environment
	config      Config
	epochLength time.Duration
	siblings    []sibling

	state
	// updateTime is when state was current.
	updateTime, saveTime clock.Time
	// retiredEpoch is the epoch of the latest argument of RetireKeys.
	retiredEpoch uint64
}

// New returns a clock that continues from the one in config.Store, or else from the oldest keys of config.Keyring.
func New(now clock.Time, environment node.Environment, view *topology.View, core node.Core, config Config) *Clock {
	c := &Clock{Core: core, environment: environment, config: config, epochLength: view.HandleEpoch, updateTime: now}
	if !codec.Parse(config.Store.Load(), c.transcode) {
		c.state = state{}
	}
	c.setSiblings(view)
	return c
}

// SetView implements node.Core.
func (c *Clock) SetView(now clock.Time, view *topology.View) {
	c.setSiblings(view)
	c.Core.SetView(now, view)
}

// Advance implements node.Core.
func (c *Clock) Advance(now clock.Time) (clock.Time, error) {
	updateTime := c.Update(now)
	next, err := c.Core.Advance(now)
	return min(next, updateTime), err
}

// GetKeyTime returns the time for which the driver must load the keyring.
func (c *Clock) GetKeyTime() time.Time { return time.Unix(0, int64(c.keyTime)) }

// Update selects the epoch that seals, and returns when it must run again. The driver calls it after each change of the keyring.
func (c *Clock) Update(now clock.Time) clock.Time {
	// Of the clocks that dispute each other, the latest is safe for sealing. It may be a sibling's, so it is no second source for erasing.
	wallTime, latestTime := c.readWallTime(0), c.readWallTime(c.environment.Network.GetClockDispute().MaxLag)
	elapsed := now.Sub(c.updateTime)
	c.updateTime = now
	c.keyTime = max(c.keyTime+elapsed, c.getEpochStart(c.config.Keyring.GetOldestEpoch()+1), c.getEpochStart(c.findConfirmedEpoch(wallTime)))

	ownTime := min(max(c.keyTime, latestTime), c.getMaxSealingTime())
	sealingTime := ownTime
	for index := range c.siblings {
		sealingTime = max(sealingTime, min(c.getEpochStart(uint64(c.siblings[index].received.sealingEpoch)), c.getMaxSealingTime()))
	}
	c.catchUp(elapsed, sealingTime)
	c.sendAnnouncements(announcement{uint32(c.getEpoch(ownTime)), uint32(c.getEpoch(c.keyTime))})
	if keyEpoch := c.getEpoch(c.keyTime); keyEpoch > c.retiredEpoch {
		c.retiredEpoch = keyEpoch
		c.config.RetireKeys(c.GetKeyTime())
	}
	c.config.Keyring.SetSealingEpoch(c.getEpoch(sealingTime))
	if now >= c.saveTime {
		c.saveTime = now.GetNextMultiple(min(timing.KeyClockSaveInterval, c.epochLength/4))
		c.config.Store.Save(codec.Append(nil, c.transcode))
	}
	return min(c.saveTime, now.Add(c.epochLength-max(c.keyTime%c.epochLength, ownTime%c.epochLength, c.pendingDuration)))
}

func (c *Clock) readWallTime(offset time.Duration) time.Duration {
	return min(max(c.environment.ReadWallClock().Add(offset).Sub(time.Unix(0, 0)), 0), maxTime)
}

// findConfirmedEpoch returns the latest key epoch that two sources have reached, among the siblings and wallTime. Neither one wrong
// clock nor one seized sibling can therefore erase a key.
func (c *Clock) findConfirmedEpoch(wallTime time.Duration) (confirmed uint64) {
	latest := c.getEpoch(wallTime)
	for index := range c.siblings {
		epoch := uint64(c.siblings[index].received.keyEpoch)
		confirmed, latest = max(confirmed, min(latest, epoch)), max(latest, epoch)
	}
	return confirmed
}

// catchUp advances the key time to the earliest running time by which the router has sealed during a whole epoch.
func (c *Clock) catchUp(elapsed, sealingTime time.Duration) {
	c.pendingTime, c.pendingDuration = min(c.pendingTime+elapsed, sealingTime), c.pendingDuration+elapsed
	if c.pendingDuration >= c.epochLength {
		c.keyTime = max(c.keyTime, c.pendingTime)
	}
	if c.pendingTime-c.keyTime <= c.epochLength/toleranceDivisor {
		c.pendingTime, c.pendingDuration = sealingTime, 0
	}
}

func (c *Clock) getEpoch(unixTime time.Duration) uint64 { return uint64(unixTime / c.epochLength) }

func (c *Clock) getEpochStart(epoch uint64) time.Duration {
	return time.Duration(min(epoch, c.getEpoch(maxTime))) * c.epochLength
}

func (c *Clock) getMaxSealingTime() time.Duration {
	return c.keyTime + min(c.getEpochStart(maxLeadEpochCount), maxTime-c.keyTime)
}

func (c *Clock) setSiblings(view *topology.View) {
	previous := c.siblings
	c.siblings = nil
	for _, neighbor := range view.Neighbors {
		if neighbor.Level != view.Self.Level || neighbor.Group != view.Self.Group {
			continue
		}
		added := sibling{id: neighbor.ID, publicKey: neighbor.PublicKey}
		if index := slices.IndexFunc(previous, func(s sibling) bool { return s.id == added.id && s.publicKey == added.publicKey }); index >= 0 {
			added = previous[index]
		}
		c.siblings = append(c.siblings, added)
	}
}
