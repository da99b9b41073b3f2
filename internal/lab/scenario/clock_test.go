package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// takeOverSilently registers a new device of callee's identity, of which callee does not learn.
func takeOverSilently(network *simnet.Network, callee *simnet.Phone) *simnet.Phone {
	network.Drop(simnet.To(callee), isInCall)
	tablet := callee.AddDevice()
	network.Register(tablet)
	return tablet
}

func TestSlewedClockDoesNotExtendAnInvite(t *testing.T) {
	t.Parallel()
	const chronySlewLimitPPM = 83_333
	network, alice, bob := startPair(t)
	bob.SlewClock(-chronySlewLimitPPM)
	network.Run(10 * time.Second)
	requireNoRingAfterTakeover(t, network, alice, bob)
}

// requireNoRingAfterTakeover delays an invite on the callee's access link across a takeover.
func requireNoRingAfterTakeover(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone) {
	t.Helper()
	held, claimCount := network.Hold(simnet.To(callee), isInvite), callee.ClaimCount
	startCall(t, caller, callee, simnet.CallOptions{Timeout: 300 * time.Millisecond})
	network.WaitUntil(held.HasMatched)
	takeOverSilently(network, callee)

	held.Release()
	network.Run(timing.FrameLifetime)
	require.Equal(t, claimCount, callee.ClaimCount, "the stale invite was accepted")
}

func TestStoppedClockDoesNotExtendALease(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(6) {
		runCase(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			group := getLighthouses(network, bob)
			paused := group[seed%3]
			// The resumed member is not ready, so it gets invites only from a group that reaches no other.
			network.Separate(simnet.ToNodes(getLighthouses(network, alice)...), simnet.ToNodes(group[(seed+1)%3], group[(seed+2)%3]))
			network.Run(2 * timing.LinkQuarantineTime)
			paused.StopClock()
			takeOverSilently(network, bob)
			network.Run(time.Duration(seed) * 2 * time.Second)
			if seed%2 == 0 {
				// No neighbor then remembers the clock from before the pause.
				for _, spine := range network.GetLevel(topology.Spine) {
					spine.Restart()
				}
			}
			network.Separate(simnet.ToNodes(paused), simnet.ToNodes(group...))
			network.Drop(isInvite, simnet.AtHop(simnet.LighthouseToSpine), func(message *simnet.Message) bool { return message.From != &paused.Machine })
			received := network.Copy(isInvite, simnet.To(paused))
			paused.Resume()

			for range 30 {
				startCall(t, alice, bob, simnet.CallOptions{Timeout: 50 * time.Millisecond})
				network.Run(timing.ReadLease / 45)
				require.Zero(t, bob.ClaimCount, "the stale invite was accepted")
			}
			require.True(t, received.HasMatched(), "no invite reached %s, so the test shows nothing", paused)
		})
	}
}

func TestStoppedClockDoesNotExtendAnInvite(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, hop := range []simnet.Hop{simnet.LighthouseToSpine, simnet.SpineToRelay, simnet.RelayToPortal} {
		for _, pause := range []time.Duration{0, 5 * time.Second, 20 * time.Second} {
			for _, inputDelay := range []time.Duration{0, 1500 * time.Millisecond} {
				runCase(fmt.Sprint(hop, " ", pause, " ", inputDelay), func(t *testing.T) {
					t.Parallel()
					network, alice, bob := startPair(t)
					sent := network.Copy(isInvite, simnet.AtHop(hop))
					startCall(t, alice, bob, simnet.CallOptions{Timeout: 100 * time.Millisecond})
					network.WaitUntil(sent.HasMatched)
					alice.PowerOff() // A CANCEL would make the delayed invite harmless.
					sender, paused := sent.Messages[0].From, sent.Messages[0].To
					network.Drop(isInvite, func(message *simnet.Message) bool {
						return message.From.Level == paused.Level && message.From != paused
					})
					partition := network.Separate(simnet.ToNodes(sender), simnet.ToNodes(paused))
					paused.StopClock()
					takeOverSilently(network, bob)
					network.Run(pause)

					paused.Resume()
					network.Run(inputDelay)
					partition.Heal()
					network.Run(timing.FrameLifetime)
					require.Zero(t, bob.ClaimCount, "the stale invite was accepted")
				})
			}
		}
	}
}

func TestPhoneNoticesAStopOfItsOwnClockAtItsNextKeepalive(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.StopClock()
	network.Run(10 * time.Second)
	bob.Resume()
	network.Run(2 * timing.KeepaliveInterval)
	requireRing(t, network, alice, bob)
	requireNoRingAfterTakeover(t, network, alice, bob)
}

// The relay's replies to the spine's probes arrive seconds late. Their round trips began after the stop, but are
// too long to reveal it, so they must not confirm the deadlines that arrive with them. The oracle checks those
// deadlines, and the explorer's TestScenarioMutants that this test can fail.
func TestPartitionDoesNotHideAStoppedClock(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(12) {
		runCase(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			const stopDuration = 600 * time.Millisecond
			spines := []*simnet.Router{network.GetGroup(topology.Spine, 1)[0], network.GetGroup(topology.Spine, 2)[0]}
			partition := network.Block(simnet.ToNodes(network.GetGroup(topology.Relay, alice.Region)...), simnet.ToNodes(network.GetLevel(topology.Spine)...))
			startCalls := func() {
				for range 6 {
					startCall(t, alice, bob, simnet.CallOptions{Timeout: 100 * time.Millisecond})
					network.Run(150 * time.Millisecond)
				}
			}
			startCalls()
			for _, spine := range spines {
				spine.StopClock()
			}
			network.Run(stopDuration)
			for _, spine := range spines {
				spine.Resume()
			}
			for _, relay := range network.GetGroup(topology.Relay, bob.Region) {
				relay.Restart() // The spines then probe all their links, and replace those that reveal the stop.
			}
			startCalls()
			// The relays give up, so that even their last packet is delayed for longer than the stop.
			network.Run(timing.LinkCloseTimeout - 2*stopDuration)

			partition.Heal()
			network.Run(timing.FrameLifetime)
			requireRing(t, network, alice, bob)
		})
	}
}

// The caller's sample of its portal's clock predates the stop, so its deadline is late by stopDuration on any link that
// has started since. The oracle checks the invite's age. Restarted relays cannot tell the portal about the stop.
func TestStoppedPortalClockDoesNotExtendACallersDeadline(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	const stopDuration = 4 * time.Second
	for seed := range uint64(6) {
		runCase(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			network.Run(timing.ProofDelay + 2*timing.ProofInterval)
			portals := network.GetGroup(topology.Portal, alice.Region)
			for _, portal := range portals {
				portal.StopClock()
			}
			network.Run(stopDuration)
			if seed%2 == 0 {
				for _, relay := range network.GetGroup(topology.Relay, alice.Region) {
					relay.Restart()
				}
			}
			for _, portal := range portals {
				portal.Resume()
			}
			held := network.Hold(isInvite, simnet.AtHop(simnet.PhoneToPortal))
			startCall(t, alice, bob, simnet.CallOptions{Timeout: 100 * time.Millisecond})
			require.True(t, held.HasMatched())
			held.Remove()
			cancels := network.Drop(isInvite, simnet.From(alice)) // One that overtook the invite would prevent the claim.
			network.Drop(hasSizeOfDetach, simnet.From(alice))     // So would a detach.
			network.Run(stopDuration)

			held.Release()
			network.Run(timing.LinkQuarantineTime)
			require.Zero(t, bob.ClaimCount, "the stale invite was accepted")
			cancels.Remove()
			requireRing(t, network, alice, bob)
		})
	}
}

// A portal that has lost all its links cannot rule out a stop of its clock, and refuses the next invite of each phone.
func TestCallRingsAfterAllRelaysOfTheCallerRestart(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(6) {
		runCase(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			network.Run(timing.ProofDelay + 2*timing.ProofInterval)
			for _, relay := range network.GetGroup(topology.Relay, alice.Region) {
				relay.Restart()
			}
			network.Run(3 * time.Second)

			call := startCall(t, alice, bob, simnet.CallOptions{})
			network.Run(2 * time.Second)
			require.Len(t, getRingNames(call), 1)
		})
	}
}
