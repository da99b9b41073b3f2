package client

import (
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/sdpfilter"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// directoryCheck asks the portals for their directory version, and lasts until a newer directory has arrived.
type directoryCheck struct {
	// done is nil unless a check runs. It is closed at endTime.
	done                            chan struct{}
	startTime, requestTime, endTime clock.Time
}

// awaitDirectoryCheck reports whether no check has ended since firstTime, and then makes sure that one runs.
func (p *Phone) awaitDirectoryCheck(now, firstTime clock.Time) bool {
	check := &p.media.directoryCheck
	if check.endTime >= firstTime || p.sockets == nil {
		return false
	}
	if check.done == nil {
		check.done, check.startTime, check.requestTime = make(chan struct{}), now, now
		p.core.RequestDirectoryVersion()
	}
	return true
}

func (p *Phone) advanceDirectoryCheck(now clock.Time) {
	check, roundTrip := &p.media.directoryCheck, p.core.GetRoundTrip()
	switch duration := now.Sub(check.startTime); {
	case check.done == nil:
	case p.sockets != nil && p.core.IsDownloading() && duration < timing.DirectoryCheckTimeout:
	case p.sockets != nil && p.core.IsAwaitingDirectoryVersion() && !p.core.IsWakeDeferred() && duration < timing.DirectoryVersionTimeout+2*roundTrip:
		if now.Sub(check.requestTime) >= timing.KeepaliveSchedule[0]+roundTrip {
			check.requestTime = now
			p.core.RequestDirectoryVersion()
		}
	default:
		close(check.done)
		check.done, check.endTime = nil, now
		p.core.ResumePostponedInvites(now)
	}
}

// needsDirectory reports whether data, which the peer's message brought at arrivalTime, must wait for a check because it names
// a relay that the directory does not list.
func (p *Phone) needsDirectory(now, arrivalTime clock.Time, data []byte) bool {
	if p.options.DirectMedia {
		return false
	}
	var filter sdpfilter.Filter
	p.extendFilter(&filter)
	return filter.HasUnlistedRelay(data) && p.awaitDirectoryCheck(now, arrivalTime)
}

// queuedEvent is an event of a call that waits for needsDirectory, or behind one that does.
type queuedEvent struct {
	phone.Event
	arrivalTime clock.Time
}

// queueEvent handles event after the call's earlier ones. The end of the call waits for nothing.
func (c *Call) queueEvent(now clock.Time, event *phone.Event) {
	if c.endReason != "" { // Cancel has reported the end before the core.
		return
	}
	c.queuedEvents = append(c.queuedEvents, queuedEvent{*event, now})
	c.handleQueuedEvents(now, event.Kind == phone.EventCallEnd)
}

func (c *Call) handleQueuedEvents(now clock.Time, hasEnded bool) {
	for len(c.queuedEvents) > 0 {
		next := &c.queuedEvents[0]
		if !hasEnded && c.phone.needsDirectory(now, next.arrivalTime, next.Data) {
			return
		}
		c.queuedEvents = c.queuedEvents[1:]
		c.handleEvent(&next.Event)
	}
	c.queuedEvents = nil
}
