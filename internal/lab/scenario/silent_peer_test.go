package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// Each frame shows at a portal for seconds. A peer that goes silent must not make the phone send them for longer than the
// call, and must still learn of the end soon after its outage.
func TestEndOfACallIsNotRepeatedToASilentPeer(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, target := range []stage{stageInviting, stageRinging, stageConnected} {
		for _, side := range sides {
			for _, outageDuration := range []time.Duration{2 * time.Second, 4 * time.Second, 6 * time.Second, 15 * time.Second, 45 * time.Second} {
				if target == stageInviting && side == phone.SideCaller {
					continue // A CANCEL without a session has its own limit.
				}
				runCase(fmt.Sprint(target, " ", sideNames[side], " ", outageDuration), func(t *testing.T) {
					t.Parallel()
					network, alice, bob := startPair(t)
					call := advanceTo(t, network, alice, bob, target)
					parties := [...]*simnet.Phone{phone.SideCaller: alice, phone.SideCallee: bob}
					closer, peer := parties[side], parties[1-side]
					outage := network.Isolate(peer)
					require.NoError(t, call.Hangup(side))
					network.Run(min(outageDuration, timing.ClosingPeriod+100*time.Millisecond))
					sent := network.Copy(simnet.SentBy(closer), isInCall)
					network.Run(max(outageDuration-timing.ClosingPeriod, 0))
					require.False(t, sent.HasMatched())
					outage.Heal()
					// After a long outage the peer may be waiting to repeat a handshake, or its invite.
					timeout := timing.HeartbeatInterval + time.Second
					if outageDuration > 6*time.Second || target == stageInviting {
						timeout = 25 * time.Second
					}
					require.True(t, network.RunUntil(call.HasEnded, timeout))
					if target != stageConnected && side == phone.SideCallee {
						requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonDeclined)
					}
				})
			}
		}
	}
}

func TestHangupIsRepeatedUntilTheLighthouseHasForwardedIt(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	loss := network.Drop(simnet.SentBy(bob), isPastPortal, isInCall)
	require.NoError(t, call.Hangup(phone.SideCallee))
	network.Run(20 * time.Second)
	loss.Remove()
	require.True(t, network.RunUntil(call.HasEnded, 6*time.Second))
}

func TestPeerThatIsBlockedAfterTheHangupStillLearnsOfIt(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call := network.Connect(alice, bob)
	outage := network.Isolate(alice)
	require.NoError(t, call.Hangup(phone.SideCallee))
	bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
	network.Run(6 * time.Second)
	outage.Heal()
	require.True(t, network.RunUntil(call.HasEnded, timing.HeartbeatInterval+time.Second))
}

// startUndisturbedPair is startPair, after which no portal reports the start of the network as a brief outage. That report makes a quiet call probe.
func startUndisturbedPair(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	network, alice, bob = startPair(t)
	network.Run(timing.BriefOutageLifetime)
	return network, alice, bob
}

func TestUndisturbedCallSendsNoFramesBetweenItsProbes(t *testing.T) {
	t.Parallel()
	network, alice, bob := startUndisturbedPair(t)
	network.Connect(alice, bob)
	network.Run(time.Second)
	frames := network.Copy(isInCall)
	network.Run(timing.CallProbeInterval * 3 / 4)
	require.False(t, frames.HasMatched())
}

// An outage that meets a periodic keepalive makes the phone replace a portal, so its first packet afterward may be a handshake's.
func TestHangupArrivesSoonAfterAnOutageAtAnyPhaseOfTheKeepalives(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, outageDuration := range []time.Duration{10 * time.Second, 30 * time.Second} {
		for seed := range uint64(25) {
			runCase(fmt.Sprint(outageDuration, " ", seed), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSeededPair(t, seed)
				network.Run(time.Duration(seed) * time.Second)
				call := network.Connect(alice, bob)
				network.Run(time.Second)
				outage := network.Isolate(alice)
				require.NoError(t, call.Hangup(phone.SideCallee))
				network.Run(outageDuration)
				outage.Heal()
				network.WaitUntil(network.Copy(simnet.To(alice)).HasMatched)
				require.True(t, network.RunUntil(call.HasEnded, timing.HeartbeatInterval+2*time.Second))
			})
		}
	}
}

func TestEndOfACallIsNotRepeatedWhileThePeersGroupIsDown(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "repetitions mark the phone", func(t *testing.T) {
		network, alice, bob := startPair(t)
		call := network.Connect(alice, bob)
		group := getLighthouses(network, alice)
		applyToAll(group, (*simnet.Router).Crash)
		t.Cleanup(func() { applyToAll(group, (*simnet.Router).Restart) })
		require.NoError(t, call.Hangup(phone.SideCallee))
		network.Run(timing.ClosingPeriod + time.Second)
		sent := network.Copy(simnet.SentBy(bob), isInCall)
		network.Run(time.Minute)
		require.False(t, sent.HasMatched(), "repetitions mark the phone")
	})
}
