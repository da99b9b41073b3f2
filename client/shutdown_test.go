package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestPeerThatMissedAHangupLearnsOfItAfterClose(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", options)
	outgoing, incoming := connectCall(t, alice, bob, 10)
	link.dropsIncoming.Store(true)
	require.NoError(t, outgoing.HangUp(localphonetest.NewContext(t)))
	require.NoError(t, alice.Close())
	link.dropsIncoming.Store(false)
	_ = incoming.SendMessage([]byte("probe")) // It fails if the call has ended already.
	localphonetest.Receive(t, incoming.Done())
}
