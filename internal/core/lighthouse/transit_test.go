package lighthouse

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

var regionalLighthouse = topology.Router{ID: 4, Level: topology.Lighthouse, Group: 0x0107, Home: 5}

func (f *fixture) addRegionalNeighbor() {
	f.network.View.Neighbors = append(f.network.View.Neighbors, regionalLighthouse)
	f.network.Peers[regionalLighthouse.ID] = f.network.Peers[otherLighthouse.ID]
	f.installView(f.network.View)
}

// exchangeForward passes forward from sender, and returns the only frame that leaves, which must go to receiver.
func (f *fixture) exchangeForward(sender *topology.Router, forward *signaling.Forward, receiver *topology.Router) (result signaling.Forward) {
	f.t.Helper()
	f.HandleFrame(f.now, node.Frame{From: sender, Class: forward.Kind.GetClass(), Deadline: f.now.Add(timing.RegionalLifetime), Payload: forward.Append(nil)})
	sent := f.network.TakeOne(f.t)
	require.Equal(f.t, receiver.ID, sent.To)
	require.Equal(f.t, f.now.Add(timing.ForwardLifetime), sent.Deadline)
	require.True(f.t, result.Parse(sent.Payload))
	return result
}

func (f *fixture) newTransitInvite(destination topology.GroupID) *signaling.Forward {
	destinationKey := topology.GroupKey{ID: destination, PublicKey: crypt.NewPrivateKey(crypt.Key{9}).Public}
	box, err := signaling.SealTransitBox(topology.GroupKey{ID: 1, PublicKey: f.publicKey}, destinationKey, identity.ID{9}, f.Random)
	require.NoError(f.t, err)
	invite := &signaling.Forward{Kind: signaling.KindInvite, Age: time.Second, IsLowPriority: true, Callee: box, Tag: 7, Body: f.newInvite(f.newPhone(1)).Body}
	f.Random.Fill(invite.From[:])
	return invite
}

func TestFollowerCarriesATransitAndChangesOnlyItsAddresses(t *testing.T) {
	f := newFixture(t)
	f.selectMember(false)
	f.addRegionalNeighbor()
	invite := f.newTransitInvite(otherLighthouse.Group)
	passed := f.exchangeForward(&regionalLighthouse, invite, &otherLighthouse)
	expected := *invite
	expected.Callee, expected.From = passed.Callee, passed.From
	require.Equal(t, expected, passed)
	own := f.sealReplyHandle(&handlePlaintext{}, &signaling.Submission{})
	require.Equal(t, own[:2], passed.From[:2], "the header must be that of the group's own handles")
	require.False(t, bytes.Contains(passed.From[:], invite.From[:4]))

	refusal := signaling.Forward{Kind: signaling.KindRefusal, To: passed.From, Refusal: wire.Refusal{Reason: wire.ReasonOverload, Tag: 7}}
	returned := f.exchangeForward(&otherLighthouse, &refusal, &regionalLighthouse)
	require.Equal(t, invite.From[:handle.SealedReplySize], returned.To[:handle.SealedReplySize])
	require.Equal(t, refusal.Refusal, returned.Refusal)
	require.False(t, returned.HasFrom())
}

func TestOverloadOfTheNextGroupIsRefusedToTheSender(t *testing.T) {
	f := newFixture(t)
	f.addRegionalNeighbor()
	peer := f.network.Peers[regionalLighthouse.ID]
	peer.SendDelay = 2 * time.Second
	f.network.Peers[regionalLighthouse.ID] = peer
	var refusalCount int
	for range (timing.OverloadDetectionTime + 2*time.Second) / (10 * time.Millisecond) {
		f.now = f.now.Add(10 * time.Millisecond)
		f.HandleFrame(f.now, node.Frame{From: &otherLighthouse, Class: wire.ClassInvite, Deadline: f.now.Add(time.Second), Payload: f.newTransitInvite(regionalLighthouse.Group).Append(nil)})
		if sent, reply := f.network.TakeOne(t), new(signaling.Forward); sent.To == otherLighthouse.ID && reply.Parse(sent.Payload) && reply.Refusal.Reason == wire.ReasonOverload {
			refusalCount++
		}
	}
	require.Greater(t, refusalCount, 200)
}

// A direct exchange would put the region of the other party beside a global member.
func TestRegionalGroupReachesNoGlobalMemberDirectly(t *testing.T) {
	f := newFixture(t)
	callee := f.register(f.newPhone(1), signaling.EnvelopeFull)
	f.addRegionalNeighbor()
	id, invite := callee.privateKey.GetID(), f.newInvite(callee)
	recipient := handlePlaintext{locator: signaling.NewLocator(&id), tenure: callee.reply.Tenure}
	for _, forward := range []*signaling.Forward{
		{Kind: signaling.KindInvite, Callee: invite.Callee, Body: invite.Body},
		{Kind: signaling.KindInCall, To: f.sealReplyHandle(&recipient, &signaling.Submission{}), Body: invite.Body},
	} {
		for _, from := range []*topology.Router{&regionalLighthouse, &otherLighthouse} {
			referred := referral{kind: signaling.KindReferForward, senderGroup: otherLighthouse.Group, payload: forward.Append(nil)}
			for _, payload := range [][]byte{forward.Append(nil), referred.append(nil)} {
				f.HandleFrame(f.now, node.Frame{From: from, Class: forward.Kind.GetClass(), Deadline: f.now.Add(time.Second), Payload: payload})
				require.Equal(t, from.Home.IsRegional(), len(f.openDeliveries(callee, f.network.TakeSent())) == 0, "kind %d from group %d", forward.Kind, from.Group)
			}
		}
	}
}

func TestCertificateOfAnotherHomeIsDenied(t *testing.T) {
	f := newFixture(t)
	phone := f.newPhone(1)
	var err error
	phone.registration.Certificate, err = identity.IssueCertificateForAddress(authorityKey, identity.Address{ID: phone.privateKey.GetID(), Home: 5}, "", membershipEnd)
	require.NoError(t, err)
	sent := f.sendRegistration(phone, signaling.EnvelopeFull)
	require.Len(t, sent, 1)
	require.Equal(t, wire.ReasonDenied, f.openDelivery(phone, sent[0]).Refusal.Reason)
}

func TestRegionalGroupRefusesCallsToOtherHomesWhileItsUplinkIsFull(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	// 15 calls/s are below the lowest rate of a gate that counts in calls.
	const callerCount, dialInterval = 150, time.Second / 15
	for name, test := range map[string]struct {
		leaderDelay  time.Duration
		calleeGroup  topology.GroupID
		expectsBusy  bool
		isLeaderDown bool
	}{
		"full uplink":      {leaderDelay: 100 * time.Millisecond, calleeGroup: otherLighthouse.Group, expectsBusy: true},
		"idle uplink":      {calleeGroup: otherLighthouse.Group},
		"failed leader":    {leaderDelay: time.Second, calleeGroup: otherLighthouse.Group, isLeaderDown: true},
		"call within home": {leaderDelay: time.Second, calleeGroup: regionalLighthouse.Group},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var callers []*testPhone
			for index := range callerCount {
				callers = append(callers, f.register(f.newPhone(byte(index+1)), signaling.EnvelopeFull))
			}
			follower, leader := otherLighthouse, f.network.Peers[otherLighthouse.ID]
			follower.ID = 99
			f.network.View.Neighbors = append(f.network.View.Neighbors, follower)
			f.network.Peers[follower.ID] = leader
			f.network.View.Self.Home = regionalLighthouse.Home
			f.addRegionalNeighbor()
			leader.Leader, leader.Healthy, leader.SendDelay = true, !test.isLeaderDown, test.leaderDelay
			f.network.Peers[otherLighthouse.ID] = leader

			refusalCount := 0
			for _, caller := range callers {
				f.now = f.now.Add(dialInterval)
				invite := f.newInvite(caller)
				invite.CalleeGroup = test.calleeGroup
				f.submit(caller, wire.ClassInvite, invite)
				if sent := f.network.TakeOne(t); sent.To == spineRouter.ID {
					require.Equal(t, wire.ReasonOverload, f.openDelivery(caller, sent).Refusal.Reason)
					refusalCount++
				}
			}
			if test.expectsBusy {
				require.Greater(t, refusalCount, callerCount/2)
			} else {
				require.Zero(t, refusalCount)
			}
		})
	}
}
