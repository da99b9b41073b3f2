package phone

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

func TestRecordWithASelfMadeCertificateIsNotReported(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.host.config.ReadWallClock = func() time.Time { return sampleCallTime.Add(dayDuration) }
	f.host.config.ScreenCaller = func(_ *Phone, caller Caller) Screening {
		if caller.Withheld || caller.ID == alice.PrivateKey.GetID() {
			return ScreeningIgnore
		}
		return ScreeningRing
	}
	_, signer, err := ed25519.GenerateKey(f.random)
	require.NoError(t, err)
	caller := newMember(3, "Alice")
	caller.Certificate, err = identity.IssueCertificate(signer, caller.PrivateKey.GetID(), "Alice", time.Unix(1000, 0))
	require.NoError(t, err)
	fragments, _, _ := f.newFragments(&caller, newAttempt(false))
	f.deliver(request, newRecord(fragments[0], signaling.RecordMissed))
	require.Empty(t, f.takeEvents(), "the phone has reported a caller that is no member")
}
