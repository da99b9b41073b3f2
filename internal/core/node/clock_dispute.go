package node

// ClockDispute is how far the neighbors contradict a router's wall clock, if they are too few to correct it.
type ClockDispute uint8

const (
	// ClockUndisputed means that the wall clock is usable. Otherwise the router accepts no registration.
	ClockUndisputed ClockDispute = iota
	// ClockTied means that half of the neighbors that have stated their time contradict the clock, and at most half have stated it.
	ClockTied
	// ClockContradicted means that most of those neighbors contradict the clock.
	ClockContradicted
)

// ClockMonitor is implemented by a Network that compares wall clocks.
type ClockMonitor interface{ GetClockDispute() ClockDispute }

// GetClockDispute returns ClockUndisputed unless network is a ClockMonitor.
func GetClockDispute(network Network) ClockDispute {
	if monitor, isMonitor := network.(ClockMonitor); isMonitor {
		return monitor.GetClockDispute()
	}
	return ClockUndisputed
}
