package scenario

import (
	"testing"
	"time"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The gaps outlast both leases, and end at different phases of the phone's backoff.
func TestPhoneWithoutAPushRingsPromptlyAfterALongGap(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call is late", func(t *testing.T) {
		for gapDuration := 175 * time.Second; gapDuration < 190*time.Second; gapDuration += 2 * time.Second {
			network, alice, bob := startSixPortalPair(t, 60*time.Millisecond, 0)
			requirePromptRingAfterGap(t, network, alice, bob, gapDuration)
		}
	})
}
