package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// A silent call leaves room for another. The caller of that one has its ringback from the commit of the claim on.
func TestClaimedCallRingsAlthoughASilentCallResumesBeforeItsGrant(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	carol := network.AddPhone("carol")
	network.Register(carol)
	first := advanceTo(t, network, alice, bob, stageConnected)
	responses := dropResponses(network, alice)
	require.True(t, network.RunUntil(hasEvent(bob, phone.EventPeerSilent), 3*time.Minute))

	grants := network.Hold(simnet.IsGrant)
	second := carol.Call(bob)
	network.WaitUntil(second.HasRingback)
	responses.Remove()
	require.NoError(t, first.SendMessage(phone.SideCaller, []byte("hello")))
	network.WaitUntil(hasEvent(bob, phone.EventPeerResponsive))
	require.False(t, second.HasRung())

	grants.Release()
	require.True(t, network.RunUntil(second.HasRung, time.Second))
}
