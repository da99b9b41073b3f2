package phone

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/turnrest"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestOnlyADenialForAnExpiryThatBothClocksContradictIsRetried(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		retryAfter, phoneTimeToExpiry, lighthouseTimeToExpiry time.Duration
		isFinal                                               bool
	}{
		"valid":                       {timing.ExpiryRetryInterval, 3 * day, 3 * day, false},
		"revoked":                     {0, 3 * day, 3 * day, true},
		"expired by the phone's time": {timing.ExpiryRetryInterval, 0, 3 * day, true},
		"expired by the last commit":  {timing.ExpiryRetryInterval, 3 * day, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newRegisteredFixture(t)
			expiry := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
			certificate, err := identity.IssueCertificate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), f.phone.config.PrivateKey.GetID(), "Bob", expiry)
			require.NoError(t, err)
			f.phone.config.Certificate = certificate
			f.phone.host.config.ReadWallClock = func() time.Time { return expiry.Add(-test.phoneTimeToExpiry) }
			credential := new(turnrest.Issuer).IssueCredential(expiry.Add(-test.lighthouseTimeToExpiry))
			f.phone.registration.recordLighthouseTime(f.now, &credential)
			f.phone.RefreshRegistration(f.now)

			f.deliver(f.takeRequest(), signaling.Delivery{Kind: signaling.KindRefusal, Refusal: wire.Refusal{Reason: wire.ReasonDenied, RetryAfter: test.retryAfter}})
			require.Equal(t, test.isFinal, f.phone.GetState() == StateOffline)
			require.False(t, f.phone.IsCallable())
		})
	}
}
