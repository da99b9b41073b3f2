package lighthouse

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// A waiting caller transmits every 3 s. After a receipt its refresh is short: it has neither a box nor a reply handle, because the
// callee's leader holds what both stand for. A short refresh that finds no attempt gets no reply, so the next one has both again.
// See journal/uplink-ledger.md.

// handleShortRefresh serves forward as the callee's group, or else as a transit group.
func (l *Lighthouse) handleShortRefresh(now clock.Time, forward *signaling.Forward, source forwardSource) {
	callee, from, found := l.calls.FindParties(forward.CallID)
	if !found {
		l.transitShortRefresh(now, forward, source)
		return
	}
	caller, isOpened := l.openHandle(handle.KindPeer, from[:])
	if !isOpened || caller.group != source.group {
		l.Metrics.CountDrop("unknown_attempt")
		return
	}
	refresh := *forward
	refresh.Attempt, refresh.From = handle.Attempt{}, caller.reply
	l.deliverInvite(now, &refresh, &callee, source)
}

// transitShortRefresh needs no admission, because it costs no public-key operation and continues an admitted call.
func (l *Lighthouse) transitShortRefresh(now clock.Time, forward *signaling.Forward, source forwardSource) {
	group, original, isCurrent := l.keyring.UnwrapAttempt(&forward.Attempt)
	if !isCurrent || !l.mayTransitTo(group) {
		l.Metrics.CountDrop("unknown_attempt")
		return
	}
	next := *forward
	next.Attempt = original
	l.sendTransit(now, &next, group, source)
}
