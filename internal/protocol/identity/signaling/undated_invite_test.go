package signaling

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestLargestUndatedInviteRoundTripsAndFitsADatagram(t *testing.T) {
	expected := Delivery{Kind: KindInvite, Age: UnknownAge, IsCancelled: true, IsStale: true, SuspendedVersion: 1 << 40, Body: make([]byte, MaxBodySize)}
	var actual Delivery
	encoded := expected.Append(nil)
	require.True(t, actual.Parse(encoded))
	require.Equal(t, expected, actual)
	require.LessOrEqual(t, len((&wire.SpineDownlink{Payload: encoded}).Append(nil))+2*crypt.LayerOverhead, wire.MaxPayloadSize)
}
