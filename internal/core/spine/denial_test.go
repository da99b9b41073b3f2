package spine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// A portal never evicts an attachment that has received wire.FlagRegistered.
func TestOutsiderGetsNoRegisteredAttachmentWhileAGroupIsDown(t *testing.T) {
	knownissue.ExpectFailure(t, "a sender without a membership counts as registered", func(t *testing.T) {
		f := newFixture(t)
		delete(f.network.Peers, secondLighthouse.ID)
		encapsulation, key, err := crypt.Encapsulate(f.publicKey, wire.SpineKeyLabel, f.Random)
		require.NoError(t, err)
		plaintext := (&wire.SpineUplink{LighthouseGroup: secondLighthouse.Group, Payload: innerPayload}).Append(nil, wire.ClassRegister)
		f.sendUp(wire.ClassRegister, &wire.SpineEnvelope{Encapsulation: encapsulation, Sealed: key.Seal(nil, crypt.Uplink, plaintext)})
		var down wire.Down
		require.True(t, down.Parse(f.network.TakeOne(t).Payload, topology.Relay))
		require.False(t, down.Flags.Has(wire.FlagRegistered), "a sender without a membership counts as registered")
	})
}
