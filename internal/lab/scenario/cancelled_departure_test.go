package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// dropDetaches starts a suspension of p, and returns when the rule has dropped the first detaches. The rule stays in effect.
func dropDetaches(t *testing.T, network *simnet.Network, p *simnet.Phone) *simnet.Rule {
	const burstSize = 6
	detaches := network.Drop(simnet.From(p), hasSizeOfDetach)
	require.NoError(t, p.StartSuspension())
	network.WaitUntil(func() bool {
		count := len(detaches.Messages)
		return count >= burstSize && detaches.Messages[count-1].Time == detaches.Messages[count-burstSize].Time
	})
	require.Equal(t, phone.StateSuspending, p.GetState())
	return detaches
}

func TestPushDuringADepartureRepeatsTheLostDetaches(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSixPortalPair(t, 1700*time.Millisecond, 0)
	network.Run(traceLifetime)
	dropDetaches(t, network, bob).Remove()
	bob.PushDelay = 0
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Cancel())
	network.Run(traceLifetime)
	requireOnlyUsedAttachments(t, network, bob)
}

func TestLoginDuringADepartureEndsItsPredecessorsIfAllDetachesAreLost(t *testing.T) {
	t.Parallel()
	network, p := startTwoPortalPhone(t, 1700*time.Millisecond)
	detaches := dropDetaches(t, network, p)
	p.LoginWithoutTakeover()
	detaches.Remove()
	network.Run(traceLifetime + 2*time.Second)
	requireOnlyUsedAttachments(t, network, p)
}

func TestAcknowledgmentDuringADeparturePrecedesTheSuspension(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{700 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint("round trip ", roundTrip), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSixPortalPair(t, roundTrip, 0)
			bob.IgnoresPush, bob.DefersAcknowledgments = true, true
			suspendPhone(t, network, bob)
			call := alice.Call(bob)
			network.Run(2 * time.Second)
			require.NoError(t, call.Cancel())
			network.Run(traceLifetime)
			bob.Wake()
			network.Run(2 * traceLifetime)
			require.Equal(t, 1, bob.CountEvents(phone.EventCallReport))

			waitForDeparture(t, network, bob)
			bob.AcknowledgeCalls()
			network.WaitUntil(bob.IsSuspended)
			network.Run(roundTrip)
			requireOnlyUsedAttachments(t, network, bob)
			bob.Wake()
			network.Run(2 * traceLifetime)
			require.Equal(t, 1, bob.CountEvents(phone.EventCallReport))
		})
	}
}

// A second registration and its fence would keep frames on the link for over traceLifetime after the call.
func TestInterruptedDepartureRegistersOnce(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(alice, bob *simnet.Phone){
		"push":  func(alice, bob *simnet.Phone) { alice.Call(bob) },
		"login": func(_, bob *simnet.Phone) { bob.LoginWithoutTakeover() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSixPortalPair(t, 1700*time.Millisecond, 0)
			network.Run(traceLifetime)
			waitForDeparture(t, network, bob)
			version := bob.Version
			bob.PushDelay = 0
			interrupt(alice, bob)
			network.Run(2 * traceLifetime)
			require.True(t, bob.HasTwoBoundPortals())
			require.Equal(t, version+1, bob.Version)
		})
	}
}
