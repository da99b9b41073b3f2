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

func TestRejectedICERestartAdmitsNoSecondCandidate(t *testing.T) {
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
	const header = "v=0\r\nm=audio 9 RTP/AVP 0\r\na=ice-ufrag:"
	formatCandidate := func(port int) string {
		return fmt.Sprintf("a=candidate:1 1 udp 9 %s %d typ relay", network.TURNAddress.Addr(), port)
	}
	outgoing, incoming := startRinging(t, alice, bob, []byte(header+"first\r\n"+formatCandidate(5000)), client.DialOptions{})
	require.NoError(t, incoming.Answer(ctx, []byte(header+"first\r\n")))
	result := make(chan error, 1)
	go func() {
		_, err := outgoing.Update(ctx, []byte(header+"second\r\n"))
		result <- err
	}()
	localphonetest.Receive(t, incoming.Offers())
	require.NoError(t, incoming.RejectUpdate())
	require.ErrorIs(t, localphonetest.Receive(t, result), client.ErrUpdateRejected)
	require.NoError(t, outgoing.SendMessage([]byte(formatCandidate(5002))))
	require.NoError(t, outgoing.SendMessage([]byte("next")))
	require.Equal(t, "next", receiveMessage(t, incoming), "the peer got a second candidate")
}
