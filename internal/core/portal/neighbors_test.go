package portal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// attachFrom returns the delivery secret of a new attachment at endpoint.
func (f *fixture) attachFrom(endpoint access.Endpoint) access.DeliverySecret {
	initiator := f.newInitiator()
	response := f.exchange(endpoint, initiator.Packet.Append(nil))
	_, handshakeResponse, isAuthentic := initiator.Finish(&response)
	require.True(f.t, isAuthentic)
	return initiator.Hello.FindSecret(&handshakeResponse)
}

func (f *fixture) requestNeighbors(phone *testPhone, predecessor access.DeliverySecret) access.Neighbors {
	request := access.Request{Kind: access.MessageNeighbors, Predecessor: predecessor}
	f.sendRequest(phone, &request)
	f.advance(timing.AttachmentSweepInterval)
	reply := f.openReply(phone, f.takePacket())
	require.Equal(f.t, access.MessageNeighbors, reply.Kind)
	require.Len(f.t, reply.Append(nil), len(request.Append(nil)))
	return reply.Neighbors
}

func TestPortalListsAndEndsOnlyAttachmentsAtTheSameIPAddress(t *testing.T) {
	f := newFixture(t)
	earlierEndpoint := phoneEndpoint
	earlierEndpoint.Port++
	neighbor, stranger, phone := f.attachFrom(earlierEndpoint), f.attachFrom(otherEndpoint), f.attachAndProve()

	first := f.requestNeighbors(phone, stranger)
	require.True(t, first.Contains(neighbor.DeriveDelivery()))
	require.False(t, first.Contains(stranger.DeriveDelivery()))
	require.Equal(t, 3, f.GetAttachmentCount())

	// A repeated tag would show the number of neighbors to a phone that knows none of them.
	for _, tag := range f.requestNeighbors(phone, access.DeliverySecret{}).Tags {
		require.NotContains(t, first.Tags, tag)
	}

	last := f.requestNeighbors(phone, neighbor)
	require.False(t, last.Contains(neighbor.DeriveDelivery()))
	require.Equal(t, 2, f.GetAttachmentCount())
	require.Zero(t, f.attachments.neighborRequests.ids.Len()+f.attachments.neighborRequests.neighborhoods.Len())
}
