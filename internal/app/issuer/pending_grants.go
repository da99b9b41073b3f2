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
	grantTimes erasable.Map[enrollment.Ticket, time.Time]
}

// recordGrant reports whether every running lighthouse has had its turn to ping since the first grant of ticket.
func (p *pendingGrants) recordGrant(now time.Time, ticket enrollment.Ticket) (mayReply bool) {
	grantTime, isFound := p.grantTimes.Lookup(ticket)
	if !isFound {
		p.grantTimes.Set(ticket, now)
	}
	return isFound && now.Sub(grantTime) >= timing.MaxServiceCheckPeriod
}

func (p *pendingGrants) removeExpired(now time.Time) {
	p.grantTimes.DeleteFunc(func(_ enrollment.Ticket, grantTime time.Time) bool {
		return now.Sub(grantTime) > timing.EnrollmentTimeout
	})
}
