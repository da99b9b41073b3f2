package client

import (
	"bytes"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// directoryCheck delays a call's data from the first candidate on an unlisted relay until the phone has the current
// directory. The filter would otherwise remove the candidates of a new TURN server. A call has at most one check.
type directoryCheck struct {
	// deadline is zero until the check starts.
	deadline  clock.Time
	isPending bool
	// events and message are unfiltered.
	events  []phone.Event
	message []byte
}

// checkDirectory starts the check if data needs it, and reports whether it is pending.
func (c *Call) checkDirectory(now clock.Time, data []byte) bool {
	check := &c.directoryCheck
	if check.deadline == 0 && len(data) > 0 && !c.phone.options.DirectMedia {
		if c.phone.extendFilter(&c.filter); c.filter.HasUnlistedRelay(data) {
			check.deadline, check.isPending = now.Add(timing.DirectoryCheckTimeout), true
			c.phone.core.CheckDirectory(now)
		}
	}
	return check.isPending
}

// receiveEvent handles event, or queues it during the check. The end of the call ends the check.
func (c *Call) receiveEvent(now clock.Time, event *phone.Event) {
	if !c.checkDirectory(now, event.Data) {
		c.handleEvent(now, event)
		return
	}
	event.Data = bytes.Clone(event.Data)
	c.directoryCheck.events = append(c.directoryCheck.events, *event)
	if event.Kind == phone.EventCallEnd || event.Kind == phone.EventOutcome && event.Outcome != phone.OutcomeConnected {
		c.finishDirectoryCheck(now)
	}
}

// handleQueuedEvents must precede an operation whose result depends on the events that the core has emitted.
func (c *Call) handleQueuedEvents(now clock.Time) {
	for _, event := range c.directoryCheck.events {
		c.handleEvent(now, &event)
	}
	c.directoryCheck.events = nil
}

func (c *Call) advanceDirectoryCheck(now clock.Time) {
	if check := &c.directoryCheck; check.isPending && (now >= check.deadline || !c.phone.core.IsCheckingDirectory()) {
		c.finishDirectoryCheck(now)
	}
}

func (c *Call) finishDirectoryCheck(now clock.Time) {
	c.directoryCheck.isPending = false
	c.handleQueuedEvents(now)
	c.signalMessage()
}
