package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// mayReplacedProcessRing reports whether the login has replaced a process with another storage, whose invites are still valid.
// Missed calls wait meanwhile, for the acknowledgment or for the verdict of that process.
func (g *registration) mayReplacedProcessRing() bool {
	return g.login.hasMetOtherIncarnation && g.tenure != 0 && !g.isTenureAcknowledged
}

// padCallPrefix returns the ID under which a callMemory holds a call of which it knows only prefix.
func padCallPrefix(prefix signaling.CallPrefix) (id CallID) {
	copy(id[:], prefix[:])
	return id
}

// handleForwardedVerdict prevents the report of the call with prefix, for which a replaced process has rung.
func (t *callTable) handleForwardedVerdict(now clock.Time, prefix signaling.CallPrefix) {
	t.memory.remember(now, padCallPrefix(prefix), verdictSilent)
}
