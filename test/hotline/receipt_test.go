package hotline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestMembersPhoneRestoresACallbackAfterTheLossOfTheDisk(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator, ctx := f.addOperators(1)[0], localphonetest.NewContext(t)
	server, declining, requesting := f.serve(), f.logIn("Declining"), f.logIn("Requesting")
	f.setState(client.OperatorAvailable, operator)
	require.NoError(t, declining.RequestCallback(ctx, f.address))
	require.NoError(t, localphonetest.Receive(t, declining.Incoming()).Reject())
	f.setState(client.OperatorSignedOut, operator)
	require.NoError(t, requesting.RequestCallback(ctx, f.address))
	server.Kill()
	require.NoError(t, f.profile.GetStorage().Remove(client.ApplicationRecord))

	server.start()
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.CallbackCount > 0 })
	f.setState(client.OperatorAvailable, operator)
	f.acceptCallback(requesting, operator)
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.CallbackCount == 0 })
	require.Empty(t, declining.Incoming())
}

func TestCallbackSurvivesTheLossOfTheDiskAndARestartOfItsPhone(t *testing.T) {
	knownissue.ExpectFailure(t, "the request is lost", func(t *testing.T) {
		t.Helper()
		f := newFixture(t, clustertest.Start(t, cluster.Options{}))
		operator, ctx := f.addOperators(1)[0], localphonetest.NewContext(t)
		server, requesting := f.serve(), f.logIn("Requesting")
		require.NoError(t, requesting.RequestCallback(ctx, f.address))
		server.Kill()
		require.NoError(t, f.profile.GetStorage().Remove(client.ApplicationRecord))
		require.NoError(t, requesting.Close())
		restarted := localphonetest.StartPhone(t, requesting.Profile, client.Options{})
		require.NoError(t, restarted.Resume(ctx))
		server.start()
		f.setState(client.OperatorAvailable, operator)
		select {
		case <-restarted.Incoming():
		case <-time.After(timing.MinReceiptInterval + 5*time.Second):
			require.Fail(t, "the request is lost")
		}
	})
}
