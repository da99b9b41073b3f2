package epoch

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// retryInterval separates the announcements to a spine that has not answered.
	retryInterval = time.Second
	// answerTimeout is how long after its first Advance a member waits for the spines. It covers the time in which one
	// notices that its link to the member's earlier process is dead, even if that link was idle, and connects again.
	answerTimeout = timing.LinkRefreshInterval + timing.LinkCloseTimeout + 4*timing.LinkRedialInterval
)

// MaxLeadTime bounds how far a spine or the source of a move, which may lie, can put the versions of a group ahead of its clock.
const MaxLeadTime = 365 * 24 * time.Hour

// Client is a lighthouse's side of the exchange.
type Client struct {
	// GetLossTime, if set, returns a time after the latest loss of data that the group knows of.
	GetLossTime func(now clock.Time) clock.Time

	network node.Network
	links   map[topology.RouterID]*link
	// answerDeadline is clock.Never before the first Advance.
	answerDeadline clock.Time
	// isAwaiting is set while a connected spine has not answered, and hasAbsentSpine while another has never been connected.
	isAwaiting, hasAbsentSpine bool

	// inherited has the latest time that any spine has answered, and inheritedTime is that time when it was received.
	inherited     runningEpoch
	inheritedTime uint32
}

// link is the state of the exchange with one spine.
type link struct {
	startTime, retryTime clock.Time
	isAnswered           bool
	previous             Epoch
}

// NewClient returns a client that knows no earlier history.
func NewClient(network node.Network) *Client {
	return &Client{network: network, links: map[topology.RouterID]*link{}, answerDeadline: clock.Never}
}

// RepeatAnnouncements must be called when the group's clock has stepped, and after a forced recovery.
func (c *Client) RepeatAnnouncements() {
	for _, l := range c.links {
		l.startTime = clock.Never
	}
}

// Advance announces the group's history, and its wall time by readTime, on each new link to spines. It returns when it must run again,
// apart from a change of those links.
func (c *Client) Advance(now clock.Time, spines []topology.Router, history uint64, readTime func() time.Time) (next clock.Time) {
	c.answerDeadline, c.isAwaiting, next = min(c.answerDeadline, now.Add(answerTimeout)), false, clock.Never
	c.hasAbsentSpine = false
	for index := range spines {
		id := spines[index].ID
		peer := c.network.GetPeer(id)
		if !peer.Connected || peer.StartTime == clock.Never {
			c.hasAbsentSpine = c.hasAbsentSpine || c.links[id] == nil
			continue
		}
		if c.links[id] == nil {
			c.links[id] = &link{startTime: clock.Never}
		}
		l := c.links[id]
		if l.startTime != peer.StartTime {
			l.startTime, l.retryTime, l.isAnswered = peer.StartTime, now, false
		}
		if l.isAnswered {
			continue
		}
		if now >= l.retryTime {
			l.retryTime = now.Add(retryInterval)
			sendEpoch(c.network, id, Epoch{history, c.GetClockTime(now, readTime())}, c.getRecoverySeconds(now))
		}
		c.isAwaiting, next = true, min(next, l.retryTime)
	}
	return next
}

func (c *Client) getRecoverySeconds(now clock.Time) uint32 {
	if c.GetLossTime == nil {
		return 0
	}
	return countSeconds(now, c.GetLossTime(now).Add(timing.BindingRecoveryTime))
}

// HandleFrame returns false unless frame is the answer of a spine. readTime returns the group's wall time.
func (c *Client) HandleFrame(now clock.Time, frame *node.Frame, readTime func() time.Time) bool {
	previous, isValid := parseEpoch(frame)
	if !isValid || c.links[frame.From.ID] == nil {
		return false
	}
	l := c.links[frame.From.ID]
	l.isAnswered = true
	if previous.UnixTime == 0 {
		return true
	}
	isFirstAnswer := l.previous.UnixTime == 0
	l.previous = previous
	// Later answers only advance the time, which would then date the logins that use it.
	if isFirstAnswer {
		previous.UnixTime = min(previous.UnixTime, uint32(readTime().Add(MaxLeadTime).Unix()))
		c.inherited.mergeEpoch(now, previous)
		c.inheritedTime = max(c.inheritedTime, previous.UnixTime)
	}
	return true
}

// IsAwaitingAnswers reports whether a spine may yet tell this newly started member of an earlier history. Only a member that has
// started the current history waits for the spines to which it has no link.
func (c *Client) IsAwaitingAnswers(now clock.Time, isFounder bool) bool {
	return now < c.answerDeadline && (c.isAwaiting || isFounder && c.hasAbsentSpine)
}

// HasPreviousHistory reports whether any spine knows that the group has lost all its disks.
func (c *Client) HasPreviousHistory() bool { return c.inheritedTime != 0 }

// MayBePreviousHistory is false if a spine knows of another history between history and the current one.
func (c *Client) MayBePreviousHistory(history uint64) bool {
	for _, l := range c.links {
		if l.previous.UnixTime != 0 && l.previous.History != history {
			return false
		}
	}
	return true
}

// GetClockTime returns the Unix time that the group announces: wallTime, or the later time on the clock of an earlier history.
func (c *Client) GetClockTime(now clock.Time, wallTime time.Time) uint32 {
	return max(uint32(wallTime.Unix()), c.inherited.getEpoch(now).UnixTime)
}

// GetInheritedTime returns a time after the end of every earlier history on its own clock, or the start of Unix time. It changes
// only with the first answer of a spine.
func (c *Client) GetInheritedTime() time.Time {
	if c.inheritedTime == 0 {
		return time.Unix(0, 0)
	}
	return time.Unix(int64(c.inheritedTime)+1, 0)
}
