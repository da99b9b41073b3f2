package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/core/phone"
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

// errCertified ends the login of a phone that has requested a certificate, and has stored it.
var errCertified = errors.New("the phone has a new certificate")

// Enroll redeems an invitation code through the network, and installs the membership certificate. The
// profile needs a bootstrap file, and no running phone. The first identity that redeems a code may repeat
// that, so it is safe to call Enroll again after any error. The issuer confirms a redemption only after 8 s.
func Enroll(ctx context.Context, profile *Profile, invitationCode string, options Options) error {
	code, err := enrollment.ParseCode(invitationCode)
	if err != nil {
		return err
	}
	store, err := openStore(profile)
	if err != nil {
		return err
	}
	// A cached directory may predate the issuer or its key. Without a slot map, the phone downloads it again.
	cached := store.directory
	store.directory = &topology.Directory{Version: cached.Version, Authorities: cached.Authorities, Regions: cached.Regions}
	err = newPhone(store, identity.Certificate{}, options, &phone.Enrollment{Code: &code}).requestCertificate(ctx)
	if errors.Is(err, ErrDenied) {
		return ErrInvitationRefused
	}
	return err
}

// requestCertificate runs and closes a phone that has a phone.Enrollment.
func (p *Phone) requestCertificate(ctx context.Context) error {
	err := p.Resume(ctx)
	if errors.Is(err, errCertified) {
		err = nil
	}
	return errors.Join(err, p.Close())
}

func (p *Phone) handleCertified(certificate identity.Certificate) {
	p.goOffline(cmp.Or(p.store.profile.storage.Write(membershipFileName, membership.EncodeCertificate(&certificate)), errCertified))
}
