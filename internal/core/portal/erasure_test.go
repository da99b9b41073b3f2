package portal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The position of a gap in the replay window is the number of packets that the phone has sent since.
func TestLostPacketLeavesNoCountInTheAttachment(t *testing.T) {
	receivePackets := func(lostIndex int) attachment {
		f := newFixture(t)
		phone := f.attach()
		for index := range 20 {
			if packet := phone.session.Seal(nil, (&access.Request{Kind: access.MessageEmpty}).Append(nil)); index != lostIndex {
				f.HandlePacket(f.now, phoneEndpoint, packet)
			}
		}
		f.advance(timing.ReplayGapLifetime)
		require.Empty(t, f.repairs.repairs)
		return *f.attachments.findByID(phone.session.ID)
	}
	require.Equal(t, receivePackets(-1), receivePackets(3))
}

func TestGapStaysOpenWhileItsFrameCanPassTheSpine(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	request := access.Request{Kind: access.MessageFrame, Class: wire.ClassInCall, Deadline: f.now.Add(timing.MaxFrameLifetime), Payload: make([]byte, 100)}
	delayed := phone.session.Seal(nil, request.Append(nil))
	f.sendRequest(phone, &access.Request{Kind: access.MessageEmpty})
	f.advance(timing.MaxFrameLifetime - timing.CoreLifetime - 1)
	f.HandlePacket(f.now, phoneEndpoint, delayed)
	f.network.TakeOne(t)
}

func TestTimeOfTheLastFrameIsErased(t *testing.T) {
	f := newFixture(t)
	down := wire.Down{Delay: timing.AdmissionTarget, Route: f.attach().handshakeResponse.Token[:], Payload: []byte("payload")}
	f.HandleFrame(f.now, node.Frame{From: &relayRouter, Class: wire.ClassInCall, Payload: down.Append(nil, topology.Portal)})
	require.NotZero(t, f.spineDelay)
	for end := f.now.Add(10 * time.Second); f.now < end; {
		f.now, _ = f.Advance(f.now)
	}
	require.Zero(t, f.spineDelay)
}
