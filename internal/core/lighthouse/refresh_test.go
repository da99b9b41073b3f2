package lighthouse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// refreshEpoch is the last epoch before a handle's epoch byte wraps.
const refreshEpoch = 255

func sealRoute(t *testing.T, relayEpoch, spineEpoch uint64) (sealed handle.Spine) {
	var keyring handle.Keyring
	contents := make([]byte, handle.SpineSize-handle.Overhead)
	require.NoError(t, keyring.Load([]handle.Secret{{}}, 0, relayEpoch))
	keyring.Seal(contents[len(contents)-handle.RelaySize:], handle.KindRelay, make([]byte, handle.RelaySize-handle.Overhead))
	require.NoError(t, keyring.Load([]handle.Secret{{}}, 0, spineEpoch))
	keyring.Seal(sealed[:], handle.KindSpine, contents)
	return sealed
}

// getRefreshRefusal registers a phone with handles of the given epochs, and refreshes its binding at refreshEpoch.
func getRefreshRefusal(t *testing.T, relayEpoch, spineEpoch uint64) wire.Reason {
	f := newFixture(t)
	phone := f.newPhone(1)
	phone.spineHandle = sealRoute(t, relayEpoch, spineEpoch)
	f.register(phone, full)
	refresh := signaling.Refresh{
		Version: phone.reply.Version, Tenure: phone.reply.Tenure, Device: phone.registration.Device, Incarnation: phone.registration.Incarnation, Key: phone.key,
	}
	phone.spineHandle, phone.key = sealRoute(t, refreshEpoch, refreshEpoch), signaling.DeriveRefreshKey(new(signaling.DeriveResumeSecret(&phone.key)))
	f.sendEnvelope(phone, node.ClassRegister, &signaling.Envelope{Kind: signaling.EnvelopeRefresh, Resume: phone.reply.Resume}, refresh.Append(nil))
	if sent := f.network.TakeSent(); len(sent) > 0 {
		return f.openDelivery(phone, sent[0]).Refusal.Reason
	}
	return 0
}

func TestRefreshReportsASpineHandleOfAWrongEpoch(t *testing.T) {
	for offset, expected := range map[int]wire.Reason{-2: wire.ReasonStaleKey, -1: 0, 0: 0, 1: 0, 2: wire.ReasonStaleKey, 128: wire.ReasonStaleKey} {
		require.Equal(t, expected, getRefreshRefusal(t, refreshEpoch, uint64(refreshEpoch+offset)), "offset %d", offset)
	}
}

func TestRefreshReportsARelayHandleOfAWrongEpoch(t *testing.T) {
	knownissue.ExpectFailure(t, "the phone keeps its binding", func(t *testing.T) {
		require.Equal(t, wire.ReasonStaleKey, getRefreshRefusal(t, refreshEpoch+3, refreshEpoch), "the phone keeps its binding")
	})
}
