package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestHangupWithoutAckCostsItsPeerNoFrame(t *testing.T) {
	for needsNoAck, expected := range map[bool][]recordKind{false: {recordHangupAck}, true: nil} {
		f, request := newRegisteredFixture(t)
		id, peer := f.connectIncomingCall(request)
		f.takeEvents()
		f.deliver(request, signaling.Delivery{Kind: signaling.KindInCall, Body: peer.sealRecord(nil, nil, id, &record{kind: recordHangup, needsNoAck: needsNoAck})})
		require.Len(t, f.events, 1)
		require.Equal(t, ReasonPeerHangup, f.events[0].Reason)
		require.Equal(t, expected, f.takeRecordKinds(request, peer))
	}
}

func TestHangupWithoutAckIsRepeatedOnlyIfItsPeerHasMissedIt(t *testing.T) {
	f, request := newRegisteredFixture(t)
	id, peer := f.connectIncomingCall(request)
	require.NoError(t, f.phone.HangupWithoutAck(f.now, id))
	f.run(timing.ClosingPeriod)
	submissions := f.takeSubmissions(request, signaling.KindInCall)
	require.Len(t, submissions, 1)
	hangup, _, isAuthentic := openBody(peer, submissions[0].Body)
	require.True(t, isAuthentic && hangup.kind == recordHangup && hangup.needsNoAck)
	require.Len(t, submissions[0].Body, len(peer.sealRecord(nil, nil, id, &record{kind: recordHangup})), "its size differs from that of an ordinary HANGUP")

	f.deliver(request, signaling.Delivery{Kind: signaling.KindInCall, Body: peer.sealRecord(nil, nil, id, &record{kind: recordProbe})})
	f.run(timing.ClosingPeriod)
	kinds := f.takeRecordKinds(request, peer)
	require.Greater(t, len(kinds), 1)
	require.Equal(t, recordHangup, kinds[0])
}
