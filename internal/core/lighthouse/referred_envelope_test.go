package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestReferredEnvelopeNeedsTheKeyOfTheCurrentBinding(t *testing.T) {
	f := newCallFixture(t)
	isDelivered := func(sender *testPhone, key crypt.LayerKey) bool {
		f.slotHistory = (&topology.View{Move: 2, Slots: f.view.Slots, InitialSlots: slices.Repeat([]topology.GroupID{2}, topology.SlotCount)}).GetSlotHistory()
		message := referral{
			kind: signaling.KindReferEnvelope, count: 1, phone: handlePlaintext{locator: signaling.NewLocator(new(sender.privateKey.GetID()))},
			payload: key.Seal(nil, crypt.Uplink, f.newInvite(f.callee).Append(nil)),
		}
		f.takeSent()
		f.HandleFrame(f.now, node.Frame{From: &otherLighthouse, Class: wire.ClassInvite, Deadline: f.now.Add(time.Second), Payload: encodeReferral(&message)})
		return len(f.openDeliveries(f.callee, f.takeSent())) > 0
	}
	require.True(t, isDelivered(f.caller, f.caller.key))
	require.False(t, isDelivered(f.caller, f.callee.key))
	require.False(t, isDelivered(f.newPhone(3), crypt.LayerKey{}), "an identity without a binding has a zero key")

	previousKey := f.caller.key
	f.register(f.caller, full)
	require.False(t, isDelivered(f.caller, previousKey))
}
