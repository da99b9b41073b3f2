package transport

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// borderSocket is in region 1, whose portals refuse probes until uplinkTime. Those of region 2 answer from borderTime on.
type borderSocket struct {
	fakeSocket
	borderTime, uplinkTime time.Time
}

func (s *borderSocket) WriteTo(source []byte, address net.Addr) (int, error) {
	var packet access.Packet
	packet.Parse(source)
	packet.Kind = access.PacketProbeReply
	switch isInside := netip.MustParseAddrPort(address.String()).Port()/100 == 1; {
	case isInside && time.Now().Before(s.uplinkTime):
		packet.Kind = access.PacketHomeProbeReply
	case !isInside && time.Now().Before(s.borderTime):
		return len(source), nil
	}
	time.AfterFunc(20*time.Millisecond, func() { s.replies <- packet.Append(nil) })
	return len(source), nil
}

// searchDuringCut searches until it finds a region. It also returns the number of TCP connections to region 1.
func searchDuringCut(t *testing.T, borderDelay, uplinkDelay time.Duration) (region topology.GroupID, duration time.Duration, dialCount int32) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		socket := &borderSocket{fakeSocket{replies: make(chan []byte, 1024), closed: make(chan struct{})}, startTime.Add(borderDelay), startTime.Add(uplinkDelay)}
		query := Query{Preferred: 1, MayBeSlow: true}
		for id := 1; id <= 2; id++ {
			portals := make([]topology.PortalEntry, 8)
			for index := range portals {
				address := getAddress(id, index, UDP4)
				portals[index] = topology.PortalEntry{ID: topology.RouterID(address.Port()), Addresses: []netip.AddrPort{address}, WebSocketURL: "wss://" + address.String()}
			}
			query.Regions = append(query.Regions, topology.Region{ID: topology.GroupID(id), Portals: portals})
		}
		var count atomic.Int32
		sockets := Open(Config{
			ListenPacket: func() (net.PacketConn, error) { return socket, nil },
			DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
				if netip.MustParseAddrPort(address).Port()/100 == 1 {
					count.Add(1)
				}
				return nil, os.ErrPermission
			},
		})
		defer sockets.Close()
		for region == 0 {
			reply, err := sockets.FindRoute(t.Context(), query)
			if err != nil {
				require.ErrorIs(t, err, ErrIsolated)
			}
			region = reply.Region
		}
		duration, dialCount = time.Since(startTime), count.Load()
	})
	return region, duration, dialCount
}

func TestSearchOpensNoWebSocketToARegionThatRefusesOverUDP(t *testing.T) {
	_, _, dialCount := searchDuringCut(t, time.Minute, time.Minute)
	require.Zero(t, dialCount)
}

func TestSearchKeepsARegionWhoseLinksReturnAfterItsBorder(t *testing.T) {
	for repairDelay := 25 * time.Second; repairDelay < 35*time.Second; repairDelay += time.Second {
		region, _, _ := searchDuringCut(t, repairDelay, repairDelay+3*time.Second)
		require.EqualValues(t, 1, region, "repair after %s", repairDelay)
	}
}

func TestSearchLeavesARegionThatStaysIsolated(t *testing.T) {
	region, duration, _ := searchDuringCut(t, 0, time.Hour)
	require.EqualValues(t, 2, region)
	require.Less(t, duration, time.Second)

	region, duration, _ = searchDuringCut(t, 30*time.Second, time.Hour)
	require.EqualValues(t, 2, region)
	require.Less(t, duration, 31*time.Second+timing.RepairDetectionTime+2*timing.MaxUDPProbeInterval)
}
