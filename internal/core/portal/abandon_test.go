package portal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
)

func TestAbandonNeedsThePreimageTheAddressAndAShortLease(t *testing.T) {
	f := newFixture(t)
	startHandshake := func() (*access.Initiator, *testPhone) {
		initiator, err := access.NewInitiatorWithHello(f.staticKey.Public, access.Hello{}, f.random)
		require.NoError(t, err)
		session, _, _ := initiator.Finish(new(f.exchange(phoneEndpoint, initiator.Packet.Append(nil))))
		return initiator, &testPhone{session: session}
	}
	countAfterAbandon := func(from access.Endpoint, id access.AttachmentID) int {
		require.Zero(t, f.exchange(from, (&access.Packet{Kind: access.PacketAbandon, ID: id}).Append(nil)))
		return f.GetAttachmentCount()
	}
	abandoned, _ := startHandshake()
	require.Equal(t, 1, countAfterAbandon(phoneEndpoint, abandoned.Packet.ID))
	require.Equal(t, 1, countAfterAbandon(otherEndpoint, abandoned.IDPreimage))
	require.Zero(t, countAfterAbandon(phoneEndpoint, abandoned.IDPreimage))

	proven, phone := startHandshake()
	f.sendRequest(phone, &access.Request{Kind: access.MessageLease, Lease: access.Lease{Seconds: 60}})
	require.Equal(t, 1, countAfterAbandon(phoneEndpoint, proven.IDPreimage))
}
