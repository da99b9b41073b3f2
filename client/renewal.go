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

// renewal is the part of a Phone that keeps its membership current.
type renewal struct {
	// isEnrolling marks a phone that only requests a certificate, and home is that of the request.
	isEnrolling bool
	home        topology.Home
	// checkTime is zero before the first check, so that a phone which runs only briefly renews too.
	checkTime clock.Time
	// cancel ends the request in progress. It is nil if there is none.
	cancel context.CancelFunc
	// expiryWarning is Status.MembershipExpiry.
	expiryWarning time.Time
}

// stopRequest must accompany each change of sockets: a request that continued from a new address would
// link that address to the old one.
func (r *renewal) stopRequest() {
	if r.cancel != nil {
		r.cancel()
	}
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
	// The issuer is in the core. A request during a cut would only delay each suspension.
	isCutOff := p.core.IsCallable() && !p.core.IsHomeReachable(topology.GlobalHome)
	if isCutOff {
		r.stopRequest()
	}
	if p.getState() == lifecycle.StateOnline {
		p.checkMembership(now, isCutOff)
	}
}

// checkMembership starts a renewal if one is due, unless isCutOff is set. It does nothing between two checks.
func (p *Phone) checkMembership(now clock.Time, isCutOff bool) {
	r := &p.renewal
	if r.cancel != nil || now < r.checkTime {
		return
	}
	// A random interval keeps the phones that learn of a new key together from renewing together.
	schedule := p.getMembershipSchedule()
	r.checkTime = now.Add(schedule.CheckInterval/2 + rand.N(schedule.CheckInterval))
	certificate, err := p.store.profile.readCertificate()
	if err != nil {
		p.options.Logger.Warn("cannot check the membership certificate", "error", err)
		return
	}
	p.adoptCertificate(now, &certificate)
	if !isCutOff && isRenewalDue(&certificate, p.store.directory, p.estimateWallTime()) {
		p.startRenewal(certificate)
	}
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

// startRenewal uses a second phone with attachments of its own, so that an issuer which is down delays no roam.
func (p *Phone) startRenewal(certificate identity.Certificate) {
	options, profile, directory, block := p.options, p.store.profile, p.store.knownDirectory, savedBlock{Set: p.route.Set}
	options.Region = cmp.Or(p.regionName, options.Region)
	ctx, cancel := context.WithTimeout(context.Background(), timing.EnrollmentTimeout)
	p.renewal.cancel = cancel
	p.goroutines.Go(func() {
		defer cancel()
		result, err := requestCertificate(ctx, profile, directory, block, certificate, options, &phone.Enrollment{Home: certificate.GetHome()})
		_ = p.runStep(func(now clock.Time) error {
			p.renewal.cancel = nil
			if err == nil {
				err = p.installRenewal(now, &certificate, &result.certificate)
			}
			switch {
			case err == nil:
			case errors.Is(err, context.Canceled):
				p.renewal.checkTime = 0
			default:
				p.options.Logger.Warn("cannot renew the membership; the phone will try again", "error", err)
			}
			return nil
		})
	})
}

// installRenewal replaces previous with renewed, unless the user has installed another certificate meanwhile.
func (p *Phone) installRenewal(now clock.Time, previous, renewed *identity.Certificate) error {
	if installed, err := p.store.profile.readCertificate(); err == nil && installed != *previous {
		p.renewal.checkTime = 0
		return nil
	}
	if err := p.store.writer.writeCertificate(renewed); err != nil {
		return err
	}
	p.adoptCertificate(now, renewed)
	return nil
}
