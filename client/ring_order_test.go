package client_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestRingFollowsItsRingbackAtOnce(t *testing.T) {
	t.Parallel()
	requireRingAfterRingback(t, nil)
}

// The check of the directory must precede the claim, because the caller hears a ringback from then on.
func TestUnlistedRelayDoesNotDelayTheRing(t *testing.T) {
	t.Parallel()
	requireRingAfterRingback(t, formatRelayCandidate("192.0.2.1"))
}

// requireRingAfterRingback silences the callee from the ringback on, so its ring can depend on no further exchange.
func requireRingAfterRingback(t *testing.T, offer []byte) {
	t.Helper()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{DirectMedia: offer != nil}), localphonetest.LogIn(t, network, "Bob", options)
	link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) { return 100 * time.Millisecond, true })
	call, err := alice.Dial(t.Context(), bob.GetAddress(), offer, client.DialOptions{})
	require.NoError(t, err)
	localphonetest.Receive(t, call.Ringing())
	link.setFilter(dropAll)
	require.Eventually(t, func() bool { return len(bob.Incoming()) > 0 }, timing.DirectoryVersionTimeout, time.Millisecond)
}
