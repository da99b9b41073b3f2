package hotline

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/lab/cluster"
	protocol "github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func (i *instance) requireQueueStatus(timeout time.Duration, message string, condition func(*queue.Status) bool) {
	require.Eventually(i.fixture.tb, func() bool {
		var status hotline.Status
		return json.Unmarshal(i.runStatusCommand("--json"), &status) == nil && status.Queue != nil && condition(status.Queue)
	}, timeout, 500*time.Millisecond, message)
}

func isClosed(status *queue.Status) bool { return !status.IsOpen }

func TestOperatorWhoseGroupIsDownClosesTheHotline(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the hotline stays open", func(t *testing.T) {
		t.Helper()
		f := newFixture(t, clustertest.Start(t, cluster.Options{Topology: "small"}))
		profile, lighthouses := f.newProfileInOtherGroup()
		f.listOperators(profile)
		operator, server, ctx := localphonetest.StartPhone(t, profile, client.Options{}), f.serve(), localphonetest.NewContext(t)
		require.NoError(t, operator.Login(ctx))
		require.NoError(t, operator.SetOperatorState(ctx, f.address, client.OperatorAvailable))
		caller := f.logIn("Caller")
		for f.getLighthouseGroup(caller.Profile) != f.getLighthouseGroup(f.profile) {
			caller = f.logIn("Caller")
		}
		f.network.Kill(lighthouses...)
		f.dial(caller, "offer", client.DialOptions{})
		server.requireQueueStatus(30*time.Second, "the hotline stays open", isClosed)
	})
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

func TestOperatorWhoSuspendsDuringALongOutageIsFreeAfterIt(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the operator is not free", func(t *testing.T) {
		t.Helper()
		f, suspendPhone := startPushFixture(t)
		operator, server := f.addOperators(1)[0], f.serve()
		f.setState(client.OperatorAvailable, operator)
		call := f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
		answered := answerNext(t, operator, call, "offer")
		server.waitForStatus(func(s hotline.Status) bool { return s.Counters.AnsweredCount == 1 })
		require.Zero(t, server.Stop())
		hangUp(t, answered, call)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, suspendPhone(ctx, operator))
		server.start()
		server.WaitForLine("Hotline ready")
		server.requireQueueStatus(5*time.Second, "the operator is not free", func(s *queue.Status) bool { return s.OperatorCounts[queue.OperatorFree] == 1 })
	})
}

func TestCallFailsIfEveryOperatorRejectsItsMedia(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the caller still waits", func(t *testing.T) {
		t.Helper()
		f := newFixture(t, clustertest.Start(t, cluster.Options{}))
		operator := f.addOperators(1)[0]
		f.serve()
		f.setState(client.OperatorAvailable, operator)
		call := f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
		require.NoError(t, localphonetest.Receive(t, operator.Incoming()).RejectMedia())
		require.Eventually(t, func() bool { return call.GetResult().Outcome != "" }, 5*time.Second, 50*time.Millisecond, "the caller still waits")
	})
}

func TestReferralsToAPhoneThatIsOffCountAsNoDroppedCalls(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the phone reports dropped calls", func(t *testing.T) {
		t.Helper()
		const referralCount = 24 // An inbox keeps 16 records.
		f := newFixture(t, clustertest.Start(t, cluster.Options{}))
		mock, operator, ctx := f.startMockHotline(), f.logIn("Operator"), localphonetest.NewContext(t)
		result := make(chan error, 1)
		go func() { result <- operator.SetOperatorState(ctx, f.address, client.OperatorAvailable) }()
		_ = localphonetest.Receive(t, mock.Incoming()).Answer(ctx, protocol.Message{Kind: protocol.KindVerdict}.Encode()) // The operator hangs up at once.
		require.NoError(t, localphonetest.Receive(t, result))
		require.NoError(t, operator.Close())
		var calls []*client.Call
		for serial := range uint64(referralCount) {
			f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
			call := localphonetest.Receive(t, mock.Incoming())
			for protocol.IsMessage(call.GetPeerDescription()) { // The operator's closing report.
				call = localphonetest.Receive(t, mock.Incoming())
			}
			referral, err := mock.CreateReferral(operator.GetAddress(), protocol.Note{Serial: serial + 1}.Encode())
			require.NoError(t, err)
			status := protocol.Message{Kind: protocol.KindStatus, Position: 1, Serial: serial + 1, RingTimeout: 2 * time.Second, Data: referral}
			require.NoError(t, call.Answer(ctx, status.Encode()))
			calls = append(calls, call)
		}
		for _, call := range calls {
			for range 2 { // KindDialing and KindResult.
				_, err := call.ReceiveMessage(ctx)
				require.NoError(t, err)
			}
		}
		restarted := localphonetest.StartPhone(t, operator.Profile, client.Options{})
		require.NoError(t, restarted.Login(ctx))
		require.Never(t, func() bool {
			status, _ := restarted.GetStatus()
			return status.DroppedCallCount > 0
		}, 30*time.Second, 50*time.Millisecond, "the phone reports dropped calls")
	})
}
