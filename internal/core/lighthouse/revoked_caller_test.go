package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestAttemptOfARevokedCallerIsNotDeliveredToALaterWake(t *testing.T) {
	knownissue.ExpectFailure(t, "the revoked member's invite is delivered", func(t *testing.T) {
		f := newCallFixture(t)
		f.suspendCallee()
		f.exchange(f.caller, f.newInvite(f.callee))
		addViewRevocation(f.fixture, f.caller)
		f.run(3500 * time.Millisecond)
		isInvite := func(delivery signaling.Delivery) bool { return delivery.Kind == signaling.KindInvite }
		require.False(t, slices.ContainsFunc(f.wakeCallee(testNonce), isInvite), "the revoked member's invite is delivered")
	})
}
