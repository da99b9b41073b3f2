package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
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

func TestWipedPhoneWithoutANetworkWaitsLessThanClose(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", options)
	outgoing, incoming := connectCall(t, alice, bob, 10)
	link.dropsIncoming.Store(true)
	require.ErrorIs(t, client.WipeProfile(client.ProfileOptions{Directory: bob.GetDirectory()}), client.ErrProfileInUse)
	localphonetest.Receive(t, incoming.Done())
	hangupTime := time.Now()
	localphonetest.Receive(t, bob.Incoming())
	require.Less(t, time.Since(hangupTime), timing.CloseTimeout+timing.ShutdownTimeout-250*time.Millisecond)
	localphonetest.Receive(t, outgoing.Done())
}
