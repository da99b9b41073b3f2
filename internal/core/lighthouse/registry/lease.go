package registry

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// lease is this replica's permission to route invites and send acknowledgments.
type lease struct {
	group     *group
	store     *store
	scheduler *scheduler
	rejoin    *rejoin
	election  *election

	expiry clock.Time
	// requestTime and renewalTime are the times of the latest request and the next.
	requestTime, renewalTime clock.Time
	// grant takes effect when its read index has been applied. Meanwhile no lease is requested, so a
	// replica that cannot apply entries soon stops delaying the fence.
	grant *leaseGrant
}

func newLease(election *election) *lease {
	return &lease{
		group: election.group, store: election.store, scheduler: election.scheduler, rejoin: election.rejoin, election: election,
		expiry: distantPast, requestTime: distantPast, renewalTime: distantPast,
	}
}

// isHeld reports whether the replica's table is current enough for a leader to route invites. This is the lease rule.
func (l *lease) isHeld(now clock.Time) bool { return now < l.expiry }

func (l *lease) getStart() clock.Time { return l.expiry.Add(-timing.ReadLease) }

// hasNewSpineLink reports whether a link to a spine has started since the latest request for a lease.
func (l *lease) hasNewSpineLink() bool { return l.group.spineLinks.startTime > l.requestTime }

// advance starts a granted lease, and makes a follower renew its lease or probe its leader.
func (l *lease) advance(now clock.Time) {
	if l.grant != nil && l.store.state.AppliedIndex >= l.grant.ReadIndex {
		if !l.rejoin.isComplete {
			l.rejoin.markComplete(now)
		}
		if !l.isHeld(now) {
			l.store.table.leasePeriod++
		}
		l.expiry, l.grant = max(l.expiry, l.grant.RequestTime.Add(timing.ReadLease)), nil
	}
	l.scheduler.requestAdvance(now, l.expiry) // The lighthouse advertises the loss of the lease.
	if l.election.leader != nil {
		l.contactLeader(now, l.election.leader)
	}
}

func (l *lease) contactLeader(now clock.Time, leader *peer) {
	probeTime := l.election.getNextProbeTime(now)
	mayRequest := l.grant == nil && l.rejoin.isDurable
	switch {
	case mayRequest && (now >= min(probeTime, l.renewalTime) || l.hasNewSpineLink()):
		l.group.sendFixed(now, leader, kindLeaseRequest, &leaseRequest{now, l.group.spineLinks.groupCount})
		l.requestTime, l.renewalTime = now, now.Add(timing.ReplicationRetryInterval)
	case now >= probeTime:
		l.group.sendFixed(now, leader, kindProbe, &struct{}{})
	default:
		l.scheduler.requestAdvance(now, l.renewalTime, probeTime)
		return
	}
	l.election.recordProbe(now)
	l.scheduler.hasWork = true
}

func (l *lease) handleGrant(now clock.Time, body []byte) error {
	grant, err := parseExact[leaseGrant](body)
	if err != nil || grant.RequestTime > now {
		return errMalformed
	}
	l.acceptGrant(grant)
	return nil
}

func (l *lease) acceptGrant(grant leaseGrant) {
	if l.grant == nil {
		l.grant, l.scheduler.hasWork = &grant, true
		l.renewalTime = max(l.renewalTime, grant.RequestTime.Add(timing.LeaseRenewalInterval))
	}
}
