package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// hasSizeOfNeighborRequest matches the requests with and without a predecessor.
func hasSizeOfNeighborRequest(message *simnet.Message) bool {
	var packet access.Packet
	const acknowledgmentSize = 2
	request := access.Request{Kind: access.MessageNeighbors}
	return packet.Parse(message.Data) && packet.Kind == access.PacketData && len(packet.Ciphertext)-crypt.TagSize == acknowledgmentSize+len(request.Append(nil))
}

// startTwoPortalPhone returns a phone with a subscription and roundTrip, whose every wake draws the same two portals.
func startTwoPortalPhone(t *testing.T, roundTrip time.Duration) (*simnet.Network, *simnet.Phone) {
	network := startRegion(t, 2, 1, func(p *simnet.Phone) { p.ExtraDelay = roundTrip / 2 })
	p := network.Phones[0]
	suspendPhone(t, network, p)
	p.Wake()
	network.Run(2 * traceLifetime)
	return network, p
}

func TestWakeOfAKilledPhoneLeavesOnlyItsOwnAttachments(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		roundTrip            time.Duration
		killCount, lossCount int
	}{{60 * time.Millisecond, 1, 0}, {60 * time.Millisecond, 3, 0}, {60 * time.Millisecond, 1, 5}, {700 * time.Millisecond, 2, 2}, {2 * time.Second, 1, 0}} {
		t.Run(fmt.Sprintf("round trip %s, %d kills, %d lost", test.roundTrip, test.killCount, test.lossCount), func(t *testing.T) {
			t.Parallel()
			network, p := startTwoPortalPhone(t, test.roundTrip)
			for range test.killCount - 1 {
				p.Wake() // It kills the running process.
				network.WaitUntil(p.IsRegistered)
			}
			if test.lossCount > 0 {
				network.Drop(simnet.From(p), hasSizeOfNeighborRequest).Limit(test.lossCount)
			}
			p.Wake()
			network.Run(traceLifetime + test.roundTrip)
			require.True(t, p.HasTwoBoundPortals())
			requireOnlyUsedAttachments(t, network, p)
		})
	}
}

func TestWakeAfterAKillAndASuspensionLeavesOnlyItsOwnAttachments(t *testing.T) {
	t.Parallel()
	network, p := startTwoPortalPhone(t, 60*time.Millisecond)
	requests := network.Drop(simnet.From(p), hasSizeOfNeighborRequest)
	p.Wake()
	network.WaitUntil(p.IsRegistered)
	suspendPhone(t, network, p)
	requests.Remove()
	p.Wake()
	network.Run(traceLifetime)
	requireOnlyUsedAttachments(t, network, p)
}

func TestWakeAfterUnconfirmedDetachesLeavesOnlyItsOwnAttachments(t *testing.T) {
	t.Parallel()
	network, p := startTwoPortalPhone(t, 2*time.Second)
	detaches := network.Drop(simnet.From(p), hasSizeOfDetach)
	suspendPhone(t, network, p)
	detaches.Remove()
	p.Wake()
	network.Run(traceLifetime + 2*time.Second)
	requireOnlyUsedAttachments(t, network, p)
}

// A second request would name a predecessor, and so link the two addresses.
func TestWakeAtAnotherAddressNamesNoPredecessor(t *testing.T) {
	t.Parallel()
	network, p := startTwoPortalPhone(t, 60*time.Millisecond)
	requests := network.Copy(simnet.From(p), hasSizeOfNeighborRequest)
	p.Wake()
	p.Roam(p.Region)
	network.Run(traceLifetime)
	require.Len(t, requests.Messages, len(network.GetLevel(topology.Portal)))
}

func TestWakeAfterASuspensionRequestsNoNeighbors(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 700 * time.Millisecond} {
		network, p := startTwoPortalPhone(t, roundTrip)
		suspendPhone(t, network, p)
		requests := network.Copy(simnet.From(p), hasSizeOfNeighborRequest)
		p.Wake()
		network.Run(traceLifetime)
		require.False(t, requests.HasMatched())
	}
}
