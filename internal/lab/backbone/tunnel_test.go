package backbone

import (
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// machine is one proxy, with its own addresses for two relays of one region and a spine.
type machine struct {
	*Proxy
	routers []Router
}

// startMachines returns the machines of the first relay, the second relay, the spine and the region's uplink.
func startMachines(t *testing.T, conditions workload.Backbone) (machines [4]machine) {
	t.Helper()
	subnet, port := byte(1+rand.IntN(255)), findFreePorts(t)
	getAddress := func(machineIndex, index int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, subnet, byte(1 + 4*machineIndex + index)}), port)
	}
	getHost := func(machineIndex int) netip.AddrPort {
		return netip.AddrPortFrom(getAddress(machineIndex, 3).Addr(), port+2)
	}
	for machineIndex := range machines {
		routers := []Router{*relay, {ID: 7, Level: topology.Relay, Group: relay.Group}, *spine}
		for index := range routers {
			routers[index].Address, routers[index].Host = getAddress(machineIndex, index), getHost(index)
		}
		routers[2].ListenAddress = netip.AddrPortFrom(routers[2].Address.Addr(), port+1)
		proxy, err := Start(t.Context(), routers, conditions, Tunnel{
			Address: getHost(machineIndex), ListenAddress: getHost(machineIndex), UplinkHosts: map[topology.GroupID]netip.AddrPort{relay.Group: getHost(3)},
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, proxy.Close()) })
		machines[machineIndex] = machine{proxy, routers}
	}
	return machines
}

func TestRelaysOnSeparateMachinesShareTheirUplink(t *testing.T) {
	// Each datagram occupies the uplink for 100 ms.
	const size, delay = 1000 - bottleneck.HeaderSize, 30 * time.Millisecond
	machines := startMachines(t, workload.Backbone{Delay: delay, UplinkMbit: 0.08, UplinkBuffer: time.Minute})
	listener, start := listenUDP(t, machines[2].routers[2].ListenAddress), time.Now()
	var dialers []*net.UDPConn
	for index, m := range machines[:2] {
		dialers = append(dialers, listenUDP(t, m.routers[index].Address))
		_, err := dialers[index].WriteToUDPAddrPort(make([]byte, size), m.routers[2].Address)
		require.NoError(t, err)
	}
	for range dialers {
		_, source, err := listener.ReadFromUDPAddrPort(make([]byte, link.MaxPacketSize))
		require.NoError(t, err)
		index := slices.IndexFunc(machines[2].routers, func(router Router) bool { return router.Address.Addr() == source.Addr() })
		_, err = listener.WriteToUDPAddrPort([]byte{byte(index)}, source)
		require.NoError(t, err)
	}
	require.GreaterOrEqual(t, time.Since(start), 200*time.Millisecond+delay-time.Millisecond)
	for index, dialer := range dialers {
		reply := make([]byte, 1)
		_, source, err := dialer.ReadFromUDPAddrPort(reply)
		require.NoError(t, err)
		require.Equal(t, machines[index].routers[2].Address, source)
		require.EqualValues(t, index, reply[0])
	}
	require.EqualValues(t, 2*1000+2*(1+bottleneck.HeaderSize), machines[3].GetCounts().UplinkBytes)
}

func TestTunnelCarriesAConnectionAndItsEnd(t *testing.T) {
	machines := startMachines(t, workload.Backbone{Delay: time.Millisecond})
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(machines[2].routers[2].ListenAddress))
	require.NoError(t, err)
	defer listener.Close()
	client, err := new(net.Dialer).DialTCP(t.Context(), "tcp", machines[1].routers[1].Address, machines[1].routers[2].Address)
	require.NoError(t, err)
	server, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer server.Close()
	require.Equal(t, machines[2].routers[1].Address.Addr(), server.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
	_, err = client.Write([]byte("hello"))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "hello", string(received))
}

func TestWaitInABundleCountsTowardTheDelay(t *testing.T) {
	const creationTime, arrivalTime = clock.Time(time.Hour), clock.Time(time.Minute)
	sent := []entry{
		{source: 1, destination: 70000, isReply: true, time: creationTime.Add(-time.Millisecond), payload: []byte("first")},
		{source: 2, destination: 3, isScheduled: true, time: creationTime.Add(80 * time.Millisecond), payload: []byte{}},
	}
	var b bundle
	for index := range sent {
		b.addEntry(creationTime, &sent[index])
		sent[index].time = arrivalTime.Add(sent[index].time.Sub(creationTime) - 7*time.Millisecond)
	}
	number, entries := parseBundle(arrivalTime, b.finish(creationTime.Add(7*time.Millisecond)))
	require.EqualValues(t, 1, number)
	require.Equal(t, sent, slices.Collect(entries))
}

func FuzzParseBundle(f *testing.F) {
	var b bundle
	b.addEntry(0, &entry{payload: []byte("payload")})
	f.Add(b.finish(0))
	f.Fuzz(func(t *testing.T, packet []byte) {
		_, entries := parseBundle(0, packet)
		for parsed := range entries {
			require.LessOrEqual(t, len(parsed.payload), link.MaxPacketSize)
		}
	})
}
