package phone

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/turnrest"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A lighthouse whose wall clock is ahead denies a valid certificate as expired. A registered phone can tell that from the
// time that its last commit has stated, so a slow wall clock of its own does not delay the denial of an expired one.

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

// isCertificateCurrent reports whether the certificate is valid both by login.validDayCount and by the phone's wall clock.
func (g *registration) isCertificateCurrent(now clock.Time) bool {
	readWallClock := g.phone.host.config.ReadWallClock
	return now.Sub(g.login.startTime) < time.Duration(g.login.validDayCount)*dayDuration &&
		readWallClock != nil && readWallClock().Before(g.phone.config.Certificate.GetExpiry())
}

// handleDenial processes an authentic wire.ReasonDenied. Its RetryAfter is zero unless expiry is the only cause.
func (g *registration) handleDenial(now clock.Time, refusal *wire.Refusal) {
	if refusal.RetryAfter == 0 || g.state != StateRegistered || !g.isCertificateCurrent(now) {
		g.phone.goOffline(EventDenied, ReasonDenied)
	} else if r := g.request; r != nil {
		r.isDenied, r.unansweredCount = true, 0
		r.timer = now.Add(g.phone.host.drawBetween(timing.ExpiryRetryInterval*7/8, timing.ExpiryRetryInterval*9/8))
	}
}
