package audit_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sourceaddress"
	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

const (
	stallInterval, probeInterval = 20 * time.Second, 5 * time.Millisecond
	// A stall of 0.15 s consists of several pauses, because a router's queueing delay ignores a single one.
	pauseCount, pauseDuration = 3, 50 * time.Millisecond
)

// visitAndLeave logs an SDK phone in, roams it, and closes it with or without a logout. It adds both
// addresses to secrets.
func visitAndLeave(t *testing.T, routers *cluster.Cluster, secrets *audit.Secrets, usesWebSocket, logsOut bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	profile, err := client.CreateProfile(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, localphone.Enroll(routers.Manifest, profile, "Visitor"))
	addresses := []netip.Addr{localphone.DrawLoopbackAddress(), localphone.DrawLoopbackAddress()}
	var roamCount atomic.Int32
	var options client.Options
	sourceaddress.BindSockets(&options, func() netip.Addr { return addresses[roamCount.Load()] })
	if usesWebSocket {
		options.ListenPacket = func() (net.PacketConn, error) { return nil, errors.ErrUnsupported }
	}
	phone, err := client.Start(profile, options)
	require.NoError(t, err)
	defer func() { require.NoError(t, phone.Close()) }()
	require.NoError(t, phone.Login(ctx))
	roamCount.Add(1)
	phone.ReportNetworkChange()
	require.NoError(t, phone.WaitOnline(ctx))
	if logsOut {
		require.NoError(t, phone.Logout(ctx))
	}
	for _, address := range addresses {
		secrets.AddDeparture(address, time.Now())
	}
}

// stallRepeatedly stalls portal after every stallInterval, until ctx ends. It sends probes over connection
// throughout, because a portal notices a stall by the input that has waited.
func stallRepeatedly(ctx context.Context, routers *cluster.Cluster, portal *cluster.Router, connection net.Conn) {
	probe, ticks := (&access.Packet{Kind: access.PacketProbe, ID: 1}).Append(nil), time.Tick(probeInterval)
	sendProbes := func(duration time.Duration) {
		for end := time.Now().Add(duration); ctx.Err() == nil && time.Now().Before(end); <-ticks {
			_, _ = connection.Write(probe) // The test fails anyway if the portal has exited.
		}
	}
	for ; ctx.Err() == nil; sendProbes(stallInterval) {
		for range pauseCount {
			routers.Pause(portal)
			sendProbes(pauseDuration)
			routers.Resume(portal)
			sendProbes(probeInterval)
		}
	}
}

// One portal is idle, and the other is stalled repeatedly.
func TestPortalsEraseDepartedAddresses(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for audit.AddressRetention")
	}
	routers := clustertest.Start(t, cluster.Options{})
	options := runPhones(t, routers)
	for variant := range 4 {
		visitAndLeave(t, routers, options.Secrets, variant&1 != 0, variant&2 != 0)
	}
	retention, cancel := context.WithTimeout(t.Context(), audit.AddressRetention)
	defer cancel()
	stalled := routers.ListRouters(topology.Portal)[0]
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(stalled.Address))
	require.NoError(t, err)
	defer connection.Close()
	var stalling sync.WaitGroup
	stalling.Go(func() { stallRepeatedly(retention, routers, stalled, connection) })
	t.Parallel() // The other tests run during the wait.
	stalling.Wait()

	result := runAudit(t, options)
	require.Empty(t, result.Findings)
	require.Contains(t, strings.Join(result.Checks, "\n"), fmt.Sprintf("%d addresses of phones that left", len(options.Secrets.Addresses)))
}
