package backbone

import (
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const timeout = time.Minute

var (
	portal     = &Router{ID: 1, Level: topology.Portal, Group: 5}
	relay      = &Router{ID: 2, Level: topology.Relay, Group: 5}
	spine      = &Router{ID: 3, Level: topology.Spine, Site: 1}
	leader     = &Router{ID: 4, Level: topology.Lighthouse}
	follower   = &Router{ID: 5, Level: topology.Lighthouse, Site: 1}
	farReplica = &Router{ID: 6, Level: topology.Lighthouse, Site: 2}

	homeSpine      = &Router{ID: 10, Level: topology.Spine, Home: 5}
	homeLighthouse = &Router{ID: 11, Level: topology.Lighthouse, Home: 5, Site: 2}
)

func TestEachKindOfLinkHasItsDelayAndLoss(t *testing.T) {
	const packetCount = 20_000
	random, m := rand.New(rand.NewPCG(1, 2)), newModel(workload.Backbone{
		Delay: 1000, RegionalDelay: 10, RegionalLoss: 0.1, UplinkDelays: [...]time.Duration{80, 88, 120}, UplinkLoss: 0.2,
		CoreDelays: [...]time.Duration{11, 45, 48}, CoreLoss: 0.3,
	})
	for ends, expected := range map[[2]*Router]struct {
		delay time.Duration
		loss  float64
	}{
		{portal, relay}: {10, 0.1}, {relay, spine}: {1088, 0.2}, {spine, follower}: {1000, 0},
		{spine, leader}: {1011, 0.3}, {leader, farReplica}: {1045, 0.3}, {spine, farReplica}: {1048, 0.3},
		{relay, homeSpine}: {10, 0.1}, {homeSpine, homeLighthouse}: {10, 0.1}, {homeLighthouse, spine}: {1088, 0.2}, {homeLighthouse, leader}: {1080, 0.2},
	} {
		lostCount := 0
		for index := range packetCount {
			delay, isDelivered := m.scheduleDatagram(0, ends[index%2], ends[1-index%2], 100, random)
			require.Equal(t, expected.delay, delay)
			if !isDelivered {
				lostCount++
			}
		}
		require.InDelta(t, expected.loss, float64(lostCount)/packetCount, 0.01)
	}
}

func TestRelaysOfARegionShareTheirUplink(t *testing.T) {
	const size = 1000 - bottleneck.HeaderSize // It takes 1 ms.
	random, m := rand.New(rand.NewPCG(1, 2)), newModel(workload.Backbone{UplinkMbit: 8, UplinkBuffer: 9500 * time.Microsecond})
	relays := []*Router{relay, {ID: 7, Level: topology.Relay, Group: 5}, homeLighthouse}
	for index := range 12 {
		delay, isDelivered := m.scheduleDatagram(0, relays[index%3], spine, size, random)
		require.Equal(t, index < 10, isDelivered)
		require.True(t, !isDelivered || delay == time.Duration(index+1)*time.Millisecond, delay)
	}
	for _, ends := range [][2]*Router{{spine, relay}, {{Level: topology.Relay, Group: 1}, spine}} {
		delay, _ := m.scheduleDatagram(0, ends[0], ends[1], size, random)
		require.Equal(t, time.Millisecond, delay, "each direction of each region has its own queue")
	}
}

func TestPartialPartitionsOverlap(t *testing.T) {
	proxy := new(Proxy)
	listBlocked := func() (isBlocked []bool) {
		for _, ends := range [][2]*Router{{leader, spine}, {spine, leader}, {leader, follower}, {follower, leader}, {follower, spine}} {
			isBlocked = append(isBlocked, proxy.findBlockingPartition(ends[0], ends[1]) != nil)
		}
		return isBlocked
	}
	ids := []topology.RouterID{leader.ID}
	healSpines := proxy.Partition(ids, workload.Cut{From: []topology.Level{topology.Spine}})
	require.Equal(t, []bool{true, true, false, false, false}, listBlocked())
	healOutput := proxy.Partition(ids, workload.Cut{Direction: workload.DirectionOutbound})
	require.Equal(t, []bool{true, true, true, false, false}, listBlocked())
	healSpines()
	require.Equal(t, []bool{true, false, true, false, false}, listBlocked())
	healOutput()
	require.False(t, proxy.IsPartitioned(leader.ID))
	proxy.Partition(ids, workload.Cut{Direction: workload.DirectionInbound})
	require.Equal(t, []bool{false, true, false, true, false}, listBlocked())
}

// fixture is a proxy between a relay and the listeners of a spine.
type fixture struct {
	*Proxy
	relay, spine Router
	listener     *net.TCPListener
}

// findFreePorts returns the first of three consecutive UDP ports below the ephemeral range.
// Another program may have bound one of those on all addresses.
func findFreePorts(t *testing.T) uint16 {
	t.Helper()
	isBound := func(port int) bool {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: port})
		if err == nil {
			require.NoError(t, socket.Close())
		}
		return err != nil
	}
	for range 100 {
		if port := 20000 + rand.IntN(10000); !isBound(port) && !isBound(port+1) && !isBound(port+2) {
			return uint16(port)
		}
	}
	require.FailNow(t, "no three consecutive UDP ports are free")
	return 0
}

func newFixture(t *testing.T, conditions workload.Backbone) *fixture {
	t.Helper()
	// Nothing else uses 127.0.1.0 to 127.0.255.255.
	address, port := netip.AddrFrom4([4]byte{127, 0, byte(1 + rand.IntN(255)), byte(1 + rand.IntN(250))}), findFreePorts(t)
	f := &fixture{relay: *relay, spine: *spine}
	f.relay.Address = netip.AddrPortFrom(address.Next(), 0)
	f.spine.Address, f.spine.ListenAddress = netip.AddrPortFrom(address, port), netip.AddrPortFrom(address, port+1)
	var err error
	f.Proxy, err = Start(t.Context(), []Router{f.relay, f.spine}, conditions, Tunnel{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	f.listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(f.spine.ListenAddress))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.listener.Close()) })
	return f
}

func listenUDP(t *testing.T, address netip.AddrPort) *net.UDPConn {
	t.Helper()
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, socket.Close()) })
	require.NoError(t, socket.SetDeadline(time.Now().Add(timeout)))
	return socket
}

func TestProxyDelaysAndLosesDatagrams(t *testing.T) {
	const delay = 30 * time.Millisecond
	f := newFixture(t, workload.Backbone{Delay: delay})
	dialer, listener := listenUDP(t, f.relay.Address), listenUDP(t, f.spine.ListenAddress)
	exchange := func(sender, receiver *net.UDPConn, destination netip.AddrPort) netip.AddrPort {
		start := time.Now()
		_, err := sender.WriteToUDPAddrPort(make([]byte, link.MaxPacketSize), destination)
		require.NoError(t, err)
		size, source, err := receiver.ReadFromUDPAddrPort(make([]byte, 2*link.MaxPacketSize))
		require.NoError(t, err)
		require.Equal(t, link.MaxPacketSize, size)
		require.GreaterOrEqual(t, time.Since(start), delay)
		return source
	}
	heal := f.Partition([]topology.RouterID{relay.ID}, workload.Cut{})
	_, err := dialer.WriteToUDPAddrPort([]byte("lost"), f.spine.Address)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return f.GetCounts().Datagrams == 1 }, timeout, time.Millisecond)
	heal()
	dialerAddress := exchange(dialer, listener, f.spine.Address)
	require.Equal(t, f.relay.Address.Addr(), dialerAddress.Addr())
	f.Partition([]topology.RouterID{relay.ID}, workload.Cut{Direction: workload.DirectionOutbound})
	require.Equal(t, f.spine.Address, exchange(listener, dialer, dialerAddress))
}

func TestLateDatagramsAreCounted(t *testing.T) {
	proxy := &Proxy{model: newModel(workload.Backbone{Delay: time.Second})}
	f, err := newForwarder(proxy)
	require.NoError(t, err)
	defer f.close()
	now, source, destination := clock.Now(), *relay, *spine
	source.Address = netip.MustParseAddrPort("127.0.0.1:0")
	destination.ListenAddress = source.Address
	for _, sendTime := range []clock.Time{now, now.Add(MaxLateness)} {
		f.scheduleDatagram(now, &source, &destination, &entry{time: sendTime})
	}
	f.releaseDatagrams(now.Add(time.Second + 3*MaxLateness/2))
	require.Equal(t, Counts{Datagrams: 2, Late: 1, UplinkBytes: 2 * bottleneck.HeaderSize}, proxy.GetCounts())
}

func TestProxyDelaysAndHoldsBytes(t *testing.T) {
	const delay = 30 * time.Millisecond
	f := newFixture(t, workload.Backbone{Delay: delay})
	client, err := new(net.Dialer).DialTCP(t.Context(), "tcp", f.relay.Address, f.spine.Address)
	require.NoError(t, err)
	server, err := f.listener.Accept()
	require.NoError(t, err)
	defer server.Close()

	for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
		start := time.Now()
		_, err = ends[0].Write([]byte{1})
		require.NoError(t, err)
		_, err = ends[1].Read(make([]byte, 1))
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), delay)
	}

	heal := f.Partition([]topology.RouterID{relay.ID}, workload.Cut{})
	_, err = client.Write([]byte("held"))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	require.NoError(t, server.SetReadDeadline(time.Now().Add(5*delay)))
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "neither the bytes nor the close cross a partition")
	heal()
	require.NoError(t, server.SetReadDeadline(time.Time{}))
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "held", string(received))
}

func TestPartitionCutsOneDirectionToOneSite(t *testing.T) {
	proxy, otherSpine := new(Proxy), &Router{ID: 8, Level: topology.Spine}
	proxy.Partition([]topology.RouterID{relay.ID}, workload.Cut{Site: spine.Site + 1, Direction: workload.DirectionOutbound})
	require.NotNil(t, proxy.findBlockingPartition(relay, spine))
	for _, ends := range [][2]*Router{{spine, relay}, {relay, otherSpine}, {relay, {Level: topology.Portal, Group: 5, Site: spine.Site}}, {relay, {Level: topology.Spine, Home: 5, Site: spine.Site}}} {
		require.Nil(t, proxy.findBlockingPartition(ends[0], ends[1]))
	}
}

func TestDegradationAppliesOnlyToItsPathsAndUntilItEnds(t *testing.T) {
	const size = 1280 - bottleneck.HeaderSize
	random, m := rand.New(rand.NewPCG(1, 2)), newModel(workload.Backbone{RegionalDelay: 10, UplinkDelays: [...]time.Duration{80, 88, 120}})
	selected, sibling := &Router{Level: topology.Relay, Group: 1}, &Router{Level: topology.Relay, Group: 1}
	getDelay := func(source, destination *Router) time.Duration {
		delay, isDelivered := m.scheduleDatagram(0, source, destination, size, random)
		require.True(t, isDelivered)
		return delay
	}
	remove := m.addDegradation(0, 1, workload.Degradation{Site: 2, Direction: workload.DirectionInbound, DelayFactor: 2, MTU: 1280})
	require.Equal(t, []time.Duration{176, 88, 88, 80, 10}, []time.Duration{
		getDelay(spine, selected), getDelay(selected, spine), getDelay(spine, relay), getDelay(&Router{Level: topology.Spine}, selected), getDelay(sibling, selected),
	})
	_, isDelivered := m.scheduleDatagram(0, spine, selected, size+1, random)
	require.False(t, isDelivered)
	remove()
	require.EqualValues(t, 88, getDelay(spine, selected))
}

// measureUplink sends 1,000 packets of 1,000 bytes, one per interval, into a degraded uplink of 8 Mbit/s.
func measureUplink(conditions workload.Degradation, interval time.Duration) (lostCount int, maxDelay time.Duration) {
	random, m := rand.New(rand.NewPCG(1, 2)), newModel(workload.Backbone{UplinkMbit: 8, UplinkBuffer: 200 * time.Millisecond, Delay: 50 * time.Millisecond})
	conditions.DelayFactor = 1
	m.addDegradation(1, 0, conditions)
	for index := range 1000 {
		if delay, isDelivered := m.scheduleDatagram(clock.Time(1).Add(time.Duration(index)*interval), spine, relay, 1000-bottleneck.HeaderSize, random); isDelivered {
			maxDelay = max(maxDelay, delay)
		} else {
			lostCount++
		}
	}
	return lostCount, maxDelay
}

func TestDegradedUplinks(t *testing.T) {
	lostCount, maxDelay := measureUplink(workload.Degradation{Loss: 0.2, Jitter: 30 * time.Millisecond}, time.Second)
	require.InDelta(t, 200, lostCount, 40)
	require.InDelta(t, 81*time.Millisecond, maxDelay, float64(time.Millisecond))

	lostCount, maxDelay = measureUplink(workload.Degradation{PolicerBytes: 16000}, 500*time.Microsecond)
	require.InDelta(t, 500-16, lostCount, 2, "a policer passes its rate and its burst")
	require.Equal(t, 50*time.Millisecond, maxDelay)

	lostCount, maxDelay = measureUplink(workload.Degradation{Downloads: 4}, 50*time.Millisecond)
	require.Greater(t, maxDelay, 240*time.Millisecond, "downloads fill the buffer")
	require.Less(t, lostCount, 50, "downloads back off")
}

func TestIsolatedRegionKeepsItsInternalLinks(t *testing.T) {
	proxy := new(Proxy)
	heal := proxy.IsolateRegion(relay.Group)
	for ends, isBlocked := range map[[2]*Router]bool{
		{relay, spine}: true, {spine, relay}: true, {portal, relay}: false, {spine, leader}: false, {{Level: topology.Relay, Group: 9}, spine}: false,
		{relay, homeSpine}: false, {homeSpine, homeLighthouse}: false, {homeLighthouse, spine}: true, {leader, homeLighthouse}: true,
	} {
		require.Equal(t, isBlocked, proxy.findBlockingPartition(ends[0], ends[1]) != nil, "%v to %v", ends[0], ends[1])
	}
	require.False(t, proxy.IsPartitioned(relay.ID), "another fault can still select the relay")
	heal()
	require.Nil(t, proxy.findBlockingPartition(relay, spine))
}
