package media

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/turnclient"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/turnrest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/namespacetest"
	"github.com/vanterra/mist/internal/testutil/shorttest"
	"github.com/vanterra/mist/internal/testutil/turntest"
)

func TestFirewallRulesLimitWhatMembersCanDoWithCoturn(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	nftPath, ipPath := localphonetest.RequireProgram(t, "nft", "nftables"), localphonetest.RequireProgram(t, "ip", "iproute2")
	localphonetest.RequireProgram(t, "turnserver", "coturn")
	if !namespacetest.IsInside() {
		t.Parallel()
		namespacetest.Rerun(t)
		return
	}
	require.NoError(t, exec.CommandContext(t.Context(), ipPath, "link", "set", "lo", "up").Run())
	// The namespace has one user, so the test's own sockets must avoid the relay ports, as docs/operations.md arranges.
	require.NoError(t, os.WriteFile("/proc/sys/net/ipv4/ip_local_reserved_ports", []byte("49152-65535"), 0o600))
	rules, err := os.ReadFile("../../deploy/turnserver.nft")
	require.NoError(t, err)
	load := exec.CommandContext(t.Context(), nftPath, "-f", "-")
	load.Stdin = strings.NewReader(strings.Replace(string(rules), "user = turnserver", "user = 0", 1))
	output, err := load.CombinedOutput()
	require.NoError(t, err, "%s", output)

	address := netip.MustParseAddrPort("127.0.0.2:3478")
	turntest.StartCoturn(t, address, "secret")
	issuer := turnrest.NewIssuer(&topology.View{TURNSecret: topology.TURNSecret{Text: "secret"}, HandleEpoch: time.Hour})
	credential := issuer.IssueCredential(time.Now())
	allocateFrom := func(source string) (*turnclient.Allocation, error) {
		server := client.ICEServer{URL: "turn:" + address.String(), Username: credential.GetUsername(), Credential: credential.GetPassword()}
		a, err := turnclient.Allocate(t.Context(), server, turnclient.Dialer{LocalAddress: netip.MustParseAddr(source)})
		if err == nil {
			t.Cleanup(a.Close)
		}
		return a, err
	}

	t.Log("the kernel records no flow between a phone and a portal")
	checkPortalFlowsAreUntracked(t, allocateFrom)

	t.Log("one source gets few allocations")
	var grantedCount atomic.Int64
	var requests sync.WaitGroup
	startTime := time.Now()
	for range 300 {
		requests.Go(func() {
			if _, err := allocateFrom("127.0.0.3"); err == nil {
				grantedCount.Add(1)
			}
		})
	}
	requests.Wait()
	require.LessOrEqual(t, grantedCount.Load(), 101+int64(time.Since(startTime).Seconds()))

	t.Log("a flow that the server reopens counts toward its client's limits")
	checkReopenedFlows(t, allocateFrom)

	t.Log("another source reaches relays, and no other port of the host")
	sender, err := allocateFrom("127.0.0.4")
	require.NoError(t, err)
	receiver, err := allocateFrom("127.0.0.5")
	require.NoError(t, err)
	require.NoError(t, receiver.CreatePermission(sender.GetAddress()))
	service, err := net.ListenUDP("udp", &net.UDPAddr{IP: address.Addr().AsSlice(), Port: 7400})
	require.NoError(t, err)
	defer service.Close()
	other, err := allocateFrom("127.0.0.6") // coturn ends an allocation whose packet the firewall drops.
	require.NoError(t, err)
	_, err = other.Relayed.WriteTo([]byte("from a member"), service.LocalAddr())
	require.NoError(t, err)
	_, err = sender.Relayed.WriteTo([]byte("media"), receiver.Relayed.LocalAddr())
	require.NoError(t, err)
	buffer := make([]byte, 100)
	require.NoError(t, receiver.Relayed.SetReadDeadline(time.Now().Add(localphonetest.Timeout)))
	_, _, err = receiver.Relayed.ReadFrom(buffer)
	require.NoError(t, err)
	_, err = service.WriteTo([]byte("last"), service.LocalAddr())
	require.NoError(t, err)
	size, err := service.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "last", string(buffer[:size]))
}

// checkPortalFlowsAreUntracked exchanges packets on a portal's ports, and counts the conntrack entries.
func checkPortalFlowsAreUntracked(t *testing.T, allocateFrom func(source string) (*turnclient.Allocation, error)) {
	readFlowCount := func() string {
		text, err := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_count")
		require.NoError(t, err)
		return strings.TrimSpace(string(text))
	}
	portalIP, phoneIP := net.IPv4(127, 0, 0, 2), net.IPv4(127, 0, 0, 9)
	portal, err := net.ListenUDP("udp", &net.UDPAddr{IP: portalIP, Port: 7400})
	require.NoError(t, err)
	defer portal.Close()
	phone, err := net.ListenUDP("udp", &net.UDPAddr{IP: phoneIP})
	require.NoError(t, err)
	defer phone.Close()
	initialCount := readFlowCount()
	_, err = phone.WriteTo([]byte("keepalive"), portal.LocalAddr())
	require.NoError(t, err)
	_, err = portal.WriteTo([]byte("invite"), phone.LocalAddr())
	require.NoError(t, err)
	for _, port := range []int{7401, 443} {
		address := &net.TCPAddr{IP: portalIP, Port: port}
		listener, err := net.ListenTCP("tcp", address)
		require.NoError(t, err)
		connection, err := net.DialTCP("tcp", &net.TCPAddr{IP: phoneIP}, address)
		require.NoError(t, err)
		require.NoError(t, errors.Join(connection.Close(), listener.Close()))
	}
	require.Equal(t, initialCount, readFlowCount(), "a conntrack entry dates the phone's last packet")
	_, err = allocateFrom("127.0.0.10")
	require.NoError(t, err)
	require.NotEqual(t, initialCount, readFlowCount(), "the limits need an entry for each TURN flow")
}

// checkReopenedFlows lets the conntrack entries of one source expire, and then has a peer send to each of its allocations.
func checkReopenedFlows(t *testing.T, allocateFrom func(source string) (*turnclient.Allocation, error)) {
	for _, name := range []string{"udp_timeout", "udp_timeout_stream"} {
		require.NoError(t, os.WriteFile("/proc/sys/net/netfilter/nf_conntrack_"+name, []byte("2"), 0o600))
	}
	peer, err := allocateFrom("127.0.0.7")
	require.NoError(t, err)
	allocations, startTime := make([]*turnclient.Allocation, 80), time.Now()
	for index := range allocations {
		allocations[index], err = allocateFrom("127.0.0.8")
		require.NoError(t, err)
		require.NoError(t, allocations[index].CreatePermission(peer.GetAddress()))
	}
	time.Sleep(2500 * time.Millisecond)
	for _, a := range allocations {
		_, err = peer.Relayed.WriteTo([]byte("media"), a.Relayed.LocalAddr())
		require.NoError(t, err)
	}
	receivePacket := func(a *turnclient.Allocation, timeout time.Duration) bool {
		_ = a.Relayed.SetReadDeadline(time.Now().Add(timeout)) // It fails only for a closed allocation, like the read.
		_, _, err := a.Relayed.ReadFrom(make([]byte, 100))
		return err == nil
	}
	require.True(t, receivePacket(allocations[0], localphonetest.Timeout), "a silent client within its limits must stay reachable")
	var flowCount atomic.Int64
	flowCount.Store(int64(len(allocations)) + 1)
	var reads sync.WaitGroup
	for _, a := range allocations[1:] {
		reads.Go(func() {
			if receivePacket(a, time.Second) {
				flowCount.Add(1)
			}
		})
	}
	reads.Wait()
	require.LessOrEqual(t, flowCount.Load(), 101+int64(time.Since(startTime).Seconds()))
	require.NoError(t, peer.CreatePermission(peer.GetAddress()), "the dropped packets must not end the allocation of another source")
}
