package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Errors of [Enroll].
var (
	ErrMalformedInvitation = enrollment.ErrMalformedCode
	ErrInvitationRefused   = errors.New("the network refused the invitation code: it is used, expired or of another network, or this identity is revoked")
	ErrNoIssuer            = phone.ErrNoIssuer
)

// errCertified ends the login of a phone that has requested a certificate, and has received it.
var errCertified = errors.New("the phone has a new certificate")

// Enroll redeems an invitation code through the network, and installs the membership certificate. The
// profile needs a bootstrap file, and no running phone. The first identity that redeems a code may repeat
// that, so it is safe to call Enroll again after any error.
func Enroll(ctx context.Context, profile *Profile, invitationCode string, options Options) (err error) {
	code, err := enrollment.ParseCode(invitationCode)
	if err != nil {
		return err
	}
	owner, err := acquireProfile(profile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, owner.Close()) }()
	cached, err := profile.readDirectory()
	if err != nil {
		return err
	}
	// A cached directory may predate the issuer or its key. Without a slot map, the phone downloads it again.
	directory := &topology.Directory{Version: cached.Version, Authorities: cached.Authorities, Regions: cached.Regions}
	result, err := requestCertificate(ctx, profile, directory, identity.Certificate{}, options, &code)
	if result.signedDirectory != nil {
		_ = owner.writeDirectory(result.signedDirectory) // The first login downloads a missing one again.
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

// requestCertificate redeems code, or renews certificate if code is nil. It runs a phone that cannot write to profile.
func requestCertificate(
	ctx context.Context, profile profileReader, directory *topology.Directory, certificate identity.Certificate, options Options, code *enrollment.Code,
) (*enrollmentResult, error) {
	result := new(enrollmentResult)
	volatile := &store{profile: profile, writer: result, saver: newSaver(options.getLogger()), directory: directory}
	requester := newPhone(volatile, certificate, options, &phone.Enrollment{Code: code})
	err := requester.Resume(ctx)
	if errors.Is(err, errCertified) {
		err = nil
	}
	return result, errors.Join(err, requester.Close())
}

func (p *Phone) handleCertified(now clock.Time, certificate identity.Certificate) {
	p.lifecycle.GoOffline(now, cmp.Or(p.store.writer.writeCertificate(&certificate), errCertified))
}
