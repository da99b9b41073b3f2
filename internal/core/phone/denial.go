package phone

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/turnrest"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A lighthouse whose wall clock is ahead denies a valid certificate as expired. A phone doubts that only if a second clock supports its
// own, so a slow wall clock does not delay the denial of an expired one. For a registered phone that is the time which its last commit
// has stated, and for any other that of its portals.

const (
	dayDuration = 24 * time.Hour
	// lighthouseTimeError covers the rounding of a credential's issue time, and the clock error that a lighthouse tolerates.
	lighthouseTimeError = timing.TURNCredentialPeriod + time.Hour
)

// recordLighthouseTime sets login.validDayCount from the credential in a commit that has arrived at now.
func (g *registration) recordLighthouseTime(now clock.Time, credential *turnrest.Credential) {
	g.login.validDayCount = 0
	if *credential != (turnrest.Credential{}) {
		loginTime := credential.GetIssueTime(g.phone.directory.HandleEpoch).Add(lighthouseTimeError - now.Sub(g.login.startTime))
		g.login.validDayCount = uint8(min(max(g.phone.config.Certificate.GetExpiry().Sub(loginTime)/dayDuration, 0), math.MaxUint8))
	}
}

// recordPortalTime follows each handshake.
func (v *portalConnections) recordPortalTime(index int, handshakeResponse *access.HandshakeResponse) {
	v.attachments[index].isCertificateValid = time.Unix(int64(handshakeResponse.UnixTime), 0).Add(lighthouseTimeError).Before(v.phone.config.Certificate.GetExpiry())
}

// isCertificateCurrent reports whether the certificate is valid both by the phone's wall clock and by the second clock.
func (g *registration) isCertificateCurrent(now clock.Time) bool {
	isValid := g.phone.visit.attachments[0].isCertificateValid || g.phone.visit.attachments[1].isCertificateValid
	if g.state == StateRegistered {
		isValid = now.Sub(g.login.startTime) < time.Duration(g.login.validDayCount)*dayDuration
	}
	readWallClock := g.phone.host.config.ReadWallClock
	return isValid && readWallClock != nil && readWallClock().Before(g.phone.config.Certificate.GetExpiry())
}

// handleDenial processes an authentic wire.ReasonDenied. Its RetryAfter is zero unless expiry is the only cause.
func (g *registration) handleDenial(now clock.Time, refusal *wire.Refusal) {
	if refusal.RetryAfter == 0 || g.state == StateLoggingOut || !g.isCertificateCurrent(now) {
		g.phone.goOffline(EventDenied, ReasonDenied)
	} else if r := g.request; r != nil {
		r.isDenied, r.isPaused, r.unansweredCount = true, true, 0
		r.timer = now.Add(g.phone.host.drawBetween(timing.ExpiryRetryInterval*7/8, timing.ExpiryRetryInterval*9/8))
	}
}
