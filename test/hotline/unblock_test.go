package hotline

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestNewCallOfAnUnblockedCallerRingsAtOnce(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	knownissue.ExpectFailure(t, "the unblocked caller waits", func(t *testing.T) {
		t.Helper()
		f := newFixture(t, clustertest.Start(t, cluster.Options{}))
		var isUnblocked, hasRefused atomic.Bool
		blocking := localphonetest.LogIn(t, f.network, "Blocking", client.Options{ScreenCall: func(client.Peer) client.Verdict {
			if isUnblocked.Load() {
				return client.VerdictRing
			}
			hasRefused.Store(true)
			return client.VerdictIgnore
		}})
		other, caller := f.logIn("Other"), f.logIn("Caller")
		f.listOperators(blocking.Profile, other.Profile)
		f.serve()
		f.setState(client.OperatorAvailable, blocking)
		first := f.dial(caller, "first", client.DialOptions{})
		waitUntil(t, "the refusal", hasRefused.Load)
		f.setState(client.OperatorAvailable, other)
		answerNext(t, other, first, "first") // The second referral proves that the hotline has the result of the first.
		require.NoError(t, first.HangUp(localphonetest.NewContext(t)))
		f.setState(client.OperatorPaused, other)

		isUnblocked.Store(true)
		f.dial(caller, "second", client.DialOptions{})
		select {
		case <-blocking.Incoming():
		case <-time.After(5 * time.Second):
			t.Fatal("the unblocked caller waits")
		}
	})
}
