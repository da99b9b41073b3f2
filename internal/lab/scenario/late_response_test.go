package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// The radio delays the first response until the phone has switched its portals twice.
func TestWakeWithASlowRadioRegistersOnceAndCorrectsItsRoundTrip(t *testing.T) {
	t.Parallel()
	network, _, bob := startSixPortalPair(t, 100*time.Millisecond, 0)
	suspendPhone(t, network, bob)
	version, radio := bob.SavedVersion, network.Hold(simnet.From(bob))
	bob.Wake()
	network.Run(time.Second)
	radio.Release()
	network.Run(500 * time.Millisecond)
	bob.RunOnCore(func(core *phone.Phone, _ clock.Time) { require.Less(t, core.GetRoundTrip(), 200*time.Millisecond) })
	network.Run(traceLifetime)
	require.Equal(t, version+1, bob.Version)
	requireOnlyUsedAttachments(t, network, bob)
}

// Each request lets a dishonest portal test the phone's previous address, so only a suspension with a lost packet may cause one.
func TestWakeAfterAConfirmedSuspensionRequestsNoNeighbors(t *testing.T) {
	t.Parallel()
	network, p := startTwoPortalPhone(t, 60*time.Millisecond)
	suspendPhone(t, network, p)
	requests := network.Copy(simnet.From(p), hasSizeOfNeighborRequest)
	p.Wake()
	network.Run(traceLifetime)
	require.Empty(t, requests.Messages)
}
