package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

var errNoRenewal = errors.New("the issuer has not answered, or the network has refused the request")

// renewal is the part of a Phone that keeps its membership current.
type renewal struct {
	// isEnrolling marks a phone that only requests a certificate, and home is that of the request.
	isEnrolling bool
	home        topology.Home
	// checkTime is zero before the first check, so that a phone which runs only briefly renews too.
	checkTime clock.Time
	// previous is the certificate whose successor the core has requested, or nil.
	previous *identity.Certificate
	// cancel is set while a goroutine obtains or stores the successor.
	cancel context.CancelFunc
	// expiryWarning is Status.MembershipExpiry.
	expiryWarning time.Time
}

// repeatRequest makes the next check due if a request is in progress. It must accompany each change of keys, and of sockets:
// a request that continued from a new address would link that address to the old one.
func (r *renewal) repeatRequest() {
	if r.previous != nil {
		r.previous, r.checkTime = nil, 0
	}
	if r.cancel != nil {
		r.cancel()
	}
}

// isRenewalPending includes a check that is due, so that its result does not depend on the order within a step.
func (p *Phone) isRenewalPending(now clock.Time) bool {
	return p.core.IsRenewing() || p.renewal.cancel != nil || p.getState() == lifecycle.StateOnline && p.isRenewalCheckDue(now)
}

// isRenewalCheckDue waits for a download, because the new directory may have other keys.
func (p *Phone) isRenewalCheckDue(now clock.Time) bool {
	return p.renewal.previous == nil && p.renewal.cancel == nil && now >= p.renewal.checkTime && !p.core.IsDownloading()
}

func (p *Phone) getMembershipSchedule() timing.MembershipSchedule {
	if issuer := p.store.directory.Issuer; issuer != nil {
		return timing.GetMembershipSchedule(issuer.Lifetime)
	}
	return timing.GetMembershipSchedule(timing.DefaultMembershipLifetime)
}

func (p *Phone) advanceRenewal(now clock.Time) {
	r := &p.renewal
	if r.isEnrolling && p.getState() == lifecycle.StateLoggingIn && p.store.isComplete() {
		if _, hasHome := p.store.directory.GetHome(r.home); !hasHome {
			p.lifecycle.GoOffline(now, ErrUnknownHome)
		} else if p.store.directory.Issuer == nil {
			p.lifecycle.GoOffline(now, ErrNoIssuer)
		}
	}
	if r.previous != nil && !p.core.IsRenewing() {
		r.previous = nil
		p.handleRenewalFailure(now, errNoRenewal)
	}
	if p.getState() == lifecycle.StateOnline {
		// The issuer is in the core. A request during a cut would only delay each suspension.
		p.checkMembership(now, p.core.IsCutOffFrom(topology.GlobalHome))
	}
}

// checkMembership starts a renewal if one is due, unless isCutOff is set. It does nothing between two checks.
func (p *Phone) checkMembership(now clock.Time, isCutOff bool) {
	if !p.isRenewalCheckDue(now) {
		return
	}
	p.renewal.scheduleCheck(now, p.getMembershipSchedule().CheckInterval)
	certificate, err := p.store.profile.readCertificate()
	if err != nil {
		p.options.Logger.Warn("cannot check the membership certificate", "error", err)
		return
	}
	p.adoptCertificate(now, &certificate)
	switch {
	case isCutOff || !isRenewalDue(&certificate, p.store.directory, p.estimateWallTime()):
	case p.getState() == lifecycle.StateOffline:
		p.startOfflineRenewal(certificate)
	default:
		if err := p.core.StartRenewal(now); err != nil {
			p.handleRenewalFailure(now, err)
			return
		}
		p.renewal.previous = &certificate
	}
}

func (p *Phone) handleRenewalFailure(now clock.Time, err error) {
	p.options.Logger.Warn("cannot renew the membership; the phone will try again", "error", err)
	p.renewal.scheduleCheck(now, min(p.getMembershipSchedule().CheckInterval, timing.RenewalRetryInterval))
}

// scheduleCheck draws the delay around meanInterval, so that the phones that learn of a new key together do not renew together.
func (r *renewal) scheduleCheck(now clock.Time, meanInterval time.Duration) {
	r.checkTime = now.Add(meanInterval/2 + rand.N(meanInterval))
}

// estimateWallTime returns the later of the phone's time and that of the latest registration at its lighthouse, whose clock
// decides when the membership ends.
func (p *Phone) estimateWallTime() time.Time {
	if issueTime := p.media.credential.GetIssueTime(p.store.directory.HandleEpoch); issueTime.After(time.Now()) {
		return issueTime
	}
	return time.Now()
}

func (p *Phone) adoptCertificate(now clock.Time, certificate *identity.Certificate) {
	p.core.SetCertificate(now, *certificate)
	p.updateExpiryWarning(certificate)
}

func (p *Phone) updateExpiryWarning(certificate *identity.Certificate) {
	p.renewal.expiryWarning = time.Time{}
	if getRemainingTime(certificate, p.estimateWallTime()) < p.getMembershipSchedule().WarningPeriod {
		p.renewal.expiryWarning = certificate.GetExpiry()
	}
}

// getRemainingTime omits the time that a regional membership keeps in reserve for a cut.
func getRemainingTime(certificate *identity.Certificate, wallTime time.Time) time.Duration {
	return certificate.GetExpiry().Add(-enrollment.GetExtension(certificate.GetHome())).Sub(wallTime)
}

// isRenewalDue reports whether certificate expires soon, or its signer has a successor. An issuer's certificate
// that seems to last too long is also due, because the phone's clock may be far behind.
func isRenewalDue(certificate *identity.Certificate, directory *topology.Directory, wallTime time.Time) bool {
	if directory.Issuer == nil {
		return false
	}
	remaining, period := getRemainingTime(certificate, wallTime), timing.GetMembershipSchedule(directory.Issuer.Lifetime).RenewalPeriod
	if certificate.Verify(directory.ListMemberSigners()[:1]) {
		return remaining < period || remaining > directory.Issuer.Lifetime+period/2
	}
	return remaining < period || !certificate.Verify(directory.Authorities[len(directory.Authorities)-1:])
}

// startOfflineRenewal uses a second phone with attachments of its own. No push can cause that, because the phone has no registration.
func (p *Phone) startOfflineRenewal(certificate identity.Certificate) {
	options, profile, directory, block := p.options, p.store.profile, p.store.knownDirectory, savedBlock{Set: p.route.Set}
	options.Region = cmp.Or(p.regionName, options.Region)
	p.completeRenewal(certificate, func(ctx context.Context) (identity.Certificate, error) {
		result, err := requestCertificate(ctx, profile, directory, block, certificate, options, &phone.Enrollment{Home: certificate.GetHome()})
		return result.certificate, err
	})
}

// installRenewal takes the result of the core's request, unless the next check will repeat that.
func (p *Phone) installRenewal(renewed identity.Certificate) {
	if previous := p.renewal.previous; previous != nil {
		p.renewal.previous = nil
		p.completeRenewal(*previous, func(context.Context) (identity.Certificate, error) { return renewed, nil })
	}
}

// completeRenewal stores the result of obtainSuccessor outside a step, because a write can stall, and then adopts the profile's certificate.
func (p *Phone) completeRenewal(previous identity.Certificate, obtainSuccessor func(context.Context) (identity.Certificate, error)) {
	ctx, cancel := context.WithTimeout(context.Background(), timing.EnrollmentTimeout)
	p.renewal.cancel = cancel
	p.goroutines.Go(func() {
		defer cancel()
		certificate, err := obtainSuccessor(ctx)
		if err == nil {
			certificate, err = p.storeRenewal(&previous, &certificate)
		}
		_ = p.runStep(func(now clock.Time) error {
			p.renewal.cancel = nil
			switch {
			case err == nil:
				p.adoptCertificate(now, &certificate)
			case errors.Is(err, context.Canceled):
				p.renewal.checkTime = 0
			default:
				p.handleRenewalFailure(now, err)
			}
			return nil
		})
	})
}

// storeRenewal replaces previous with renewed, unless the user has installed another certificate meanwhile. It returns the one in the profile.
func (p *Phone) storeRenewal(previous, renewed *identity.Certificate) (identity.Certificate, error) {
	if installed, err := p.store.profile.readCertificate(); err == nil && installed != *previous {
		return installed, nil
	}
	return *renewed, p.store.writer.writeCertificate(renewed)
}
