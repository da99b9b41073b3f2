package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A request that leaves before its second handshake has completed names a reserved token. If that portal has failed, the next attachment is the
// token's successor, because a second registration would show the lighthouses who is in the portal's region. Random loss must cause no redirect,
// whose entry would show a relay the callee's portal. The phone therefore retries a portal that no other reports as lost. See journal/redirects.md.

const (
	// minFailedHandshakeCount handshakes in a row fail by chance in one wake of 100,000, with a loss of 5% in each direction.
	minFailedHandshakeCount = 5
	// maxReservedHandshakeCount bounds the wait for the commit, for a report, and for the measurement that shows the link not to be thin.
	maxReservedHandshakeCount = 10
)

// reserveToken makes secret that of the token which the next request names for the handshake of a.
func (a *attachment) reserveToken(secret access.DeliverySecret) {
	a.deliverySecret, a.token = secret, wire.NewToken(a.portal.ID, wire.UnknownBoot, secret.DeriveDelivery())
}

// reserveSecondToken reserves a token for an ordinary handshake that is the last one in progress. Only its retries can get that token, so
// a late response to the first one still needs a registration.
func (v *portalConnections) reserveSecondToken() {
	for index := range v.attachments {
		a := &v.attachments[index]
		if a.initiator == nil || a.token != (wire.Token{}) || a.initiator.Hello.IsSuccessor || a.isRefused() || !v.attachments[1-index].isEstablished {
			continue
		}
		var secret access.DeliverySecret
		v.phone.host.config.Random.Fill(secret[:])
		a.reserveToken(secret)
		a.unansweredCount = 1
	}
}

// isLastReservation reports whether a has a reserved token, and the other attachment is established.
func (v *portalConnections) isLastReservation(a *attachment) bool {
	return a.initiator != nil && a.token != (wire.Token{}) && v.getEstablished() != 0
}

// isReservedPortalFailed reports whether the handshakes for the reserved token at index have timed out for another reason than random loss.
func (v *portalConnections) isReservedPortalFailed(index int) bool {
	a, failures := &v.attachments[index], v.findFailures()
	isReported := failures != nil && failures.report.Contains(a.portal.ID)
	// Calls can fill a thin link until a portal seems silent.
	return isReported || a.isPortalClosed || a.unansweredCount >= minFailedHandshakeCount && !v.estimate.isThin()
}

// shouldRetryReservedPortal reports whether the phone can wait for another handshake with the portal of the reserved token at index.
func (v *portalConnections) shouldRetryReservedPortal(index int) bool {
	other := &v.attachments[1-index]
	return other.isEstablished && other.unansweredCount < suspectCount && !other.isIsolated &&
		v.attachments[index].unansweredCount < maxReservedHandshakeCount && !v.mayReplaceReservedToken(index)
}

func (v *portalConnections) mayReplaceReservedToken(index int) bool {
	binding := &v.phone.registration.binding
	return binding.reserved.contains(index) && binding.attachments.contains(1-index) && v.isReservedPortalFailed(index)
}

// releaseReservedToken must precede the closing of the handshake at index.
func (v *portalConnections) releaseReservedToken(now clock.Time, index int) {
	if v.mayReplaceReservedToken(index) {
		v.startSuccession(now, index)
		v.attachments[index].unansweredCount = 0 // The next portal gets the first timeout of timing.RoamHandshakeSchedule.
	}
}

// requestLateGrants requests a grant for each proved attachment whose portal may have missed the reply to the registration, as a starting one does.
// That attachment would stay unregistered, which shows the wake in a dump. The relays store nothing for wire.NoRedirectSerial.
func (v *portalConnections) requestLateGrants(now clock.Time) {
	for index := range v.attachments {
		if a := &v.attachments[index]; a.needsGrant && a.proofState == proofConfirmed && !a.isIsolated && v.phone.HasTwoBoundPortals() {
			a.needsGrant = false
			v.createSuccession(index)
			v.requestRedirect(now, index)
		}
	}
}
