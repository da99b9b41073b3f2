package hotline

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/identity"
)

func TestRushRefusesNewCallersAndNoOperatorOrStandby(t *testing.T) {
	newPeer := func(seed byte) client.Peer {
		address, err := client.ParseAddress(identity.Address{ID: new(identity.NewPrivateKey([32]byte{seed})).GetID()}.String())
		require.NoError(t, err)
		return client.Peer{Address: address}
	}
	h, operator, member := &Hotline{joinPacer: rate.NewLimiter(rate.Limit(1e-3), 1), burstLimiter: newBurstLimiter()}, newPeer(1), newPeer(2)
	h.SetOperators([]string{operator.Address.String()})
	standbyRequest := hotline.Message{Kind: hotline.KindStandby, Data: h.keys.createStandbyProof(member.Address.String())}.Encode()
	rejoin := hotline.Message{Kind: hotline.KindRejoin, Ticket: h.keys.sealTicket(1)}.Encode()
	h.burstLimiter.SetLimit(1e-3)
	for range 200 {
		require.True(t, h.admitCall(member, nil, false), "a burst needs no spare quota")
	}
	require.True(t, h.admitCall(member, nil, true))
	require.False(t, h.admitCall(member, nil, false))
	require.True(t, h.admitCall(member, rejoin, false))
	require.False(t, h.admitCall(member, hotline.Message{Kind: hotline.KindRejoin, Ticket: hotline.Ticket{Key: 1}}.Encode(), false))

	for range maxUnansweredJoins + 2 {
		h.joinPacer.Reserve()
	}
	require.False(t, h.admitCall(member, rejoin, true))
	require.False(t, h.admitCall(newPeer(3), standbyRequest, true))
	require.True(t, h.admitCall(member, standbyRequest, false))
	require.True(t, h.admitCall(operator, nil, false))
	h.callbackEffects.Store(member.Address.String(), nil)
	require.True(t, h.admitCall(member, nil, false))
}
