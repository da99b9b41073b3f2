package phone

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// moveAllSlots adopts a directory with home 1 and the global groups 1 to groupCount, in which owner has every global slot.
// It cancels the random refresh, so that the binding stays at group 1.
func (f *fixture) moveAllSlots(groupCount, owner topology.GroupID) {
	directory := newDirectory()
	for id := topology.GroupID(2); id <= groupCount; id++ {
		directory.Lighthouses = append(directory.Lighthouses, topology.GroupKey{ID: id, PublicKey: groupKey.Public})
	}
	directory.Slots = slices.Repeat([]topology.GroupID{owner}, topology.SlotCount)
	directory.Homes = []topology.HomeDirectory{{
		ID: 1, Lighthouses: []topology.GroupKey{{ID: 99, PublicKey: groupKey.Public}}, Slots: slices.Repeat([]topology.GroupID{99}, topology.SlotCount),
	}}
	f.host.SetDirectory(directory)
	f.phone.Advance(f.now)
	f.phone.registration.requestTimer = clock.Never
}

// callRegionalReferral starts an attempt with a referral to a member of home 1, and returns that referral's transit groups.
func (f *fixture) callRegionalReferral() (CallID, []topology.GroupKey) {
	source := Phone{host: f.host, config: referrer, directory: f.phone.directory}
	encoded, err := source.CreateReferral(identity.Address{ID: alice.PrivateKey.GetID(), Home: 1}, sampleNote)
	require.NoError(f, err)
	id, err := f.phone.Call(f.now, Attempt{Callee: referrer.PrivateKey.GetID(), Referral: encoded, WithholdCallerID: true})
	require.NoError(f, err)
	return id, f.phone.listTransitGroups(referrer.PrivateKey.GetID(), 99)
}

// The referrer sees when the invite leaves, so a phone whose slot has not moved (owner 1) must wait too.
func TestReferredAttemptFollowsANewBindingAfterAMoveInEveryGroup(t *testing.T) {
	for groupCount := topology.GroupID(2); groupCount <= 4; groupCount++ {
		for owner := topology.GroupID(1); owner <= groupCount; owner++ {
			t.Run(fmt.Sprintf("group %d of %d", owner, groupCount), func(t *testing.T) {
				f, _ := newRegisteredFixture(t)
				f.moveAllSlots(groupCount, owner)
				_, transits := f.callRegionalReferral()
				f.run(10 * time.Millisecond)
				require.Empty(t, f.takeFrames(wire.ClassInvite))
				request := f.takeRequest()
				f.acknowledge(request, 2)
				f.run(timing.InviteSchedule[0])
				expected := slices.DeleteFunc(transits, func(key topology.GroupKey) bool { return key.ID == owner })[0]
				require.Equal(t, expected.ID, f.takeSubmission(request, signaling.KindInvite).CalleeGroup)
			})
		}
	}
}

func TestReferredAttemptUsesItsOldBindingIfTheRefreshHasNoReply(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.moveAllSlots(2, 1)
	f.callRegionalReferral()
	f.run(timing.RouteTimeout + timing.InviteSchedule[0])
	require.EqualValues(t, 2, f.takeSubmission(request, signaling.KindInvite).CalleeGroup)
}

func TestReferredAttemptWithOnlyOwnGroupsEndsUnsentIfTheRefreshHasNoReply(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.moveAllSlots(2, 2)
	id, _ := f.callRegionalReferral()
	f.run(timing.ReceiptTimeout + timing.ReceiptGracePeriod)
	require.Empty(t, f.takeFrames(wire.ClassInvite))
	require.Nil(t, f.phone.outbox.find(id))
	require.True(t, slices.ContainsFunc(f.events, func(event Event) bool {
		return event.Kind == EventOutcome && event.Call == id && event.Reason == ReasonUnavailable
	}))
}

func TestMessagesByIdentityGetATransitGroupAfterAMoveBetweenTwoGroups(t *testing.T) {
	for name, trigger := range map[string]func(*fixture, *call){
		"query":              func(f *fixture, c *call) { c.isPeerSilent = true; c.transmit(f.now) },
		"unconfirmed hangup": func(f *fixture, c *call) { require.NoError(f, f.phone.Hangup(f.now, c.id)) },
		"expired peer handle": func(f *fixture, c *call) {
			require.NoError(f, f.phone.Hangup(f.now, c.id))
			f.phone.handleEndRefusal(f.now, f.phone.outbox.find(c.id), wire.ReasonResend)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, request := newRegisteredFixture(t)
			id, _ := f.connectIncomingCall(request)
			f.moveAllSlots(2, 2)
			c := f.phone.calls.findCall(id)
			c.peer.Home = 1
			trigger(f, c)
			for deadline := f.now.Add(timing.ReceiptTimeout); f.phone.registration.request == nil && f.now < deadline; {
				f.run(10 * time.Millisecond)
			}
			request = f.takeRequest()
			f.frames = nil
			f.acknowledge(request, 2)
			f.run(timing.SilentProbeInterval + timing.ReceiptTimeout)
			require.EqualValues(t, 1, f.takeSubmission(request, signaling.KindInvite).CalleeGroup)
		})
	}
}
