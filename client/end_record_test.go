package client_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func readStateFile(t *testing.T, member localphonetest.Member) string {
	t.Helper()
	contents, err := os.ReadFile(filepath.Join(member.GetDirectory(), "state.json"))
	require.NoError(t, err)
	return string(contents)
}

func TestHangupOfACloseWithoutANetworkArrivesAtTheNextLogin(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	alice, bob := localphonetest.LogIn(t, network, "Alice", options), localphonetest.LogIn(t, network, "Bob", client.Options{})
	_, incoming := connectCall(t, alice, bob, 10)
	link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) { return 0, false })
	require.NoError(t, alice.Close())
	require.Contains(t, readStateFile(t, alice), `"ends"`)
	require.Empty(t, incoming.GetEndReason())

	alice.Phone = localphonetest.StartPhone(t, alice.Profile, client.Options{})
	require.NoError(t, alice.Login(localphonetest.NewContext(t)))
	localphonetest.Receive(t, incoming.Done())
	require.Equal(t, client.ReasonPeerHangup, incoming.GetEndReason())
	require.NoError(t, alice.Close())
	require.NotContains(t, readStateFile(t, alice), `"ends"`)
}

func TestRejectionReachesAnAbsentCallerAfterItsCalleeHasClosed(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	alice, bob := localphonetest.LogIn(t, network, "Alice", options), localphonetest.LogIn(t, network, "Bob", client.Options{})
	outgoing, incoming := startRinging(t, alice, bob, nil, client.DialOptions{})
	link.dropsIncoming.Store(true)
	require.NoError(t, incoming.HangUp(localphonetest.NewContext(t)))
	require.NoError(t, bob.Close())
	require.NotContains(t, readStateFile(t, bob), `"ends"`)
	link.dropsIncoming.Store(false)
	localphonetest.Receive(t, outgoing.Done())
	require.Equal(t, client.Result{Outcome: client.OutcomeRejected, Reason: client.ReasonDeclined}, outgoing.GetResult())
}
