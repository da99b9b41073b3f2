package hotline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestOperatorWhoIgnoresThreePreviewsPauses(t *testing.T) {
	t.Parallel()
	f, suspendPhone := startPushFixture(t)
	operator, server, ctx := f.addOperators(1)[0], f.serve("--ring-timeout", "3s"), localphonetest.NewContext(t)
	f.setState(client.OperatorAvailable, operator)
	require.NoError(t, suspendPhone(ctx, operator))
	require.NoError(t, operator.Close())
	worker := localphonetest.StartPhone(t, operator.Profile, client.Options{PreviewCall: func(client.Peer) client.Verdict { return client.VerdictDefer }})
	require.NoError(t, worker.Resume(ctx))
	f.dial(f.logIn("Caller"), "offer", client.DialOptions{})
	server.requireQueueStatus(3*timing.OperatorRetryDelay+localphonetest.Timeout, "the operator is not paused", func(s *queue.Status) bool {
		return s.OperatorCounts[queue.OperatorPaused] == 1
	})
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.IsOpen })
	status, _ := worker.GetStatus()
	require.Equal(t, client.OperatorUnanswered, status.Operator.Reason)
}
