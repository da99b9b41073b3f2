package issuer

import (
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// pendingGrants holds when this process first granted each recent redemption. A reply brings its checkpoint to only one
// lighthouse, which may be down when a disk snapshot is restored. The others get it with their next pings.
type pendingGrants struct {
	byTicket erasable.Map[enrollment.Ticket, pendingGrant]
}

type pendingGrant struct {
	grantTime time.Time
	// sequence is that of a checkpoint which includes the redemption.
	sequence uint64
}

// recordGrant reports whether every running lighthouse has had its turn to ping since the first grant of ticket, and a
// quorum of w holds its checkpoint.
func (p *pendingGrants) recordGrant(now time.Time, ticket enrollment.Ticket, w *witnesses) (mayReply bool) {
	grant, isFound := p.byTicket.Lookup(ticket)
	if !isFound {
		p.byTicket.Set(ticket, pendingGrant{now, w.getLatestSequence()})
	}
	return isFound && now.Sub(grant.grantTime) >= timing.MaxServiceCheckPeriod && w.hasQuorum(grant.sequence)
}

func (p *pendingGrants) removeExpired(now time.Time) {
	p.byTicket.DeleteFunc(func(_ enrollment.Ticket, grant pendingGrant) bool {
		return now.Sub(grant.grantTime) > timing.EnrollmentTimeout
	})
}
