package lighthouse

import "github.com/vanterra/mist/internal/protocol/clock"

// Condition is what a lighthouse's readiness depends on, apart from its links.
type Condition struct{ HasStaleKeys, IsRejoining, LacksLease, LacksRevocations, IsLossRecent, IsDemotionEnding bool }

// GetCondition lets a driver explain why the lighthouse is not ready.
func (l *Lighthouse) GetCondition(now clock.Time) Condition {
	return Condition{
		HasStaleKeys: l.Network.HasStaleKeys(), IsRejoining: !l.replica.IsComplete(), LacksLease: !l.replica.HasLease(now), LacksRevocations: !l.hasRevocations,
		IsLossRecent: l.replica.IsLossRecent(now), IsDemotionEnding: l.replica.IsDemotionEnding(),
	}
}

// HasLease implements node.RevocationEnforcer.
func (l *Lighthouse) HasLease(now clock.Time) bool { return l.replica.HasLease(now) }
