package hotline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestOutageOfTheHotlinesOwnGroupDoesNotCloseIt(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator, server := f.addOperators(1)[0], f.serve()
	f.setState(client.OperatorAvailable, operator)
	answerNext(t, operator, f.dial(f.logIn("Caller"), "offer", client.DialOptions{}), "offer")
	server.waitForStatus(func(s hotline.Status) bool { return s.Counters.AnsweredCount == 1 })
	f.network.Kill(f.network.ListRouters(topology.Lighthouse)...)
	// The first probe follows 70 s after the last report, and fails 11 s later.
	for deadline := time.Now().Add(90 * time.Second); time.Now().Before(deadline); <-time.After(time.Second) {
		status := server.waitForStatus(func(hotline.Status) bool { return true })
		require.True(t, status.Queue.IsOpen, "the hotline has closed")
		require.Equal(t, 1, status.Queue.OperatorCounts[queue.OperatorBusy])
	}
}
