package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestLostConnectionEndsTheWaitForAHandshake(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	initiationCount := 0
	f.handleInitiation = func(topology.RouterID, *access.Packet) *access.Packet {
		initiationCount++
		return &access.Packet{Kind: access.PacketProbeReply}
	}
	require.NoError(t, f.phone.ChangeNetwork(f.now, 1))
	f.run(time.Millisecond)
	require.Equal(t, 2, initiationCount)
	f.phone.ProbePortal(f.now, f.phone.visit.attachments[0].portal.ID)
	f.run(time.Millisecond)
	require.Equal(t, 3, initiationCount)
}
