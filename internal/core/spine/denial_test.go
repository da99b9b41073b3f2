package spine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A portal never evicts an attachment that has received wire.FlagRegistered.
func TestOutsiderGetsNoRegisteredAttachmentWhileAGroupIsDown(t *testing.T) {
	oldPass, newPass := topology.MemberPass{1}, topology.MemberPass{2}
	for pass, isMember := range map[topology.MemberPass]bool{{}: false, {1, 7: 1}: false, oldPass: true, newPass: true} {
		f := newFixture(t)
		f.network.View.MemberPasses = []topology.MemberPass{oldPass, newPass}
		delete(f.network.Peers, secondLighthouse.ID)
		encapsulation, key, err := crypt.Encapsulate(f.publicKey, wire.SpineKeyLabel, f.Random)
		require.NoError(t, err)
		plaintext := (&wire.SpineUplink{LighthouseGroup: secondLighthouse.Group, MemberPass: pass, Payload: innerPayload}).Append(nil, wire.ClassRegister)
		f.sendUp(wire.ClassRegister, &wire.SpineEnvelope{Encapsulation: encapsulation, Sealed: key.Seal(nil, crypt.Uplink, plaintext)})
		var down wire.Down
		require.True(t, down.Parse(f.network.TakeOne(t).Payload, topology.Relay))
		require.Equal(t, isMember, down.Flags.Has(wire.FlagRegistered), "pass %x", pass)
	}
}
