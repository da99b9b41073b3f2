package lighthouse

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func encodeReferral(message *referral) []byte {
	return codec.Append(nil, message.transcode)
}

func TestLargestReferredRegistrationFitsTheErasedBuffer(t *testing.T) {
	registration := signaling.Registration{TokenPart: make([]byte, push.TokenPartSize)}
	message := referral{kind: signaling.KindReferRegistration, count: 1, resume: handle.Resume{1}, payload: registration.Append(nil, signaling.EnvelopeFull)}
	encoded := message.append(nil)
	require.LessOrEqual(t, len(encoded), len(buffers{}.output))
	var parsed referral
	require.True(t, parsed.parse(encoded))
	require.Equal(t, message, parsed)
}

func FuzzReferral(f *testing.F) {
	for kind := signaling.KindReferRegistration; kind <= signaling.KindReferEnvelope; kind++ {
		f.Add(encodeReferral(&referral{kind: kind, count: 1, payload: []byte{1}}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if message := new(referral); message.parse(encoded) {
			require.Equal(t, codec.SkipOptions(encoded), encodeReferral(message))
		}
	})
}

// The slots move to this group from group 3. No frame of group 2 may give it one, or take one away.
func FuzzMoveFrame(f *testing.F) {
	const trailerSize = 24
	for kind := range byte(5) {
		for _, groups := range [][]byte{{0, 1, 0, 2}, {0, 2, 0, 1}, {0, 3, 0, 1}} {
			header := append([]byte{2, kind, 0, 0, 0, 0, 0, 0, 0, 2}, groups...)
			f.Add(slices.Concat(header, bytes.Repeat([]byte{0xff}, topology.SlotCount/8), make([]byte, trailerSize)))
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		l := newFixture(t)
		l.register(l.newPhone(1), full)
		l.view.Move, l.view.InitialSlots = 2, topology.NewSlotMap([]topology.GroupID{1, 3})
		l.view.Neighbors = append(l.view.Neighbors, topology.Router{ID: 98, Level: topology.Lighthouse, Group: 3})
		l.SetView(l.now, l.view)
		l.HandleFrame(l.now, node.Frame{From: &otherLighthouse, Payload: payload})
		l.run(time.Second)
		require.Equal(t, topology.SlotCount/2, l.replica.GetMoveProgress().OwnedSlotCount)
	})
}

func TestReferralIsAcceptedOnlyFromAnOwnerOfTheSlot(t *testing.T) {
	f := newFixture(t)
	callee := f.register(f.newPhone(1), full)
	id := callee.privateKey.GetID()
	locator := signaling.NewLocator(&id)
	otherSlot := locator.Slot ^ 1
	countDeliveries := func(formerSlot, claimedSlot uint16) int {
		f.slotHistory = (&topology.View{Move: 2, Slots: f.view.Slots, InitialSlots: slices.Replace(slices.Clone(f.view.Slots), int(formerSlot), int(formerSlot)+1, 2)}).GetSlotHistory()
		forward := signaling.Forward{Kind: signaling.KindInvite, Body: signaling.PadBody(nil)}
		message := referral{kind: signaling.KindReferDelivery, count: 1, phone: handlePlaintext{locator: signaling.Locator{Prefix: locator.Prefix, Slot: claimedSlot}}, payload: forward.Append(nil)}
		f.HandleFrame(f.now, node.Frame{From: &otherLighthouse, Class: wire.ClassInvite, Deadline: f.now.Add(time.Second), Payload: encodeReferral(&message)})
		return len(f.openDeliveries(callee, f.network.TakeSent()))
	}
	require.Zero(t, countDeliveries(otherSlot, locator.Slot))
	require.Zero(t, countDeliveries(otherSlot, otherSlot))
	require.Equal(t, 1, countDeliveries(locator.Slot, locator.Slot))
}
