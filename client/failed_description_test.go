package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestFailedOperationKeepsTheAnnouncedCandidates(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
	formatDescription := func(usernameFragment, candidates string) []byte {
		return fmt.Appendf(nil, "v=0\r\nm=audio 9 RTP/AVP 0\r\na=ice-ufrag:%s\r\n%s", usernameFragment, candidates)
	}
	formatCandidate := func(component, port int) string {
		return fmt.Sprintf("a=candidate:1 %d udp 9 %s %d typ relay", component, network.TURNAddress.Addr(), port)
	}
	outgoing, incoming := startRinging(t, alice, bob, formatDescription("first", ""), client.DialOptions{})
	isDelivered := func(t *testing.T, sender, receiver *client.Call, candidate string) bool {
		t.Helper()
		require.NoError(t, sender.SendMessage([]byte(candidate)))
		require.NoError(t, sender.SendMessage([]byte("next")))
		return receiveMessage(t, receiver) != "next" && receiveMessage(t, receiver) == "next"
	}
	t.Run("refused by the core", func(t *testing.T) {
		_, err := outgoing.Update(ctx, formatDescription("first", formatCandidate(1, 5000)))
		require.ErrorIs(t, err, client.ErrCallState)
		require.True(t, isDelivered(t, outgoing, incoming, formatCandidate(1, 5002)))
	})
	t.Run("refused by the filter", func(t *testing.T) {
		require.ErrorIs(t, incoming.Answer(ctx, formatDescription("first", hostCandidate+formatCandidate(1, 5000))), client.ErrRevealsAddress)
		require.NoError(t, incoming.Answer(ctx, formatDescription("first", "")))
		require.True(t, isDelivered(t, incoming, outgoing, formatCandidate(1, 5002)))
	})
	t.Run("rejected by the peer", func(t *testing.T) {
		require.True(t, isDelivered(t, outgoing, incoming, formatCandidate(2, 5001)))
		result := make(chan error, 1)
		go func() {
			_, err := outgoing.Update(ctx, formatDescription("second", formatCandidate(2, 6001)))
			result <- err
		}()
		localphonetest.Receive(t, incoming.Offers())
		require.NoError(t, incoming.RejectUpdate())
		require.ErrorIs(t, localphonetest.Receive(t, result), client.ErrUpdateRejected)
		require.False(t, isDelivered(t, outgoing, incoming, formatCandidate(2, 5003)+" ufrag first"))
	})
}
