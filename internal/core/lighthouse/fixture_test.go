package lighthouse

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/epoch"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/nodetest"
	"github.com/vanterra/mist/internal/testutil/registrytest"
)

var (
	groupRouters = []topology.Router{
		{ID: 11, Level: topology.Lighthouse, Group: 1}, {ID: 12, Level: topology.Lighthouse, Group: 1}, {ID: 13, Level: topology.Lighthouse, Group: 1},
	}
	spineRouter     = topology.Router{ID: 2, Level: topology.Spine, Group: 1}
	otherLighthouse = topology.Router{ID: 3, Level: topology.Lighthouse, Group: 2}
	authorityKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	membershipEnd   = time.Unix(2_000_000_000, 0)
)

// member is one replica of the group under test.
type member struct {
	core    *Lighthouse
	network *nodetest.Network
}

// fixture is the leading lighthouse of a group that holds every slot.
type fixture struct {
	*Lighthouse
	members map[topology.RouterID]member
	// output holds the frames that left the group during run.
	output    []nodetest.Sent
	t         testing.TB
	network   *nodetest.Network
	publicKey [32]byte
	now       clock.Time
	wallTime  time.Time
	// lastFrame is the frame of the latest sendEnvelope.
	lastFrame node.Frame
	// dropsInviteCopies makes run lose the invites between members.
	dropsInviteCopies bool
	// events holds input that run passes to the members.
	events []func()
}

// testPhone is one incarnation with the state of its latest registration.
type testPhone struct {
	privateKey   identity.PrivateKey
	registration signaling.Registration
	spineHandle  handle.Spine
	key          crypt.LayerKey
	reply        signaling.RegistrationReply
}

func newFixture(t testing.TB) *fixture {
	keyring, publicKey := nodetest.NewKeyring(t)
	f := &fixture{t: t, members: map[topology.RouterID]member{}, publicKey: publicKey, now: clock.Time(time.Hour), wallTime: membershipEnd.Add(-time.Hour)}
	for index, self := range groupRouters {
		network := nodetest.NewNetwork(self, slices.Concat(groupRouters[:index], groupRouters[index+1:], []topology.Router{spineRouter, otherLighthouse})...)
		network.View.Slots = slices.Repeat([]topology.GroupID{1}, topology.SlotCount)
		network.View.Authorities = []ed25519.PublicKey{authorityKey.Public().(ed25519.PublicKey)}
		environment := network.NewEnvironment()
		environment.ReadWallClock = func() time.Time { return f.wallTime }
		replica, err := registry.New(environment, network.View, new(registrytest.Storage))
		require.NoError(t, err)
		f.members[self.ID] = member{New(environment, network.View, keyring, replica), network}
	}
	f.run(time.Second)
	f.selectMember(true)
	return f
}

// selectMember makes the fixture stand for the leader, or for a follower.
func (f *fixture) selectMember(isLeader bool) {
	index := slices.IndexFunc(groupRouters, func(router topology.Router) bool { return f.members[router.ID].network.Status.Leader == isLeader })
	require.GreaterOrEqual(f.t, index, 0, "no member has isLeader %v", isLeader)
	selected := f.members[groupRouters[index].ID]
	f.Lighthouse, f.network = selected.core, selected.network
}

// advertiseLeader tells the other members whether the member with id leads.
func (f *fixture) advertiseLeader(id topology.RouterID) {
	for _, other := range f.members {
		if peer, isNeighbor := other.network.Peers[id]; isNeighbor {
			peer.Leader = f.members[id].network.Status.Leader
			other.network.Peers[id] = peer
		}
	}
}

// run advances the group, with instant delivery between its members.
func (f *fixture) run(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; {
		next := end
		for index := range groupRouters {
			sender := f.members[groupRouters[index].ID]
			senderNext, err := sender.core.Advance(f.now)
			require.NoError(f.t, err)
			next = min(next, senderNext)
			f.advertiseLeader(groupRouters[index].ID)
			for _, sent := range sender.network.TakeSent() {
				if receiver, isMember := f.members[sent.To]; isMember {
					if f.dropsInviteCopies && sent.Class == wire.ClassInvite {
						continue
					}
					receiver.core.HandleFrame(f.now, node.Frame{From: &groupRouters[index], Class: sent.Class, Deadline: sent.Deadline, Payload: sent.Payload})
					next = f.now
				} else if f.answerEpoch(index, &sent) {
					next = f.now
				} else if isTombstone := sent.To == spineRouter.ID && sent.Class == wire.ClassControl && sent.Payload[0] == tombstoneOptionType; !isTombstone {
					f.output = append(f.output, sent)
				}
			}
		}
		for _, event := range f.events {
			event()
			next = f.now
		}
		f.events = nil
		f.now = max(next, f.now+1)
	}
}

// answerEpoch plays the spine, and reports whether sent is the announcement of an epoch by the member at index.
func (f *fixture) answerEpoch(index int, sent *nodetest.Sent) bool {
	if sent.To != spineRouter.ID || sent.Class != wire.ClassControl {
		return false
	}
	spine := nodetest.NewNetwork(spineRouter, groupRouters[index])
	if !new(epoch.Keeper).HandleFrame(f.now, spine, &node.Frame{From: &groupRouters[index], Class: sent.Class, Payload: sent.Payload}) {
		return false
	}
	f.members[groupRouters[index].ID].core.HandleFrame(f.now, node.Frame{From: &spineRouter, Class: sent.Class, Deadline: clock.Never, Payload: spine.TakeSent()[0].Payload})
	return true
}

func (f *fixture) newPhone(seed byte) *testPhone {
	phone := &testPhone{privateKey: identity.NewPrivateKey([32]byte{seed})}
	certificate, err := identity.IssueCertificate(authorityKey, phone.privateKey.GetID(), "", membershipEnd)
	require.NoError(f.t, err)
	phone.registration = signaling.Registration{Device: f.Random.Uint64(), Incarnation: f.Random.Uint64(), Takeover: true, Certificate: certificate}
	f.Random.Fill(phone.spineHandle[:])
	return phone
}

func (f *fixture) sendEnvelope(phone *testPhone, class wire.Class, envelope *signaling.Envelope, plaintext []byte) {
	envelope.Sealed = phone.key.Seal(nil, crypt.Uplink, plaintext)
	up := wire.Up{Route: phone.spineHandle[:], Payload: envelope.Append(nil)}
	f.lastFrame = node.Frame{From: &spineRouter, Class: class, Deadline: f.now.Add(timing.MaxFrameLifetime), Payload: up.Append(nil, topology.Spine)}
	f.HandleFrame(f.now, f.lastFrame)
}

// sendRegistration returns the frames that the lighthouse sends until any fence has passed.
func (f *fixture) sendRegistration(phone *testPhone, kind signaling.EnvelopeKind) []nodetest.Sent {
	f.startRegistration(phone, kind)
	f.output = nil
	f.run(2 * timing.FrameLifetime)
	return f.output
}

func (f *fixture) startRegistration(phone *testPhone, kind signaling.EnvelopeKind) {
	envelope := signaling.Envelope{Kind: kind, Resume: phone.reply.Resume, Salt: signaling.Salt{1}}
	if kind == signaling.EnvelopeFull {
		var err error
		envelope.Encapsulation, phone.key, err = crypt.Encapsulate(f.publicKey, signaling.KeyLabel, f.Random)
		require.NoError(f.t, err)
		phone.registration.Sign(&phone.privateKey, &phone.key)
	} else {
		secret := signaling.DeriveResumeSecret(&phone.key)
		phone.key = signaling.DeriveResumedKey(&secret, &envelope.Salt)
	}
	phone.registration.RequestID++
	f.sendEnvelope(phone, wire.ClassRegister, &envelope, phone.registration.Append(nil, kind))
}

func (f *fixture) register(phone *testPhone, kind signaling.EnvelopeKind) *testPhone {
	sent := f.sendRegistration(phone, kind)
	require.NotEmpty(f.t, sent)
	phone.reply = f.openDelivery(phone, sent[len(sent)-1]).Reply
	require.Equal(f.t, signaling.StatusAcknowledged, phone.reply.Status)
	phone.registration.ExpectedVersion = phone.reply.Version
	return phone
}

// openDelivery returns a refusal of the whole envelope as a Delivery without a Kind.
func (f *fixture) openDelivery(phone *testPhone, sent nodetest.Sent) signaling.Delivery {
	var down wire.Down
	require.True(f.t, down.Parse(sent.Payload, topology.Spine))
	require.Equal(f.t, phone.spineHandle[:], down.Route)
	var delivery signaling.Delivery
	if down.Kind == wire.DownlinkLighthouseRefusal {
		require.True(f.t, delivery.Refusal.Parse(down.Payload))
	} else {
		plaintext, authentic := phone.key.Open(nil, crypt.Downlink, down.Payload)
		require.True(f.t, authentic && delivery.Parse(plaintext))
	}
	if delivery.Refusal.Reason != 0 {
		require.Contains(f.t, []uint16{wire.RegistrationReplySize, wire.CallReplySize}, down.PaddedSize)
	}
	return delivery
}

// takeSent returns the frames that have left the group.
func (f *fixture) takeSent() []nodetest.Sent {
	return slices.DeleteFunc(f.network.TakeSent(), func(sent nodetest.Sent) bool { return slices.Contains(f.otherMembers, sent.To) })
}

// openDeliveries returns the deliveries to phone among sent.
func (f *fixture) openDeliveries(phone *testPhone, sent []nodetest.Sent) (deliveries []signaling.Delivery) {
	for _, frame := range sent {
		if down := new(wire.Down); frame.To == spineRouter.ID && down.Parse(frame.Payload, topology.Spine) && handle.Spine(down.Route) == phone.spineHandle {
			deliveries = append(deliveries, f.openDelivery(phone, frame))
		}
	}
	return deliveries
}

// takeDelivery returns the only frame for phone, and discards the others.
func (f *fixture) takeDelivery(phone *testPhone) signaling.Delivery {
	f.t.Helper()
	deliveries := f.openDeliveries(phone, f.network.TakeSent())
	require.Len(f.t, deliveries, 1)
	return deliveries[0]
}

// newInvite returns the only fragment of a new attempt, whose cancel secret follows from its Tag.
func (f *fixture) newInvite(callee *testPhone) *signaling.Submission {
	box, err := signaling.SealBox(topology.GroupKey{PublicKey: f.publicKey}, callee.privateKey.GetID(), f.Random)
	require.NoError(f.t, err)
	invite := &signaling.Submission{Kind: signaling.KindInvite, Tag: f.Random.Uint32(), Age: time.Second, CalleeGroup: 1, Callee: box}
	callID := newCancel(invite).GetCallID()
	invite.Body = signaling.PadBody(slices.Concat([]byte{1}, callID[:], []byte{0, 1}))
	return invite
}

func newCancel(invite *signaling.Submission) *signaling.Submission {
	cancel := *invite
	cancel.Body = signaling.PadBody(binary.BigEndian.AppendUint32([]byte{3}, invite.Tag))
	return &cancel
}

func newInviteRefresh(invite *signaling.Submission) *signaling.Submission {
	refresh := *invite
	refresh.Kind, refresh.CallID, refresh.Body = signaling.KindInviteRefresh, invite.GetCallID(), nil
	return &refresh
}

func (f *fixture) submit(phone *testPhone, class wire.Class, submission *signaling.Submission) {
	f.sendEnvelope(phone, class, &signaling.Envelope{Kind: signaling.EnvelopeCall, Sender: phone.reply.Sender}, submission.Append(nil))
}

func (f *fixture) submitInCall(phone *testPhone, to handle.Peer) {
	f.submit(phone, wire.ClassInCall, &signaling.Submission{Kind: signaling.KindInCall, Tag: 8, To: to, Body: signaling.PadBody(nil)})
}

// tombstoneOptionType starts a control frame of tombstones. See docs/protocol.md.
const tombstoneOptionType = 0xB8
