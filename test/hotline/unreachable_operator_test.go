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
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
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
	call := f.dial(caller, "offer", client.DialOptions{})
	server.requireQueueStatus(30*time.Second, "the hotline stays open", isClosed)
	require.NoError(t, f.network.Restart(lighthouses...))
	answerNext(t, localphonetest.Member{Phone: operator, Profile: profile}, call, "offer")
}

func TestOperatorWhoSuspendsDuringALongOutageIsFreeAfterIt(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	t.Run("same process", func(t *testing.T) { checkSuspensionDuringOutage(t, false) })
	t.Run("previewing process", func(t *testing.T) { checkSuspensionDuringOutage(t, true) })
}

func checkSuspensionDuringOutage(t *testing.T, isPreviewing bool) {
	t.Helper()
	t.Parallel()
	service := pushtest.Start(t)
	f := newFixture(t, clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}}))
	operator, server := f.addOperators(1)[0], f.serve()
	key, err := operator.GetVAPIDKey()
	require.NoError(t, err)
	subscription := service.Subscribe(key)
	f.setState(client.OperatorAvailable, operator)
	call := f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
	answered := answerNext(t, operator, call, "offer")
	server.waitForStatus(func(s hotline.Status) bool { return s.Counters.AnsweredCount == 1 })
	require.Zero(t, server.Stop())
	hangUp(t, answered, call)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, operator.Suspend(ctx, client.PushSubscription{Endpoint: subscription.Endpoint, PublicKey: subscription.PublicKey, AuthSecret: subscription.AuthSecret}))
	require.Empty(t, subscription.Messages)
	if isPreviewing {
		require.NoError(t, operator.Close())
		operator.Phone = localphonetest.StartPhone(t, operator.Profile, client.Options{PreviewCall: func(client.Peer) client.Verdict {
			t.Error("the probe is previewed as a call")
			return client.VerdictDefer
		}})
	}
	go func() {
		select {
		case <-subscription.Messages:
			_ = operator.Resume(t.Context()) // The status shows a failure.
		case <-t.Context().Done():
		}
	}()
	server.start()
	server.WaitForLine("Hotline ready")
	server.requireQueueStatus(5*time.Second, "the operator is not free", func(s *queue.Status) bool { return s.OperatorCounts[queue.OperatorFree] == 1 })
	require.Empty(t, operator.Incoming())
	require.Empty(t, operator.CallReports())
}

func TestCallFailsIfEveryOperatorRejectsItsMedia(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, cluster.Options{}))
	operator := f.addOperators(1)[0]
	f.serve()
	f.setState(client.OperatorAvailable, operator)
	call := f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
	require.NoError(t, localphonetest.Receive(t, operator.Incoming()).RejectMedia())
	require.Eventually(t, func() bool { return call.GetResult().Outcome != "" }, 5*time.Second, 50*time.Millisecond, "the caller still waits")
	requireResult(t, call, client.OutcomeRejected, client.ReasonUnsupportedMedia)
}
