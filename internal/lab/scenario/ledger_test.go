package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/sim/population"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// linkFrameHeaderSize is what a link adds to each frame. The frames of a busy uplink share the headers of its packets.
const linkFrameHeaderSize = 4

// ledgerTotal counts messages.
type ledgerTotal struct{ count, byteCount int }

// ledger holds the traffic of some calls by kind.
type ledger map[string]ledgerTotal

func (l ledger) add(kind string, count, byteCount int) {
	l[kind] = ledgerTotal{l[kind].count + count, l[kind].byteCount + byteCount}
}

// logMeans logs the traffic of one of callCount calls, and returns its totals.
func (l ledger) logMeans(t *testing.T, title string, callCount int) (count, byteCount float64) {
	var table strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(l)) {
		kindCount, kindByteCount := float64(l[kind].count)/float64(callCount), float64(l[kind].byteCount)/float64(callCount)
		count, byteCount = count+kindCount, byteCount+kindByteCount
		fmt.Fprintf(&table, "%6.2f %6.0f  %s\n", kindCount, kindByteCount, kind)
	}
	t.Logf("%s: %.1f, %.0f bytes\n%s", title, count, byteCount, table.String())
	return count, byteCount
}

// classifyPacket names an access packet by its header and its length, as an observer of the link could.
func classifyPacket(t *testing.T, message *simnet.Message) string {
	var packet access.Packet
	require.True(t, packet.Parse(message.Data))
	direction := map[bool]string{true: "up", false: "down"}[message.From.Level == simnet.PhoneLevel]
	keepaliveSize := len((&access.Request{Kind: access.MessageKeepalive}).Append(nil))
	// The acknowledgment has 2 bytes, or 10 after reordering.
	switch size := len(packet.Ciphertext) - crypt.TagSize - 2; {
	case packet.Kind == access.PacketInitiation || packet.Kind == access.PacketResponse:
		return "handshake " + direction
	case packet.Kind != access.PacketData:
		return "NAT test " + direction
	case size == keepaliveSize || size == keepaliveSize+8:
		return "keepalive or heartbeat " + direction
	case size < keepaliveSize:
		return "acknowledgment, lease, NAT refresh or detach " + direction
	default:
		return "frame " + direction
	}
}

// startSleepingPair returns two suspended phones on the links of workloads/sleeping-cost.toml, without loss.
func startSleepingPair(t *testing.T, seed uint64) (network *simnet.Network, alice, bob *simnet.Phone) {
	shape := simnet.DefaultShape
	shape.SpinesPerGroup = 3
	network = simnet.Start(t, simnet.Config{Seed: seed, Shape: shape})
	oracle.Attach(network)
	addWideAreaDelays(network)
	network.Conditions.AccessDelay, network.Conditions.AccessJitter = 50*time.Millisecond, 40*time.Millisecond
	network.Run(10 * time.Second)
	alice, bob = network.AddPhone("alice"), network.AddPhone("bob")
	bob.PushDelay = 500 * time.Millisecond
	network.Register(alice, bob)
	suspendPhone(t, network, alice)
	suspendPhone(t, network, bob)
	network.Run(15 * time.Second)
	return network, alice, bob
}

// recordSleepingCall adds one complete call between sleeping phones to packets and frames. It has the mean durations
// of workloads/sleeping-cost.toml.
func recordSleepingCall(t *testing.T, seed uint64, packets, frames ledger) {
	network, alice, bob := startSleepingPair(t, seed)
	recordStep := func(name string, action func()) {
		alice.PacketCount, alice.ByteCount, bob.PacketCount, bob.ByteCount = 0, 0, 0, 0
		messages := network.Copy()
		action()
		messages.Remove()
		// Rules do not see the packets that an access link repeats.
		repeated := ledgerTotal{alice.PacketCount + bob.PacketCount, alice.ByteCount + bob.ByteCount}
		for _, message := range messages.Messages {
			switch hop := message.GetHop(); {
			case hop == simnet.PhoneToPortal || hop == simnet.PortalToPhone:
				size := bottleneck.HeaderSize + len(message.Data)
				packets.add(name+": "+classifyPacket(t, message), 1, size)
				repeated = ledgerTotal{repeated.count - 1, repeated.byteCount - size}
			case (hop == simnet.RelayToSpine || hop == simnet.SpineToRelay) && simnet.IsSignaling(message):
				frames.add(fmt.Sprintf("%s: %s, class %d, %d bytes", name, hop, message.Class, len(message.Data)), 1, linkFrameHeaderSize+len(message.Data))
			}
		}
		packets.add(name+": repetition", repeated.count, repeated.byteCount)
	}

	var call *simnet.Call
	recordStep("1 ring", func() {
		description := population.NewSecrets(crypt.Key{}).AppendSDP(nil, population.Token{Call: seed, Author: history.Side(phone.SideCaller)})
		alice.WakeToCall()
		call = startCall(t, alice, bob, simnet.CallOptions{Description: description})
		network.WaitUntil(call.HasRung)
		network.Run(3 * time.Second)
	})
	recordStep("2 talk", func() {
		require.NoError(t, call.Answer())
		network.WaitUntil(call.IsConnected)
		network.Run(5 * time.Second)
	})
	recordStep("3 hang up", func() {
		require.NoError(t, call.Hangup(sides[seed%2]))
		network.Run(2 * time.Second)
	})
	recordStep("4 suspend", func() {
		require.NoError(t, alice.StartSuspension())
		require.NoError(t, bob.StartSuspension())
		network.WaitUntil(alice.IsSuspended, bob.IsSuspended)
		network.Run(10 * time.Second)
	})
}

// TestLedgerOfACallBetweenSleepingPhones logs the figures in journal/call-traffic.md, and fails if a total grows by a few percent.
func TestLedgerOfACallBetweenSleepingPhones(t *testing.T) {
	t.Parallel()
	const callCount = 20
	packets, frames := ledger{}, ledger{}
	for seed := range uint64(callCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { recordSleepingCall(t, seed, packets, frames) })
	}
	packetCount, _ := packets.logMeans(t, "access packets", callCount)
	frameCount, byteCount := frames.logMeans(t, "uplink frames", callCount)
	assert.Less(t, packetCount, 47.5)
	assert.Less(t, frameCount, 22.0)
	assert.Less(t, byteCount, 6300.0)
}
