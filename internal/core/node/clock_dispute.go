package node

import "time"

// ClockDispute is how far the neighbors contradict a router's wall clock, if they are too few to correct it. The zero value is none.
type ClockDispute struct {
	// MaxLead and MaxLag are how far the wall clock is ahead of the earliest neighbor's, and behind the latest one's.
	MaxLead, MaxLag time.Duration
	// IsContradicted is set if most of the neighbors that have stated their time contradict the clock, and not just half.
	IsContradicted bool
}

// ClockMonitor is the part of a Network that compares wall clocks.
type ClockMonitor interface{ GetClockDispute() ClockDispute }
