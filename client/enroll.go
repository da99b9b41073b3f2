package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/portallink"
)

// Errors of [Enroll].
var (
	ErrMalformedInvitation = enrollment.ErrMalformedCode
	ErrInvitationRefused   = errors.New("the network refused the invitation code: it is used, expired or of another network, or this identity is revoked")
	ErrNoIssuer            = phone.ErrNoIssuer
	ErrNoOfferedHome       = errors.New("the invitation code offers no regional home")
	ErrUnknownHome         = errors.New("the network does not have that regional home")
	ErrOtherHome           = errors.New("the identity already has another home, and a home never changes")
)

// errCertified ends the login of a phone that has requested a certificate, and has received it.
var errCertified = errors.New("the phone has a new certificate")

// Enroll redeems an invitation code through the network, and installs a membership certificate. A new member gets
// the global home, and a former one keeps its home, which the code must then offer. See also [Profile.ReadHomeOffer]. The profile needs
// no running phone, and a bootstrap file unless the invitation has a portal link, which Enroll adds like [Profile.AddPortalLink].
// The first identity that redeems a code may repeat that,
// so it is safe to call Enroll again after any error.
func Enroll(ctx context.Context, profile *Profile, invitationCode string, options Options) error {
	code, err := profile.acceptInvitation(invitationCode)
	if err != nil {
		return err
	}
	request := &phone.Enrollment{Code: &code}
	if profile.GetAddress().value.Home == code.OfferedHome {
		request.Home = code.OfferedHome
	}
	return redeemInvitation(ctx, profile, request, options)
}

// EnrollInHome is [Enroll] with the regional home that the code offers. The choice is permanent, and a repetition must make the same one.
func EnrollInHome(ctx context.Context, profile *Profile, invitationCode string, options Options) error {
	code, err := profile.acceptInvitation(invitationCode)
	if err != nil {
		return err
	}
	if !code.OfferedHome.IsRegional() {
		return ErrNoOfferedHome
	}
	return redeemInvitation(ctx, profile, &phone.Enrollment{Code: &code, Home: code.OfferedHome}, options)
}

// acceptInvitation returns the code in invitation, and stores its portal links.
func (p *Profile) acceptInvitation(invitation string) (enrollment.Code, error) {
	code, link, err := enrollment.FindInvitation(invitation)
	if err == nil && link != nil { // An invitation of another network must fail, and its link is the trust anchor of a new profile.
		err = p.AddPortalLink(link.Format())
	}
	if err == nil && portallink.CountLinks(invitation) > 1 {
		err = p.AddPortalLink(invitation)
	}
	return code, err
}

func redeemInvitation(ctx context.Context, profile *Profile, request *phone.Enrollment, options Options) (err error) {
	if installed, err := profile.readCertificate(); err == nil && installed.GetHome() != request.Home {
		return fmt.Errorf("%w; a regional member needs a code that offers the same home (`mist issuer invite --offer-home`), and any other home needs a new identity", ErrOtherHome)
	}
	owner, err := acquireProfile(profile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, owner.Close()) }()
	known, err := profile.readKnownDirectory()
	if err != nil {
		return err
	}
	known.removeKeys() // A cached directory may predate the issuer or its key.
	result, err := requestCertificate(ctx, profile, known, savedBlock{}, identity.Certificate{}, options, request)
	if result.encodedDirectory != nil {
		_ = owner.writeDirectory(result.encodedDirectory) // The first login downloads a missing one again.
	}
	if result.block.Set != 0 {
		if state, err := owner.loadState(); err == nil {
			state.Block = result.block
			_ = owner.writeState(state) // The first login then tries the listed portals first.
		}
	}
	switch {
	case errors.Is(err, ErrDenied):
		return ErrInvitationRefused
	case err != nil:
		return err
	default:
		return owner.writeCertificate(&result.certificate)
	}
}

// requestCertificate redeems the code of request, or else renews certificate. It runs a phone that cannot write to profile.
func requestCertificate(
	ctx context.Context, profile profileReader, known knownDirectory, block savedBlock, certificate identity.Certificate, options Options,
	request *phone.Enrollment,
) (*enrollmentResult, error) {
	result := new(enrollmentResult)
	volatile := &store{profile: profile, writer: result, saver: newSaver(options.getLogger()), knownDirectory: known, state: deviceState{Block: block}}
	requester := newPhone(volatile, certificate, options, request)
	requester.renewal.home = request.Home
	err := requester.Resume(ctx)
	if errors.Is(err, errCertified) {
		err = nil
	}
	return result, errors.Join(err, requester.Close())
}

func (p *Phone) handleCertified(now clock.Time, certificate identity.Certificate) {
	if !p.renewal.isEnrolling {
		p.installRenewal(certificate)
		return
	}
	p.lifecycle.GoOffline(now, cmp.Or(p.store.writer.writeCertificate(&certificate), errCertified))
}
