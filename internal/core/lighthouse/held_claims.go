package lighthouse

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxHeldClaims exceeds the claims of one group in twice timing.StandbyRequestLifetime at the design load.
const maxHeldClaims = 4096

// heldClaim is a claim that has arrived during an election. On a long path the phone's retransmission would ring too late.
type heldClaim struct {
	// origin has no payload.
	origin    requestContext
	sender    handlePlaintext
	plaintext []byte
}

// holdClaim keeps submission for the next leader if it is a claim, and otherwise counts it as dropped for metricReason.
func (l *Lighthouse) holdClaim(now clock.Time, origin *requestContext, sender *handlePlaintext, submission *signaling.Submission, metricReason string) {
	if submission.Kind != signaling.KindClaim || len(l.heldClaims) == maxHeldClaims {
		l.Metrics.CountDrop(metricReason)
		return
	}
	held := &heldClaim{origin: *origin, sender: *sender, plaintext: submission.Append(nil)}
	held.origin.payload, held.origin.isFromMember, held.origin.deadline = nil, false, min(origin.deadline, now.Add(timing.StandbyRequestLifetime))
	l.heldClaims = append(l.heldClaims, held)
}

// advanceHeldClaims routes the held claims again once a leader can serve them, and erases the expired ones. It returns when Advance must run again.
func (l *Lighthouse) advanceHeldClaims(now clock.Time) clock.Time {
	if len(l.heldClaims) == 0 {
		return clock.Never
	}
	_, hasLeader := l.findLeader()
	if l.replica.IsLeader() {
		hasLeader = l.replica.HasLease(now)
	}
	next := clock.Never
	for len(l.heldClaims) > 0 {
		held := l.heldClaims[0]
		switch {
		case now >= held.origin.deadline:
			l.Metrics.CountDrop("no_leader")
		case hasLeader:
			l.routeSubmission(now, &held.origin, &held.sender, held.plaintext)
			next = now // The replica must propose the claim.
		default:
			return held.origin.deadline
		}
		clear(held.plaintext)
		*held, l.heldClaims[0], l.heldClaims = heldClaim{}, nil, l.heldClaims[1:]
	}
	return next
}
