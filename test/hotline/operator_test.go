package hotline

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func TestRejectedCallerRingsNeitherAfterARestartNorInANewCall(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator, server := f.addOperators(1)[0], f.serve()
	f.setState(client.OperatorPaused, operator)
	withheld := f.dial(f.logIn("Withheld"), "withheld", client.DialOptions{WithholdCallerID: true})
	waitForQueueStatus(t, withheld, client.QueueWaiting, 1)
	redialing, rejected := f.enqueue("redialing", 2)
	f.setState(client.OperatorAvailable, operator)
	for range 2 {
		require.NoError(t, localphonetest.Receive(t, operator.Incoming()).Reject())
	}
	require.NoError(t, rejected.HangUp(localphonetest.NewContext(t)))
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.WaitingCount == 1 })
	require.Zero(t, server.Stop())
	server.start()
	server.WaitForLine("Hotline ready")
	waitForFirstStatus(f.dial(redialing, "redialing", client.DialOptions{}))
	answerNext(t, operator, f.dial(f.logIn("Last"), "last", client.DialOptions{}), "last")
}

func TestSuspendWaitsForTheReportDuringARestart(t *testing.T) {
	clustertest.SkipIfShort(t)
	service := pushtest.Start(t)
	f := startFixture(t, cluster.Options{PushServices: []string{service.URL}})
	operator, server := f.addOperators(1)[0], f.serve()
	f.setState(client.OperatorAvailable, operator)
	call := f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
	answered := answerNext(t, operator, call, "offer")
	server.waitForStatus(func(s hotline.Status) bool { return s.Counters.AnsweredCount == 1 })
	require.Zero(t, server.Stop())
	hangUp(t, answered, call)
	key, err := operator.GetVAPIDKey()
	require.NoError(t, err)
	subscription, result := service.Subscribe(key), make(chan error, 1)
	go func() {
		result <- operator.Suspend(t.Context(), client.PushSubscription{Endpoint: subscription.Endpoint, PublicKey: subscription.PublicKey, AuthSecret: subscription.AuthSecret})
	}()
	require.Never(t, func() bool { return len(result) > 0 }, 2*timing.SuspendCloseTimeout, 50*time.Millisecond, "the phone sleeps without its report")
	server.start()
	require.NoError(t, localphonetest.Receive(t, result))
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.OperatorCounts[queue.OperatorFree] == 1 })
}

func TestOperatorWhoLogsOutClosesTheHotlineUntilItsNextLogin(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator, server := f.addOperators(1)[0], f.serve()
	f.setState(client.OperatorAvailable, operator)
	require.NoError(t, operator.Logout(localphonetest.NewContext(t)))
	server.waitForStatus(func(s hotline.Status) bool { return !s.Queue.IsOpen })
	require.NoError(t, operator.Login(localphonetest.NewContext(t)))
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.IsOpen })
}

func TestOperatorBehindACutClosesTheHotlineUntilTheRepair(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	network := localphonetest.StartHomeNetwork(t)
	f := newFixture(t, network.Cluster)
	f.profile = network.NewRegionalProfile(t, "Regional line")
	f.address = f.profile.GetAddress()
	operator, server := f.addOperators(1)[0], f.serve("--region", network.Home.Name)
	f.setState(client.OperatorAvailable, operator)
	healLinks := network.CutHome(t)
	server.waitForStatus(func(s hotline.Status) bool { return !s.Queue.IsOpen })
	healLinks()
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.IsOpen })
}

// interruptedSocket receives nothing while isInterrupted is set.
type interruptedSocket struct {
	net.PacketConn
	isInterrupted *atomic.Bool
}

func (s interruptedSocket) ReadFrom(buffer []byte) (size int, source net.Addr, err error) {
	for {
		if size, source, err = s.PacketConn.ReadFrom(buffer); err != nil || !s.isInterrupted.Load() {
			return size, source, err
		}
	}
}

func TestCallerWhoReturnsWithAReplacedReferralKeepsItsTurn(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator, options, isInterrupted := f.addOperators(1)[0], getDelayedOptions(0), new(atomic.Bool)
	f.serve("--ring-timeout", timing.MaxAttempt.String())
	f.setState(client.OperatorPaused, operator)
	options.ListenPacket = func() (net.PacketConn, error) {
		socket, err := net.ListenUDP("udp", nil)
		return interruptedSocket{socket, isInterrupted}, err
	}
	first := f.dial(localphonetest.LogIn(t, f.network, "First", options), "first", client.DialOptions{})
	waitForQueueStatus(t, first, client.QueueWaiting, 1)
	_, second := f.enqueue("second", 2)
	isInterrupted.Store(true)
	f.setState(client.OperatorAvailable, operator)
	answered := answerNext(t, operator, second, "second")
	isInterrupted.Store(false)
	hangUp(t, second, answered)
	answerNext(t, operator, first, "first")
}
