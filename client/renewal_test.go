package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/turnrest"
)

func TestRenewalIsDue(t *testing.T) {
	const day = 24 * time.Hour
	oldAuthority, authority, oldIssuer, issuer := pki.GenerateKey(), pki.GenerateKey(), pki.GenerateKey(), pki.GenerateKey()
	directory := &topology.Directory{
		Authorities: []ed25519.PublicKey{ed25519.PublicKey(oldAuthority[32:]), ed25519.PublicKey(authority[32:])},
		Issuer:      &topology.IssuerDirectory{Lifetime: 100 * day, SigningKeys: [][32]byte{[32]byte(oldIssuer[32:]), [32]byte(issuer[32:])}},
	}
	for name, test := range map[string]struct {
		signer    ed25519.PrivateKey
		remaining time.Duration
		expected  bool
	}{
		"first half":               {issuer, 51 * day, false},
		"second half":              {issuer, 49 * day, true},
		"clock slightly behind":    {issuer, 110 * day, false},
		"clock far behind":         {issuer, 130 * day, true},
		"earlier issuer key":       {oldIssuer, 99 * day, true},
		"authority, long":          {authority, 1000 * day, false},
		"authority, near its end":  {authority, 49 * day, true},
		"earlier key of authority": {oldAuthority, 99 * day, true},
	} {
		certificate, err := identity.IssueCertificate(test.signer, identity.ID{1}, "", time.Now().Add(test.remaining))
		require.NoError(t, err)
		require.Equal(t, test.expected, isRenewalDue(&certificate, directory, time.Now()), name)
		require.False(t, isRenewalDue(&certificate, &topology.Directory{Authorities: directory.Authorities}, time.Now()), name)
	}
}

func TestPhoneWithASlowClockRenewsByTheTimeOfItsLighthouse(t *testing.T) {
	const day = 24 * time.Hour
	for _, turnSecret := range []string{"", "secret"} {
		for clockLag, expected := range map[time.Duration]bool{0: false, 990 * day: true} {
			profile, authority := copyFixture(t), pki.GenerateKey()
			certificate, err := identity.IssueCertificate(authority, profile.privateKey.GetID(), "", time.Now().Add(1000*day))
			require.NoError(t, err)
			require.NoError(t, profile.storage.Write(membershipFileName, membership.EncodeCertificate(&certificate)))
			var log bytes.Buffer
			p, err := Start(profile, Options{
				Logger:       slog.New(slog.NewTextHandler(&log, nil)),
				ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission },
				DialContext:  func(context.Context, string, string) (net.Conn, error) { return nil, os.ErrPermission },
			})
			require.NoError(t, err)
			issuer := turnrest.NewIssuer(&topology.View{TURNSecret: topology.TURNSecret{Text: turnSecret}, HandleEpoch: time.Hour})
			var hasWarning bool
			require.NoError(t, p.runStep(func(now clock.Time) error {
				directory := p.store.directory
				directory.Authorities, directory.HandleEpoch = []ed25519.PublicKey{ed25519.PublicKey(authority[32:])}, time.Hour
				directory.Issuer = &topology.IssuerDirectory{Lifetime: 100 * day, SigningKeys: make([][32]byte, 1)}
				p.lifecycle.Resume(now, func(error) {})
				require.NoError(t, p.lifecycle.UseRegion(now, directory.Regions[0].ID))
				p.handleEvent(now, &phone.Event{Kind: phone.EventRegistered, Version: 1, TURN: issuer.IssueCredential(time.Now().Add(clockLag))})
				p.advanceRenewal(now)
				hasWarning = !p.deriveStatus().MembershipExpiry.IsZero()
				return nil
			}))
			require.NoError(t, p.Close())
			hasTried := strings.Contains(log.String(), "cannot renew the membership") // The core has no attachment.
			require.Equal(t, []bool{expected, expected}, []bool{hasTried, hasWarning}, "TURN secret %q, clock lag %s", turnSecret, clockLag)
		}
	}
}

// IsRenewing reports whether the phone awaits the issuer's reply.
func (p *Phone) IsRenewing() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.core.IsRenewing()
}

// CheckMembershipNearExpiry runs a check of the membership for which the lighthouse's clock leaves remaining of the certificate. It reports whether the
// core has then sent a request for a renewal.
func (p *Phone) CheckMembershipNearExpiry(remaining time.Duration) (isRenewing bool, err error) {
	err = p.runStep(func(now clock.Time) error {
		certificate, err := p.store.profile.readCertificate()
		directory := p.store.directory
		directory.Issuer = &topology.IssuerDirectory{Lifetime: timing.MinMembershipLifetime, SigningKeys: make([][32]byte, 1)}
		issuer := turnrest.NewIssuer(&topology.View{HandleEpoch: directory.HandleEpoch})
		p.media.credential = issuer.IssueCredential(certificate.GetExpiry().Add(-remaining))
		p.renewal.checkTime = 0
		p.advanceRenewal(now)
		isRenewing, directory.Issuer = p.core.IsRenewing(), nil
		return err
	})
	return isRenewing, err
}
