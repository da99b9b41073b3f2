package hotline

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	protocol "github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// A wake would fail at a displaced phone, and delay the logout of any other by a fence.
func TestSleepingOperatorLogsOutWithoutAWake(t *testing.T) {
	t.Parallel()
	f, suspendPhone := startPushFixture(t)
	operator, ctx := f.addOperators(1)[0], localphonetest.NewContext(t)
	f.serve()
	f.setState(client.OperatorAvailable, operator)
	require.NoError(t, suspendPhone(ctx, operator))
	exported, err := operator.Export()
	require.NoError(t, err)
	profile, err := client.ImportProfile(t.TempDir(), exported)
	require.NoError(t, err)
	require.NoError(t, localphonetest.StartPhone(t, profile, client.Options{}).Login(ctx))
	require.NoError(t, operator.Logout(localphonetest.NewContext(t)))
}

func TestOperatorDoesNotRingWhileItReportsItsLogout(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	mock, operator, caller, ctx := f.startMockHotline(), f.logIn("Operator"), f.logIn("Caller"), localphonetest.NewContext(t)
	result := make(chan error, 1)
	go func() { result <- operator.SetOperatorState(ctx, f.address, client.OperatorAvailable) }()
	_ = localphonetest.Receive(t, mock.Incoming()).Answer(ctx, protocol.Message{Kind: protocol.KindVerdict}.Encode()) // The operator hangs up at once.
	require.NoError(t, localphonetest.Receive(t, result))
	go func() { result <- operator.Logout(ctx) }()
	localphonetest.Receive(t, mock.Incoming()) // The report stays unanswered.
	_, err := caller.Dial(ctx, operator.GetAddress(), nil, client.DialOptions{})
	require.NoError(t, err)
	require.NoError(t, localphonetest.Receive(t, result))
	require.Empty(t, operator.Incoming())
}

func TestOperatorWhoLogsOutWhileAsleepClosesTheHotline(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the hotline stays open", func(t *testing.T) {
		t.Helper()
		f, suspendPhone := startPushFixture(t)
		operator, server, ctx := f.addOperators(1)[0], f.serve(), localphonetest.NewContext(t)
		f.setState(client.OperatorAvailable, operator)
		require.NoError(t, suspendPhone(ctx, operator))
		require.NoError(t, operator.Logout(ctx))
		server.requireQueueStatus(5*time.Second, "the hotline stays open", isClosed)
	})
}

// mutedSocket sends nothing while isMuted is set.
type mutedSocket struct {
	net.PacketConn
	isMuted *atomic.Bool
}

func (s mutedSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	if s.isMuted.Load() {
		return len(packet), nil
	}
	return s.PacketConn.WriteTo(packet, destination)
}

func TestOperatorWhoLogsOutWithoutCoverageClosesTheHotline(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the hotline stays open", func(t *testing.T) {
		t.Helper()
		f, options, isMuted := newFixture(t, clustertest.Start(t, cluster.Options{})), getDelayedOptions(0), new(atomic.Bool)
		options.ListenPacket = func() (net.PacketConn, error) {
			socket, err := net.ListenUDP("udp", nil)
			return mutedSocket{socket, isMuted}, err
		}
		operator := localphonetest.LogIn(t, f.network, "Operator", options)
		f.listOperators(operator.Profile)
		server := f.serve()
		f.setState(client.OperatorAvailable, operator)
		isMuted.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.ErrorIs(t, operator.Logout(ctx), context.DeadlineExceeded)
		isMuted.Store(false)
		require.NoError(t, operator.Logout(localphonetest.NewContext(t)))
		server.requireQueueStatus(5*time.Second, "the hotline stays open", isClosed)
	})
}
