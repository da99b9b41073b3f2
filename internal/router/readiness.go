package router

import (
	"fmt"

	"github.com/vanterra/mist/internal/core/lighthouse"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
)

// getCondition returns the zero Condition at the other levels.
func (r *Router) getCondition() lighthouse.Condition {
	if core, isLighthouse := r.core.(*lighthouse.Lighthouse); isLighthouse {
		return core.GetCondition(clock.Now())
	}
	return lighthouse.Condition{}
}

// findCause returns the Cause and CauseDetail of a router that is not ready. A cause precedes its
// consequences. Neither names another group, so the result tells no level more than its view does.
func (r *Router) findCause(report *status.Report, view *topology.View, condition lighthouse.Condition) (cause, detail string) {
	switch {
	case report.Draining:
		return "draining", "the router is about to stop"
	case report.AddressError != "":
		return "address_mismatch", report.AddressError
	case report.CertificateError != "":
		return "invalid_certificate", report.CertificateError
	case report.UnlistedSet != "" && r.sockets.RefusesAllWebSockets():
		return "websockets_refused", "the portal cannot erase the traces of WebSockets, and so refuses them all; install websocket-portal.conf"
	case report.UnlistedSet != "" && report.WebSocketCertificateError != "":
		return "no_tls_certificate", report.WebSocketCertificateError
	case condition.HasStaleKeys || r.loop.Mesh.HasStaleKeys():
		return "stale_keys", "the router has missed a key rotation of its group; submit the newest update to it, or wait 2 minutes if it has joined during a rotation"
	}
	for _, level := range []topology.Level{report.Level, report.Level + 1, report.Level - 1} {
		switch healthyCount, totalCount := r.countLinks(view, level); {
		case healthyCount > 0 || totalCount == 0 || level == report.Level && level != topology.Lighthouse:
		case level == report.Level:
			return "no_quorum", "no other member of the group answers"
		default:
			return "no_" + level.String(), fmt.Sprintf("0 of %d neighbors at level %s answer", totalCount, level)
		}
	}
	switch isIsolated := r.isIsolated != nil && r.isIsolated(); {
	case isIsolated && report.Level == topology.Portal:
		return "no_spine", "no relay of the region reaches a spine"
	case isIsolated:
		return "no_lighthouse", "no lighthouse that answers is ready"
	case condition.LacksRevocations:
		return "no_revocation_list", "the lighthouse lacks the revocation list that its topology needs, or is downloading its first; submit the newest revocations.update at a lighthouse"
	case condition.IsRejoining:
		return "rejoining", "the lighthouse has restarted, and waits for the other members and their bindings"
	case condition.LacksLease:
		return "no_lease", "the group has no leader, or the leader does not reach this member"
	case condition.IsDemotionEnding:
		return "demotion", "a demoted member has returned, but does not count toward every quorum yet; stop no other member of the group"
	case condition.IsLossRecent:
		return "recovering", "the group has just resumed after a loss of data, and rings no call that may have rung before it"
	default:
		return "starting", "the router waits for its remaining links"
	}
}

// countLinks counts the trusted neighbors at level. At the router's own level it counts only those of its group.
func (r *Router) countLinks(view *topology.View, level topology.Level) (healthyCount, totalCount int) {
	for _, neighbor := range view.Neighbors {
		if neighbor.Level == level && view.Self.Trusts(&neighbor) && (level != view.Self.Level || neighbor.Group == view.Self.Group) {
			totalCount++
			if r.loop.Mesh.GetPeer(neighbor.ID).Healthy {
				healthyCount++
			}
		}
	}
	return healthyCount, totalCount
}
