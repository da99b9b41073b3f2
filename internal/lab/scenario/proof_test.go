package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// traceLifetime is the time for which a portal may show a wake.
const traceLifetime = 10 * time.Second

// isPacketTo matches the packets of kind that a portal sends to p.
func isPacketTo(p *simnet.Phone, kind access.PacketKind) simnet.Filter {
	return func(message *simnet.Message) bool {
		var packet access.Packet
		return simnet.To(p)(message) && packet.Parse(message.Data) && packet.Kind == kind
	}
}

// hasSizeOfDetach also matches an empty acknowledgment.
func hasSizeOfDetach(message *simnet.Message) bool {
	var packet access.Packet
	const plaintextSize, bitmapSize = 2 + 1, 8
	return packet.Parse(message.Data) && slices.Contains([]int{plaintextSize, plaintextSize + bitmapSize}, len(packet.Ciphertext)-crypt.TagSize)
}

// startSixPortalPair returns two registered phones in a region whose wakes can switch portals. bob has roundTrip.
func startSixPortalPair(t *testing.T, roundTrip, wallClockOffset time.Duration) (network *simnet.Network, alice, bob *simnet.Phone) {
	shape := simnet.DefaultShape
	shape.PortalsPerRegion = 6
	network = simnet.Start(t, simnet.Config{Shape: shape})
	alice, bob = network.AddPhone("alice"), network.AddPhone("bob")
	bob.ExtraDelay, bob.WallClockOffset = roundTrip/2-network.Conditions.AccessDelay, wallClockOffset
	network.Register(alice, bob)
	return network, alice, bob
}

// requireOnlyUsedAttachments fails unless the portals have exactly the established attachments of p, and all are registered.
func requireOnlyUsedAttachments(t *testing.T, network *simnet.Network, p *simnet.Phone) {
	t.Helper()
	for _, portal := range network.GetLevel(topology.Portal) {
		expected := 0
		if p.IsPowered() && slices.Contains(p.GetPortals(), portal) {
			expected = 1
		}
		count, registeredCount := portal.CountAttachments(p)
		require.Equal(t, []int{expected, expected}, []int{count, registeredCount}, "attachments and registered ones at %s", portal)
	}
}

func TestWakeLeavesNoAbandonedAttachment(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 1200 * time.Millisecond, 3400 * time.Millisecond} {
		for _, radioDelay := range []time.Duration{0, 400 * time.Millisecond, 3500 * time.Millisecond} {
			for _, clockError := range []time.Duration{0, time.Minute} {
				for lostResponseCount := range 2 {
					runCase(fmt.Sprintf("round trip %s, radio %s, clock %s, %d lost", roundTrip, radioDelay, clockError, lostResponseCount), func(t *testing.T) {
						t.Parallel()
						network, alice, bob := startSixPortalPair(t, roundTrip, clockError)
						network.Run(traceLifetime)
						requireOnlyUsedAttachments(t, network, bob) // A first login abandons handshakes too.
						suspendPhone(t, network, bob)
						network.Run(traceLifetime)
						losses := network.Drop(isPacketTo(bob, access.PacketResponse)).Limit(1)
						if lostResponseCount == 0 {
							losses.Remove()
						}
						radio := network.Hold(simnet.From(bob))
						call := alice.Call(bob)
						network.WaitUntil(radio.HasMatched)
						network.Run(radioDelay)
						radio.Release()
						network.WaitUntil(call.HasRung, bob.HasTwoBoundPortals)
						require.Len(t, losses.Messages, lostResponseCount)
						require.NoError(t, call.Cancel())
						network.Run(traceLifetime)
						require.Len(t, bob.GetPortals(), 2)
						requireOnlyUsedAttachments(t, network, bob)
					})
				}
			}
		}
	}
}

// An attachment whose proofs are lost for 2.5 s still outlasts the initial lease, so the other portal can fail.
func TestWakeProvesBothAttachmentsDespiteLosses(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 700 * time.Millisecond, 3400 * time.Millisecond} {
		for survivorIndex := range 2 {
			runCase(fmt.Sprintf("round trip %s, portal %d", roundTrip, survivorIndex), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSixPortalPair(t, roundTrip, 0)
				suspendPhone(t, network, bob)
				network.Run(traceLifetime)
				bob.Wake()
				network.WaitUntil(func() bool { return len(bob.GetPortals()) == 2 })
				portals := bob.GetPortals()
				losses := network.Drop(simnet.From(bob), simnet.To(portals[survivorIndex]), simnet.OfClass(wire.ClassControl), hasPacketKind(access.PacketData))
				network.Run(max(timing.ProofDelay-roundTrip, 0) + 2500*time.Millisecond)
				require.True(t, losses.HasMatched())
				losses.Remove()
				resets := network.Copy(isPacketTo(bob, access.PacketReset))
				network.Run(2 * traceLifetime)
				require.False(t, resets.HasMatched())
				require.True(t, slices.Equal(portals, bob.GetPortals()))
				requireOnlyUsedAttachments(t, network, bob)
				portals[1-survivorIndex].Crash()
				network.Run(time.Second)
				require.True(t, network.RunUntil(alice.Call(bob).HasRung, 2*time.Second+3*roundTrip))
			})
		}
	}
}

func TestLostDetachLeavesNoAttachment(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 1200 * time.Millisecond} {
		for _, ringDuration := range []time.Duration{0, 20 * time.Second} {
			runCase(fmt.Sprintf("round trip %s, ring %s", roundTrip, ringDuration), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSixPortalPair(t, roundTrip, 0)
				suspendPhone(t, network, bob)
				network.Run(traceLifetime)
				call := alice.Call(bob)
				network.WaitUntil(call.HasRung)
				network.Run(ringDuration)
				require.NoError(t, call.Cancel())
				network.WaitUntil(bob.IsIdle)
				detaches := network.Drop(simnet.From(bob), hasSizeOfDetach)
				suspendPhone(t, network, bob)
				require.GreaterOrEqual(t, len(detaches.Messages), 2)
				network.Run(traceLifetime)
				requireOnlyUsedAttachments(t, network, bob)
			})
		}
	}
}

func TestPhoneWhoseSuspensionIsUnansweredKeepsItsAttachments(t *testing.T) {
	t.Parallel()
	network, _, bob := startSixPortalPair(t, 60*time.Millisecond, 0)
	suspendPhone(t, network, bob)
	bob.Wake()
	network.Run(traceLifetime)
	portals := bob.GetPortals()
	network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay))
	resets := network.Copy(isPacketTo(bob, access.PacketReset))
	require.NoError(t, bob.StartSuspension())
	network.Run(2 * traceLifetime)
	require.Equal(t, phone.StateSuspending, bob.GetState())
	require.False(t, resets.HasMatched())
	for _, portal := range portals {
		require.Greater(t, time.Duration(portal.GetLease(bob).Seconds)*time.Second, timing.InitialLeaseDuration)
	}
}
