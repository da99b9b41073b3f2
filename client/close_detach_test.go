package client_test

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// attachmentKey names an attachment by the address of its portal and its ID.
type attachmentKey struct {
	portal string
	id     access.AttachmentID
}

// recordingSocket keeps the latest data packet of each attachment.
type recordingSocket struct {
	net.PacketConn
	latestPackets *sync.Map
}

func (s recordingSocket) WriteTo(data []byte, destination net.Addr) (int, error) {
	if packet := new(access.Packet); packet.Parse(data) && packet.Kind == access.PacketData {
		s.latestPackets.Store(attachmentKey{destination.String(), packet.ID}, append([]byte(nil), data...))
	}
	return s.PacketConn.WriteTo(data, destination)
}

// A portal answers the copy of a packet with a reset only if it has erased the attachment. A first login also has attachments that only fetch the directory.
func TestCloseDetachesFromBothPortals(t *testing.T) {
	t.Parallel()
	var latestPackets sync.Map
	member := localphonetest.LogIn(t, clustertest.Start(t, cluster.Options{}), "Alice", client.Options{ListenPacket: func() (net.PacketConn, error) {
		socket, err := net.ListenUDP("udp", nil)
		return recordingSocket{socket, &latestPackets}, err
	}})
	require.NoError(t, member.Close())
	portals := map[string]bool{}
	for key, data := range latestPackets.Range {
		destination := key.(attachmentKey).portal
		socket, err := net.Dial("udp", destination)
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(localphonetest.Timeout)))
		_, err = socket.Write(data.([]byte))
		require.NoError(t, err)
		buffer := make([]byte, access.MaxPacketSize)
		size, err := socket.Read(buffer)
		require.NoError(t, err)
		var reply access.Packet
		require.True(t, reply.Parse(buffer[:size]))
		require.Equal(t, access.PacketReset, reply.Kind)
		portals[destination] = true
	}
	require.Len(t, portals, 2)
}
