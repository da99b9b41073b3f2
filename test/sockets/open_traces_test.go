package sockets

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestPausedPortalForgetsACall(t *testing.T) {
	requireSocketRenewal(t)
	knownissue.ExpectFailure(t, "the paused portal's socket shows the call", func(t *testing.T) {
		network, members := startMembers(t, 2)
		caller, callee, portals := members[0], members[1], network.ListRouters(topology.Portal)
		defer network.Resume(portals...)
		// A renewal can fall between the call and the pause.
		for callCount, ackedBytes := 0, 0; ackedBytes < maxKeepaliveBytes; callCount++ {
			require.Less(t, callCount, 20, "ss must show a call that has just ended")
			network.Resume(portals...)
			caller.placeRejectedCall(t, callee)
			network.Pause(portals...)
			_, ackedBytes = callee.readSockets(t)
		}
		time.Sleep(audit.FrameRetention)
		_, ackedBytes := callee.readSockets(t)
		require.Less(t, ackedBytes, maxKeepaliveBytes, "the paused portal's socket shows the call")
	})
}
