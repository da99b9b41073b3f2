package phone

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestSilentSecondPortalEndsTheWaitAfterARefusedReplacement(t *testing.T) {
	require.LessOrEqual(t, measureOutageAfterRefusedReplacement(t), timing.KeepaliveInterval+10*time.Second)
}

func TestSecondPortalIsWatchedAfterARefusedReplacement(t *testing.T) {
	knownissue.ExpectFailure(t, "time without a portal", func(t *testing.T) {
		require.LessOrEqual(t, measureOutageAfterRefusedReplacement(t), 2*time.Second, "time without a portal")
	})
}

// startRefusedReplacement resets one portal, refuses all handshakes, and silences the other portal after delay.
func startRefusedReplacement(t *testing.T, delay time.Duration) *fixture {
	t.Helper()
	f, request := newRegisteredFixture(t)
	f.run(time.Minute)
	f.handleInitiation = func(_ topology.RouterID, initiation *access.Packet) *access.Packet {
		return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{7}, RetryAfter: timing.MaxQueueWait - time.Second}
	}
	reset := access.Packet{Kind: access.PacketReset, ID: request.session.ID, ResetToken: access.ResetToken{1}}
	f.phone.HandlePacket(f.now, reset.Append(nil))
	f.run(delay)
	portals := f.phone.GetPortals()
	require.Zero(t, slices.Min(portals[:]))
	f.silentPortal = slices.Max(portals[:])
	return f
}

// measureOutageAfterRefusedReplacement returns the longest time from the second portal's fault, which coincides with
// the end of the overload, until the next attachment.
func measureOutageAfterRefusedReplacement(t *testing.T) (maxOutage time.Duration) {
	t.Helper()
	for delay := 15 * time.Second; delay < 5*time.Minute; delay += 7 * time.Second {
		f := startRefusedReplacement(t, delay)
		f.handleInitiation = nil
		portals, faultTime := f.phone.GetPortals(), f.now
		for f.phone.GetPortals() == portals && f.now.Sub(faultTime) < 5*time.Minute {
			f.run(100 * time.Millisecond)
		}
		maxOutage = max(maxOutage, f.now.Sub(faultTime))
	}
	return maxOutage
}
