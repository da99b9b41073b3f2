package hotline

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// acceptCallback takes the caller's next callback, which operator must answer.
func (f *fixture) acceptCallback(caller, operator localphonetest.Member) {
	callback := localphonetest.Receive(f.tb, caller.Incoming())
	require.True(f.tb, callback.IsCallback())
	require.Equal(f.tb, f.address, callback.GetPeer().Address)
	call, err := callback.AcceptCallback(f.tb.Context(), []byte("callback"))
	require.NoError(f.tb, err)
	answered := answerNext(f.tb, operator, call, "callback")
	require.Equal(f.tb, caller.GetAddress(), answered.GetPeer().Address)
	hangUp(f.tb, call, answered)
}

func TestCallbacksSurviveAKillAndKeepTheirPositions(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator, ctx := f.addOperators(1)[0], localphonetest.NewContext(t)
	server := f.serve()
	declining := f.logIn("Declining")
	for range 2 {
		require.NoError(t, declining.RequestCallback(ctx, f.address))
	}
	f.setState(client.OperatorPaused, operator)
	requesting, replaced := f.enqueue("requesting", 2)
	_, last := f.enqueue("last", 3)
	require.NoError(t, requesting.RequestCallback(ctx, f.address))
	server.Kill()
	requireResult(t, replaced, client.OutcomeRejected, client.ReasonCallbackRequested)

	server.start()
	f.setState(client.OperatorAvailable, operator)
	require.NoError(t, localphonetest.Receive(t, declining.Incoming()).Reject())
	f.acceptCallback(requesting, operator)
	answerNext(t, operator, last, "last")
	server.waitForStatus(func(s hotline.Status) bool {
		return s.Queue.CallbackCount == 0 && s.Counters.CallbackAnsweredCount == 1 && s.Counters.CallbackDeclinedCount == 1
	})
	require.Zero(t, server.Stop())
	stored, err := f.profile.GetStorage().Read(client.ApplicationRecord)
	require.NoError(t, err)
	require.NotContains(t, string(stored), requesting.GetAddress().String())
}

func TestStandbyTakesOverWithTheCallbacksAndTheOrder(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator := f.addOperators(1)[0]
	active, standby := f.servePair()
	f.setState(client.OperatorAvailable, operator)
	connected := f.dial(f.logIn("connected"), "connected", client.DialOptions{})
	answered := answerNext(t, operator, connected, "connected")
	_, first := f.enqueue("first", 1)
	requesting := f.logIn("Requesting")
	require.NoError(t, requesting.RequestCallback(localphonetest.NewContext(t), f.address))
	active.Kill()
	standby.WaitForLine("Hotline ready")
	_, last := f.enqueue("last", 3)

	active.start()
	active.WaitForLine("Standing by")
	hangUp(t, connected, answered)
	hangUp(t, first, answerNext(t, operator, first, "first"))
	f.acceptCallback(requesting, operator)
	answerNext(t, operator, last, "last")
	standby.waitForStatus(func(s hotline.Status) bool { return s.ReplicaCount == 1 && s.Queue.CallbackCount == 0 })
}

func TestFormerInstanceReturnsTheCallbacksThatOnlyItHas(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	f.addOperators(1)
	active, standby := f.servePair()
	standby.Kill()
	requesting := f.logIn("Requesting")
	require.NoError(t, requesting.RequestCallback(localphonetest.NewContext(t), f.address))
	require.NoError(t, requesting.Close()) // Its phone would restore the request.
	active.Kill()
	standby.start()
	standby.waitForStatus(func(s hotline.Status) bool { return s.Queue.CallbackCount == 0 })
	active.start()
	standby.waitForStatus(func(s hotline.Status) bool { return s.Queue.CallbackCount == 1 })
}

func TestTicketsRestoreTheOrderAtAnInstanceWithoutState(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator := f.addOperators(1)[0]
	displaced := f.serve()
	f.setState(client.OperatorPaused, operator)
	_, first := f.enqueue("first", 1)
	_, second := f.enqueue("second", 2)
	replacement := f.startInstance(f.importProfile(), "--login")
	require.Equal(t, 1, displaced.Wait(localphonetest.Timeout))
	replacement.waitForStatus(func(s hotline.Status) bool { return s.Queue.WaitingCount == 2 })
	f.setState(client.OperatorAvailable, operator)
	hangUp(t, first, answerNext(t, operator, first, "first"))
	answerNext(t, operator, second, "second")
}

func TestCorruptStateIsRefusedAndKept(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	f.addOperators(1)
	server := f.serve()
	require.NoError(t, f.logIn("Requesting").RequestCallback(localphonetest.NewContext(t), f.address))
	server.Kill()
	path := filepath.Join(f.profile.GetDirectory(), client.ApplicationRecord)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[len(contents)/2]++
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	server.start()
	server.WaitForLine("application.dat: file is corrupt")
	require.NotZero(t, server.Wait(localphonetest.Timeout))
	kept, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, contents, kept)
}
