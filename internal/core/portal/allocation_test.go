package portal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// countingSocket counts packets without copying them.
type countingSocket struct{ packetCount int }

func (s *countingSocket) SendPacket(access.Endpoint, []byte) { s.packetCount++ }

func TestFramesLeaveNoCopyOnTheHeap(t *testing.T) {
	const frameCount = 8
	f, socket := newFixture(t), new(countingSocket)
	phone, departed := f.attach(), f.attach()
	// The pool of unacknowledged frames grows on demand, and erases what is returned to it.
	for range 2 * frameCount {
		f.deliver(departed, 0)
	}
	f.sent = nil
	f.sendRequest(departed, &access.Request{Kind: access.MessageDetach})
	f.socket = socket
	request := access.Request{Kind: access.MessageFrame, Class: wire.ClassInvite, Deadline: clock.Never, Payload: make([]byte, 100)}
	var packets [][]byte
	for range frameCount {
		packets = append(packets, phone.session.Seal(nil, request.Append(nil)))
	}
	f.network.RequireNoAllocation(t, func() {
		f.HandlePacket(f.now, phoneEndpoint, packets[0])
		packets = packets[1:]
	})

	down := wire.Down{Route: phone.handshakeResponse.Token[:], Payload: request.Payload}
	frame := node.Frame{From: &relayRouter, Class: wire.ClassInvite, Deadline: f.now.Add(timing.CoreLifetime), Payload: down.Append(nil, topology.Portal)}
	socket.packetCount = 0
	require.Zero(t, testing.AllocsPerRun(frameCount, func() { f.HandleFrame(f.now, frame) }))
	require.Positive(t, socket.packetCount)
}
