package hotline

import (
	"context"
	"io"
	"net/http"
	"os"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func TestCallerPassesFromOperatorToOperatorAndKeepsItsCallWithoutTheHotline(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operators, ctx := f.addOperators(3), localphonetest.NewContext(t)
	server := f.serve("--ring-timeout", "8s")
	f.setState(client.OperatorAvailable, operators...)
	caller := f.logIn("Caller")
	call := f.dial(caller, "offer", client.DialOptions{})
	require.NoError(t, call.SendMessage([]byte("trickled")))

	declined := localphonetest.Receive(t, operators[0].Incoming())
	require.Equal(t, client.Peer{Address: caller.GetAddress(), DisplayName: "Caller", Hotline: f.address}, declined.GetPeer())
	require.NoError(t, declined.Reject())
	requireResult(t, localphonetest.Receive(t, operators[1].Incoming()), client.OutcomeTimedOut, client.ReasonTimeout)
	answered := answerNext(t, operators[2], call, "offer")
	require.Equal(t, client.Peer{Address: f.address}, call.GetPeer())
	message, err := answered.ReceiveMessage(ctx)
	require.NoError(t, err)
	require.Equal(t, "trickled", string(message))
	server.waitForStatus(func(s hotline.Status) bool {
		return s.Counters.AnsweredCount == 1 && s.Counters.AbandonedCount == 0 && s.Queue.WaitingCount == 0 && s.Queue.OperatorCounts[queue.OperatorFree] == 2
	})

	server.Kill()
	caller.ReportNetworkChange()
	go func() {
		<-answered.Offers()
		_ = answered.AnswerUpdate([]byte("second answer")) // The caller checks the result.
	}()
	answer, err := call.Update(ctx, []byte("second offer"))
	require.NoError(t, err)
	require.Equal(t, "second answer", string(answer))
	hangUp(t, answered, call)
	for _, operator := range operators {
		require.Empty(t, operator.Incoming())
		require.Empty(t, operator.CallReports())
	}
}

func TestWithheldCallerStaysWithheldAndRoutersLearnNothing(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator := f.addOperators(1)[0]
	server := f.serve()
	f.setState(client.OperatorPaused, operator)
	caller := f.logIn("Withheld caller")
	call := f.dial(caller, "offer", client.DialOptions{WithholdCallerID: true})
	waitForQueueStatus(t, call, client.QueueWaiting, 1)
	require.ErrorIs(t, caller.RequestCallback(t.Context(), f.address), client.ErrCallerIDRequired)
	require.NoError(t, call.ReplaceOffer([]byte("the second offer of the caller")))

	server.Kill()
	server.start()
	f.setState(client.OperatorAvailable, operator)
	require.Equal(t, client.Peer{IsWithheld: true, Hotline: f.address}, answerNext(t, operator, call, "the second offer of the caller").GetPeer())
	var secrets localphonetest.Secrets
	for _, profile := range []*client.Profile{caller.Profile, operator.Profile, f.profile} {
		secrets.AddMember(t, profile)
	}
	secrets.RequireCleanAudit(t, f.network)
}

func TestQueueIsClosedFullAndShowsPositions(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator := f.addOperators(1)[0]
	server := f.serve("--max-waiting", "2")
	refused := f.logIn("Refused")
	requireResult(t, f.dial(refused, "", client.DialOptions{}), client.OutcomeBusy, client.ReasonHotlineClosed)

	f.setState(client.OperatorPaused, operator)
	firstCaller, first := f.enqueue("first", 1)
	_, second := f.enqueue("second", 2)
	requireResult(t, f.dial(refused, "", client.DialOptions{}), client.OutcomeBusy, client.ReasonQueueFull)
	toWaiting, err := refused.Dial(t.Context(), firstCaller.GetAddress(), nil, client.DialOptions{})
	require.NoError(t, err)
	requireResult(t, toWaiting, client.OutcomeBusy, client.ReasonCalleeBusy)

	require.NoError(t, first.Cancel())
	waitForQueueStatus(t, second, client.QueueWaiting, 1)
	f.setState(client.OperatorAvailable, operator)
	ringing := localphonetest.Receive(t, operator.Incoming())
	require.Equal(t, "second", string(ringing.GetPeerDescription()))
	require.NoError(t, second.HangUp(t.Context()))
	requireResult(t, ringing, client.OutcomeRejected, client.ReasonCancelled)
	server.waitForStatus(func(s hotline.Status) bool {
		return s.Counters == queue.Counters{AbandonedCount: 2, FullCount: 1, ClosedCount: 1} && s.Queue.OperatorCounts[queue.OperatorFree] == 1
	})

	require.Contains(t, string(server.runStatusCommand()), "2 abandoned")
	response, err := http.Get("http://" + server.metricsAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), `mist_hotline_calls_total{result="abandoned"} 2`)
	require.NotContains(t, string(metrics), "mist1")
	alerts, err := os.ReadFile("../../deploy/hotline-alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`mist_hotline_\w+`).FindAllString(string(alerts), -1) {
		require.Contains(t, string(metrics), "# TYPE "+name+" ")
	}
}

func TestOnlyListedMembersSignIn(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	listed, other, ctx := f.addOperators(1)[0], f.logIn("Other"), localphonetest.NewContext(t)
	server := f.serve()
	require.ErrorIs(t, other.SetOperatorState(ctx, f.address, client.OperatorAvailable), client.ErrNotOperator)
	require.ErrorIs(t, other.SetOperatorState(ctx, listed.GetAddress(), client.OperatorAvailable), client.ErrNotHotline)
	require.ErrorIs(t, other.RequestCallback(ctx, listed.GetAddress()), client.ErrNotHotline)
	require.Empty(t, listed.Incoming())
	f.setState(client.OperatorAvailable, listed)
	require.ErrorIs(t, listed.SetOperatorState(ctx, other.GetAddress(), client.OperatorAvailable), client.ErrOtherHotline)

	f.listOperators(other.Profile)
	server.SendSignal(syscall.SIGHUP)
	server.WaitForLine("reloaded")
	f.setState(client.OperatorAvailable, other)
	answerNext(t, other, f.dial(f.logIn("Caller"), "offer", client.DialOptions{}), "offer")
	require.ErrorIs(t, listed.SetOperatorState(ctx, f.address, client.OperatorPaused), client.ErrNotOperator)
	require.Zero(t, server.Stop())
}

func TestOperatorWhoQuitsGetsNoCallUntilItStartsAgain(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator, caller := f.addOperators(1)[0], f.logIn("Caller")
	server := f.serve()
	f.setState(client.OperatorAvailable, operator)
	call := f.dial(caller, "offer", client.DialOptions{})
	answerNext(t, operator, call, "offer")
	require.NoError(t, operator.Close())
	localphonetest.Receive(t, call.Done())
	server.waitForStatus(func(s hotline.Status) bool {
		return s.Queue.OperatorCounts[queue.OperatorSignedOut] == 1 && !s.Queue.IsOpen
	})

	operator.Phone = localphonetest.StartPhone(t, operator.Profile, client.Options{})
	require.NoError(t, operator.Resume(localphonetest.NewContext(t)))
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.IsOpen })
	answerNext(t, operator, f.dial(caller, "offer", client.DialOptions{}), "offer")
}

func TestOperatorPausesAfterThreeUnansweredRings(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator := f.addOperators(1)[0]
	server := f.serve("--ring-timeout", "3s")
	f.setState(client.OperatorAvailable, operator)
	call := f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.OperatorCounts[queue.OperatorPaused] == 1 })
	status, _ := operator.GetStatus()
	require.Equal(t, client.OperatorUnanswered, status.Operator.Reason)
	require.Len(t, operator.Incoming(), 3)
	waitForQueueStatus(t, call, client.QueueWaiting, 1)
}

func TestSleepingOperatorRingsInANewProcess(t *testing.T) {
	clustertest.SkipIfShort(t)
	service := pushtest.Start(t)
	f := startFixture(t, cluster.Options{PushServices: []string{service.URL}})
	operator, ctx := f.addOperators(1)[0], localphonetest.NewContext(t)
	server := f.serve("--ring-timeout", time.Minute.String())
	f.setState(client.OperatorAvailable, operator)
	key, err := operator.GetVAPIDKey()
	require.NoError(t, err)
	suspendOperator := func(timeout time.Duration) *pushtest.Subscription {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		subscription := service.Subscribe(key)
		require.NoError(t, operator.Suspend(ctx, client.PushSubscription{Endpoint: subscription.Endpoint, PublicKey: subscription.PublicKey, AuthSecret: subscription.AuthSecret}))
		return subscription
	}
	for range 2 {
		subscription := suspendOperator(time.Minute)
		require.NoError(t, operator.Close())
		call := f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
		localphonetest.Receive(t, subscription.Messages)
		operator.Phone = localphonetest.StartPhone(t, operator.Profile, client.Options{})
		require.NoError(t, operator.Resume(ctx))
		hangUp(t, call, answerNext(t, operator, call, "offer"))
	}

	server.Kill()
	ended, cancel := context.WithCancel(ctx)
	cancel()
	require.ErrorIs(t, operator.SetOperatorState(ended, f.address, client.OperatorPaused), context.Canceled)
	suspendOperator(20 * time.Second) // It gives up on the report halfway.
	server.start()
	require.NoError(t, operator.Resume(ctx))
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.OperatorCounts[queue.OperatorPaused] == 1 })
}

func TestReferralsCrossHomes(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	network := localphonetest.StartHomeNetwork(t)
	f := newFixture(t, network.Cluster)
	logInAtHome := func(name string) localphonetest.Member {
		profile := network.NewRegionalProfile(t, name)
		phone := localphonetest.StartPhone(t, profile, client.Options{})
		require.NoError(t, phone.Login(localphonetest.NewContext(t)))
		return localphonetest.Member{Phone: phone, Profile: profile}
	}
	operators := []localphonetest.Member{f.logIn("Global operator"), logInAtHome("Regional operator")}
	f.listOperators(operators[0].Profile, operators[1].Profile)
	f.serve()
	for _, operator := range operators {
		f.setState(client.OperatorAvailable, operator)
		for _, caller := range []localphonetest.Member{f.logIn("Global caller"), logInAtHome("Regional caller")} {
			call := f.dial(caller, "offer", client.DialOptions{})
			hangUp(t, call, answerNext(t, operator, call, "offer"))
		}
		f.setState(client.OperatorSignedOut, operator)
	}
}
