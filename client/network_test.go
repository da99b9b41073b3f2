package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// filterFunc returns the delay of an outgoing datagram, or false to drop it silently.
type filterFunc func(packet []byte, destination netip.AddrPort) (time.Duration, bool)

// accessNetwork is the network between a phone and the portals.
type accessNetwork struct {
	filter      atomic.Pointer[filterFunc]
	socketCount atomic.Int32
	// oversizedCount counts the datagrams above the limit, in either direction.
	oversizedCount                 atomic.Int32
	dropsIncoming, refusesNewCalls atomic.Bool
}

func (n *accessNetwork) setFilter(filter filterFunc) { n.filter.Store(&filter) }

func (n *accessNetwork) getOptions() client.Options {
	return client.Options{ListenPacket: func() (net.PacketConn, error) {
		n.socketCount.Add(1)
		socket, err := net.ListenUDP("udp", nil)
		return filteredSocket{socket, n}, err
	}}
}

type filteredSocket struct {
	net.PacketConn
	network *accessNetwork
}

func (s filteredSocket) checkSize(size int) {
	if size > 1200 {
		s.network.oversizedCount.Add(1)
	}
}

func (s filteredSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, source, err := s.PacketConn.ReadFrom(buffer)
	for err == nil && s.network.dropsIncoming.Load() {
		size, source, err = s.PacketConn.ReadFrom(buffer)
	}
	s.checkSize(size)
	return size, source, err
}

func (s filteredSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	s.checkSize(len(packet))
	if s.network.refusesNewCalls.Load() && s.refuseNewCall(packet) {
		return len(packet), nil
	}
	filter := s.network.filter.Load()
	if filter == nil {
		return s.PacketConn.WriteTo(packet, destination)
	}
	if delay, isPassed := (*filter)(packet, netip.MustParseAddrPort(destination.String())); isPassed {
		packet = bytes.Clone(packet)
		time.AfterFunc(delay, func() { _, _ = s.PacketConn.WriteTo(packet, destination) })
	}
	return len(packet), nil
}

func dropAll([]byte, netip.AddrPort) (time.Duration, bool) { return 0, false }

func waitForTransport(t *testing.T, phone *client.Phone, transport string) {
	t.Helper()
	waitForStatus(t, phone, func(status client.Status) bool {
		return status.State == client.StateOnline && status.Transport == transport
	})
}

func TestNetworkChangeKeepsCall(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", link.getOptions())
	outgoing, incoming := connectCall(t, alice, bob, client.MaxDescriptionSize)
	require.EqualValues(t, 2, link.socketCount.Load())
	bob.ReportNetworkChange()
	updateDescription(t, incoming, outgoing)
	require.Greater(t, link.socketCount.Load(), int32(2))
	hangUp(t, outgoing, incoming)
	completeCall(t, alice, bob, 10)
	require.Zero(t, link.oversizedCount.Load())
}

func TestWebSocketFallback(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	for name, filter := range map[string]filterFunc{
		"UDP is dropped":   dropAll,
		"only probes pass": passProbes,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			link := new(accessNetwork)
			link.setFilter(filter)
			alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", link.getOptions())
			waitForTransport(t, bob.Phone, "websocket")
			completeCall(t, alice, bob, client.MaxDescriptionSize)
			completeCall(t, bob, alice, client.MaxDescriptionSize)
		})
	}
	t.Run("the system refuses a UDP socket", func(t *testing.T) {
		t.Parallel()
		alice := localphonetest.LogIn(t, network, "Alice", client.Options{ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission }})
		waitForTransport(t, alice.Phone, "websocket")
	})
	t.Run("UDP stops during a call", func(t *testing.T) {
		t.Parallel()
		link := new(accessNetwork)
		alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", link.getOptions())
		outgoing, incoming := connectCall(t, alice, bob, 10)
		link.setFilter(dropAll)
		hangUp(t, incoming, outgoing)
		waitForTransport(t, bob.Phone, "websocket")
	})
}

func TestWebSocketPhoneSurvivesPortalRestart(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	link.setFilter(dropAll)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", link.getOptions())
	portals := network.ListRouters(topology.Portal)
	network.Kill(portals...)
	require.NoError(t, network.Restart(portals...))
	require.NoError(t, network.WaitUntilReady(localphonetest.NewContext(t)))
	completeCall(t, alice, bob, 10)
}

func TestIPv6(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	portals := network.ListRouters(topology.Portal)
	network.Kill(portals...)
	// All processes share ::1, so the ports are below the ephemeral range, and follow from the cluster's own block of addresses.
	block := network.AddressBlock.Addr().As4()
	port := 18000 + binary.BigEndian.Uint16(block[1:])
	localphonetest.Publish(t, network, network.Path, func(portal *topologyfile.RouterSpec) {
		port++
		address := netip.AddrPortFrom(netip.IPv6Loopback(), port)
		portal.UDP, portal.WebSocketURL = []netip.AddrPort{address}, "wss://"+address.String()+"/"
		path := network.FindRouter(portal.Name).GetConfigPath()
		config, err := bundle.ReadConfig(path)
		require.NoError(t, err)
		config.Listen.UDP, config.Listen.WebSocket = portal.UDP, address
		require.NoError(t, tomlfile.Write(path, &config))
	})
	require.NoError(t, network.Restart(portals...))
	require.NoError(t, network.WaitUntilReady(localphonetest.NewContext(t)))

	link := new(accessNetwork)
	link.setFilter(dropAll)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{DialContext: refuseTCP}), localphonetest.LogIn(t, network, "Bob", link.getOptions())
	waitForTransport(t, alice.Phone, "udp6")
	waitForTransport(t, bob.Phone, "websocket")
	completeCall(t, alice, bob, client.MaxDescriptionSize)
	completeCall(t, bob, alice, client.MaxDescriptionSize)
}

func TestPhoneFindsReachableRegion(t *testing.T) {
	t.Parallel()
	// The bootstrap file lists four of the five regions.
	network, regionNames := startRegions(t, 5)
	link := new(accessNetwork)
	directory, _, err := network.ReadDirectory()
	require.NoError(t, err)
	moveTo := func(region topology.Region) {
		link.setFilter(func(_ []byte, destination netip.AddrPort) (time.Duration, bool) {
			return 0, regionNames[destination] == region.Name
		})
	}
	isOnlineIn := func(region topology.Region) func(client.Status) bool {
		return func(status client.Status) bool {
			return status.State == client.StateOnline && status.Region == region.Name
		}
	}
	options := link.getOptions()
	options.DialContext = refuseTCP

	moveTo(directory.Regions[1])
	bob := localphonetest.LogIn(t, network, "Bob", options)
	waitForStatus(t, bob.Phone, isOnlineIn(directory.Regions[1]))
	moveTo(directory.Regions[4])
	bob.ReportNetworkChange()
	waitForStatus(t, bob.Phone, isOnlineIn(directory.Regions[4]))
	alice := localphonetest.LogIn(t, network, "Alice", client.Options{Region: directory.Regions[4].Name})
	require.Equal(t, directory.Regions[4].Name, waitForStatus(t, alice.Phone, func(client.Status) bool { return true }).Region)
	completeCall(t, alice, bob, 10)
	require.ErrorIs(t, alice.SetRegion("atlantis"), client.ErrUnknownRegion)
}

func TestImportLogsInAtAPortalThatTheBootstrapFileLacks(t *testing.T) {
	t.Parallel()
	network, regionNames := startRegions(t, 5)
	directory, _, err := network.ReadDirectory()
	require.NoError(t, err)
	oldDevice := localphonetest.LogIn(t, network, "Bob", client.Options{})
	require.NoError(t, oldDevice.Close())
	profile, err := client.OpenProfile(oldDevice.GetDirectory())
	require.NoError(t, err)
	exported, err := profile.Export()
	require.NoError(t, err)
	imported, err := client.ImportProfile(t.TempDir(), exported)
	require.NoError(t, err)

	link := new(accessNetwork)
	link.setFilter(func(_ []byte, destination netip.AddrPort) (time.Duration, bool) {
		return 0, regionNames[destination] == directory.Regions[4].Name
	})
	options := link.getOptions()
	options.DialContext = refuseTCP
	newDevice, err := client.Start(imported, options)
	require.NoError(t, err)
	defer newDevice.Close()
	require.NoError(t, newDevice.Login(localphonetest.NewContext(t)))
}

func TestDirectoryUpdateIsFetchedAndCached(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	alice := localphonetest.LogIn(t, network, "Alice", client.Options{})
	localphonetest.Publish(t, network, network.Path, func(portal *topologyfile.RouterSpec) { portal.WebSocketURL += "moved" })
	for _, router := range network.Routers {
		require.NoError(t, status.RequestReload(t.Context(), router.AdminAddress))
	}
	_, expected, err := network.ReadDirectory()
	require.NoError(t, err)
	alice.ReportNetworkChange()
	require.Eventually(t, func() bool {
		cached, err := os.ReadFile(filepath.Join(alice.GetDirectory(), "directory.cbor"))
		return err == nil && bytes.Equal(expected, cached)
	}, localphonetest.Timeout, 10*time.Millisecond)
}

func refuseTCP(context.Context, string, string) (net.Conn, error) { return nil, os.ErrPermission }

func passProbes(source []byte, _ netip.AddrPort) (time.Duration, bool) {
	var packet access.Packet
	return 0, packet.Parse(source) && packet.Kind == access.PacketProbe
}
