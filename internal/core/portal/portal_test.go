package portal

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

var (
	relayRouter   = topology.Router{ID: 2, Level: topology.Relay, Group: 1}
	phoneEndpoint = access.NewEndpoint(netip.MustParseAddrPort("192.0.2.1:5000"), access.TransportUDP)
	otherEndpoint = access.NewEndpoint(netip.MustParseAddrPort("[2001:db8::1]:5001"), access.TransportUDP)
)

type datagram struct {
	to   access.Endpoint
	data []byte
}

// fixture is one portal with a recording socket.
type fixture struct {
	*Portal
	t       testing.TB
	network *nodetest.Network
	random  *crypt.Random
	now     clock.Time
	sent    []datagram
}

type testPhone struct {
	session           access.Session
	handshakeResponse access.HandshakeResponse
}

func newFixture(t testing.TB) *fixture {
	network := nodetest.NewNetwork(topology.Router{ID: 1, Level: topology.Portal, Group: 1}, relayRouter)
	f := &fixture{t: t, network: network, random: crypt.NewSeededRandom([32]byte{2}), now: clock.Time(time.Hour)}
	f.Portal = New(network.NewEnvironment(), network.View, Config{StaticKey: crypt.Key{3}, Socket: f})
	f.advance(0)
	return f
}

func (f *fixture) SendPacket(to access.Endpoint, packet []byte) {
	f.sent = append(f.sent, datagram{to, slices.Clone(packet)})
}

func (f *fixture) advance(duration time.Duration) {
	f.now = f.now.Add(duration)
	_, err := f.Advance(f.now)
	require.NoError(f.t, err)
}

// takePacket returns the only packet sent so far, or the zero Packet.
func (f *fixture) takePacket() access.Packet {
	var packet access.Packet
	if len(f.sent) > 0 {
		require.Len(f.t, f.sent, 1)
		require.True(f.t, packet.Parse(f.sent[0].data))
	}
	f.sent = nil
	return packet
}

func (f *fixture) exchange(from access.Endpoint, data []byte) access.Packet {
	f.HandlePacket(f.now, from, data)
	return f.takePacket()
}

func (f *fixture) newInitiator() *access.Initiator {
	initiator, err := access.NewInitiator(f.staticKey.Public, f.random)
	require.NoError(f.t, err)
	return initiator
}

func (f *fixture) attach() *testPhone {
	initiator := f.newInitiator()
	response := f.exchange(phoneEndpoint, initiator.Packet.Append(nil))
	session, handshakeResponse, authentic := initiator.Finish(&response)
	require.True(f.t, authentic)
	return &testPhone{session, handshakeResponse}
}

// attachAndProve returns a phone whose attachment has the longest lease.
func (f *fixture) attachAndProve() *testPhone {
	phone := f.attach()
	f.sendRequest(phone, &access.Request{Kind: access.MessageLease, Lease: access.Lease{Seconds: uint8(timing.MaxLeaseDuration / time.Second)}})
	return phone
}

func (f *fixture) sendRequest(phone *testPhone, request *access.Request) access.Packet {
	return f.exchange(phoneEndpoint, phone.session.Seal(nil, request.Append(nil)))
}

func (f *fixture) sendFrame(phone *testPhone, class wire.Class) access.Packet {
	return f.sendRequest(phone, &access.Request{Kind: access.MessageFrame, Class: class, Tag: 77, Deadline: clock.Never, Payload: make([]byte, 100)})
}

func (f *fixture) deliver(phone *testPhone, flags wire.Flags) {
	down := wire.Down{Flags: flags, Route: phone.handshakeResponse.Token[:], Payload: []byte("payload")}
	f.HandleFrame(f.now, node.Frame{From: &relayRouter, Class: wire.ClassInCall, Deadline: f.now.Add(timing.CoreLifetime), Payload: down.Append(nil, topology.Portal)})
}

func (f *fixture) openReply(phone *testPhone, packet access.Packet) access.Reply {
	incoming, authentic := phone.session.Open(nil, &packet)
	require.True(f.t, authentic)
	var reply access.Reply
	require.True(f.t, reply.Parse(incoming.Message))
	return reply
}

func (f *fixture) openRefusal(phone *testPhone, packet access.Packet) wire.Refusal {
	reply := f.openReply(phone, packet)
	var refusal wire.Refusal
	require.True(f.t, reply.Flags.Has(wire.FlagRefusal) && refusal.Parse(reply.Payload))
	return refusal
}

func TestFrameDeadlineIsClampedAndEnforced(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	f.sendFrame(phone, wire.ClassInvite)
	require.Equal(t, f.now.Add(timing.MaxFrameLifetime), f.network.TakeOne(t).Deadline)

	f.sendRequest(phone, &access.Request{Kind: access.MessageFrame, Class: wire.ClassInvite, Deadline: f.now, Payload: make([]byte, 100)})
	require.Empty(t, f.network.TakeSent())
	require.Equal(t, 1, f.network.GetCount(t, "expired_request"))
}

func TestKeepaliveStopsAtThePortal(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	reply := f.openReply(phone, f.sendRequest(phone, &access.Request{Kind: access.MessageKeepalive, Echo: 5}))
	require.Equal(t, access.Reply{Kind: access.MessageKeepalive, Echo: 5, PortalTime: f.now}, reply)
	require.Empty(t, f.network.TakeSent())
}

func TestOnlyTheNewestPacketMovesAnAttachment(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	sealKeepalive := func() []byte {
		return phone.session.Seal(nil, (&access.Request{Kind: access.MessageKeepalive}).Append(nil))
	}
	first, delayed, newest := sealKeepalive(), sealKeepalive(), sealKeepalive()
	f.exchange(phoneEndpoint, first)
	f.exchange(otherEndpoint, newest)
	f.exchange(phoneEndpoint, delayed)
	f.exchange(phoneEndpoint, newest)
	f.deliver(phone, 0)
	require.Equal(t, otherEndpoint, f.sent[0].to)
}

func TestRestartedPortalSendsAnAuthenticReset(t *testing.T) {
	phone := newFixture(t).attach()
	reset := newFixture(t).sendRequest(phone, &access.Request{Kind: access.MessageKeepalive})
	require.Equal(t, access.Packet{Kind: access.PacketReset, ID: phone.session.ID, ResetToken: phone.handshakeResponse.ResetToken}, reset)
}

func TestHandshakeFloodNeedsCookies(t *testing.T) {
	f := newFixture(t)
	flood := f.newInitiator().Packet
	for range maxUnprovenHandshakes + 50 {
		flood.ID++
		f.exchange(otherEndpoint, flood.Append(nil))
	}
	require.Equal(t, maxUnprovenHandshakes, f.network.GetCount(t, "invalid_handshake"))

	initiation := f.newInitiator().Packet
	challenge := f.exchange(phoneEndpoint, initiation.Append(nil))
	require.Equal(t, access.PacketCookie, challenge.Kind)
	initiation.Cookie = challenge.Cookie
	require.Equal(t, access.PacketCookie, f.exchange(otherEndpoint, initiation.Append(nil)).Kind)
	require.Equal(t, access.PacketResponse, f.exchange(phoneEndpoint, initiation.Append(nil)).Kind)
}

func TestUnregisteredAttachmentsAreBoundedAndEvictOnlyEachOther(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	f.deliver(phone, wire.FlagRegistered)
	for id := range 2 * maxUnregistered {
		require.True(t, f.reserveEntry())
		f.attachments.insertEntry(&attachment{session: access.Session{ID: access.AttachmentID(id)}, delivery: f.attachments.drawDelivery()})
	}
	require.Equal(t, maxUnregistered+1, f.GetAttachmentCount())
	require.LessOrEqual(t, len(f.attachments.entries.values), 2*maxUnregistered)
	require.NotNil(t, f.attachments.findByID(phone.session.ID))
}

func TestAttachmentExpiresWithoutPeriodicKeepalivesDespiteStalls(t *testing.T) {
	for name, step := range map[string]time.Duration{"backlog": time.Second, "pauses": 33 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			departed, present := f.attachAndProve(), f.attachAndProve()
			f.deliver(departed, wire.FlagRegistered)
			start := f.now
			f.network.QueueDelay = time.Second
			for f.now.Sub(start) < 3*time.Minute {
				require.True(t, f.GetAttachmentCount() == 2 || f.now.Sub(start) >= timing.MaxLeaseDuration)
				f.advance(step)
				f.sent = nil
				f.sendRequest(present, &access.Request{Kind: access.MessageKeepalive, Lease: access.Lease{Seconds: 60}})
			}
			require.Equal(t, 1, f.GetAttachmentCount())
			for _, entry := range f.attachments.entries.values {
				require.True(t, entry == attachment{} || entry.session.ID == present.session.ID, "the address and keys are erased")
			}
		})
	}
}

func TestLeaseIsBoundedAndNotShortenedByADelayedPacket(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	sealKeepalive := func(seconds uint8) []byte {
		return phone.session.Seal(nil, (&access.Request{Kind: access.MessageKeepalive, Lease: access.Lease{Seconds: seconds}}).Append(nil))
	}
	delayed, newest := sealKeepalive(1), sealKeepalive(255)
	f.exchange(phoneEndpoint, newest)
	f.exchange(phoneEndpoint, delayed)
	f.advance(timing.MaxLeaseDuration - time.Nanosecond)
	require.Equal(t, 1, f.GetAttachmentCount())
	f.advance(timing.AttachmentSweepInterval)
	require.Zero(t, f.GetAttachmentCount())
}

func TestPortalForwardsOneCopyAndAcknowledgesEach(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	request := access.Request{Kind: access.MessageFrame, Class: wire.ClassInvite, Deadline: clock.Never, Payload: make([]byte, 100)}
	packet := phone.session.Seal(nil, request.Append(nil))
	for range 3 {
		f.HandlePacket(f.now, phoneEndpoint, packet)
		f.advance(timing.AccessAckDelay + timing.RepairTick)
		require.Equal(t, access.MessageEmpty, f.openReply(phone, f.takePacket()).Kind)
	}
	f.network.TakeOne(t)
}

func TestRepairLeavesNoTraceInTheAttachment(t *testing.T) {
	f := newFixture(t)
	phone := f.attachAndProve()
	f.advance(timing.AttachmentSweepInterval)
	entry := f.attachments.findByID(phone.session.ID)
	expected := *entry
	f.deliver(phone, 0)
	f.HandlePacket(f.now, phoneEndpoint, phone.session.Seal(nil, (&access.Request{Kind: access.MessageKeepalive, Lease: access.Lease{Policy: access.RepairPolicy{CopyCount: 2}}}).Append(nil)))
	for range timing.CoreLifetime / timing.RepairTick {
		f.advance(timing.RepairTick)
	}
	require.Len(t, f.sent, 1+5, "the keepalive's reply, and five copies of the unacknowledged frame")
	expected.session = entry.session // Its counters started at random values.
	expected.remainingSweeps -= uint8(timing.CoreLifetime / timing.AttachmentSweepInterval)
	require.Equal(t, expected, *entry)
	require.Zero(t, f.repairs.repairs[:1][0])
	require.Zero(t, [...][len(f.output)]byte{f.received, f.plaintext, f.output})
}

func TestDiscardedFramesAreNotRepeated(t *testing.T) {
	for _, shouldDiscard := range []bool{false, true} {
		f := newFixture(t)
		for _, phone := range []*testPhone{f.attach(), f.attach()} {
			f.deliver(phone, 0)
		}
		f.DiscardFrames(func(*access.Endpoint) bool { return shouldDiscard })
		f.sent = nil
		f.advance(time.Second)
		require.Equal(t, shouldDiscard, len(f.sent) == 0)
		require.Equal(t, shouldDiscard, len(f.repairs.repairs) == 0)
	}
}

func TestFloodingAttachmentIsRefusedAndThenIgnored(t *testing.T) {
	f := newFixture(t)
	flooder, neighbor := f.attachAndProve(), f.attachAndProve()
	for class := wire.ClassInCall; class < wire.ClassCount; class++ {
		limit := admission.SenderLimits[class]
		requireFlood := func(acceptedCount int) {
			refusalCount := 0
			f.sent = nil
			for range acceptedCount + 2*limit {
				if packet := f.sendFrame(flooder, class); packet.Kind != 0 {
					require.Equal(t, wire.ReasonOverload, f.openRefusal(flooder, packet).Reason)
					refusalCount++
				}
			}
			require.Len(t, f.network.TakeSent(), acceptedCount)
			if class == wire.ClassInCall {
				require.Zero(t, refusalCount)
			} else {
				require.Equal(t, limit, refusalCount)
			}
		}
		noisyLimit := int(f.attachments.findByID(flooder.session.ID).quota[class])
		require.InDelta(t, limit+63, noisyLimit, 63, "docs/overload.md states a noise of 0 to 126 frames")
		requireFlood(noisyLimit)
		f.advance(timing.QuotaWindow)
		requireFlood(limit)

		f.sendFrame(neighbor, class)
		f.network.TakeOne(t)
	}
}

func TestOverloadRefusesInvitesAndAdvisesThrottlingButForwardsInCallMessages(t *testing.T) {
	f := newFixture(t)
	phones := make([]*testPhone, 100)
	for index := range phones {
		phones[index] = f.attach()
	}
	f.network.QueueDelay = 14 * timing.AdmissionTarget
	var refused *testPhone
	var refusal access.Packet
	for index := range 2000 {
		f.advance(time.Millisecond)
		f.sent = nil
		phone := phones[index%len(phones)]
		if packet := f.sendFrame(phone, wire.ClassInvite); packet.Kind != 0 {
			refused, refusal = phone, packet
		}
	}
	require.Less(t, len(f.network.TakeSent()), 1000)
	require.Equal(t, wire.Refusal{Reason: wire.ReasonOverload, Tag: 77}, f.openRefusal(refused, refusal))
	require.NotZero(t, f.openReply(refused, f.sendRequest(refused, &access.Request{Kind: access.MessageKeepalive})).PortalStatus.Throttle)

	f.sendFrame(refused, wire.ClassInCall)
	f.network.TakeOne(t)
}

func TestUrgentHandshakesPassAStormOfLogins(t *testing.T) {
	f := newFixture(t)
	f.network.QueueDelay = 14 * timing.AdmissionTarget
	initiation := f.newInitiator().Packet
	var refusalCounts [2]int
	for index := range 6000 {
		f.advance(time.Millisecond)
		initiation.ID++
		initiation.Cookie, initiation.Priority = f.deriveCookie(f.now, phoneEndpoint), wire.PriorityBackground
		if index%100 == 0 {
			initiation.Priority = wire.PriorityAdmittedCall
		}
		if reply := f.exchange(phoneEndpoint, initiation.Append(nil)); reply.Kind == access.PacketCookie && index > 1000 {
			refusalCounts[min(index%100, 1)]++
		}
	}
	require.Zero(t, refusalCounts[0], "urgent handshakes")
	require.Greater(t, refusalCounts[1], 4500, "other handshakes")
}

func TestPortalWithoutRelaysSaysSo(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	clear(f.network.Peers)
	f.advance(0)
	require.Equal(t, wire.ReasonNoRelay, f.openRefusal(phone, f.sendFrame(phone, wire.ClassInCall)).Reason)
	require.True(t, f.openReply(phone, f.sendRequest(phone, &access.Request{Kind: access.MessageKeepalive})).PortalStatus.Isolated)
}

func TestDrainNotifiesPhonesAndKeepsServingThem(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	f.Drain()
	for range noticeBatchCount {
		f.advance(timing.NoticeInterval)
	}
	require.True(t, f.openReply(phone, f.takePacket()).PortalStatus.Draining)
	require.Equal(t, access.PacketCookie, f.exchange(phoneEndpoint, f.newInitiator().Packet.Append(nil)).Kind)
	f.deliver(phone, 0)
	require.Equal(t, "payload", string(f.openReply(phone, f.takePacket()).Payload))
}

func TestRepliesSayWhetherThePortalStalls(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	for _, isStalling := range []bool{true, false} {
		f.network.Stalling = isStalling
		require.Equal(t, isStalling, f.openReply(phone, f.sendRequest(phone, &access.Request{Kind: access.MessageKeepalive})).PortalStatus.Stalling)
	}
}

// FuzzHandlePacket sends data both raw and inside an established session.
func FuzzHandlePacket(f *testing.F) {
	f.Add(newFixture(f).newInitiator().Packet.Append(nil))
	f.Add((&access.Packet{Kind: access.PacketProbe}).Append(nil))
	f.Add((&access.Packet{Kind: access.PacketData, Ciphertext: make([]byte, 17)}).Append(nil))
	f.Add((&access.Request{Kind: access.MessageDirectory, Offset: 1}).Append(nil))
	f.Add((&access.Request{Kind: access.MessageFrame, Class: wire.ClassRegister, Deadline: clock.Never, Payload: make([]byte, 64)}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		portal := newFixture(t)
		portal.SetDirectory(1, make([]byte, 3000))
		for _, packet := range [][]byte{data, portal.attach().session.Seal(nil, data)} {
			portal.HandlePacket(portal.now, phoneEndpoint, packet)
			for _, reply := range portal.sent {
				require.LessOrEqual(t, len(reply.data), len(packet))
			}
			portal.sent = nil
		}
		portal.HandleFrame(portal.now, node.Frame{From: &relayRouter, Payload: data})
		portal.HandleFrame(portal.now, node.Frame{From: &relayRouter, Class: wire.ClassInCall, Payload: data})
	})
}

func TestHandshakesThatProveTheirAddressNeedNoCookie(t *testing.T) {
	f := newFixture(t)
	for range 2 * maxUnprovenHandshakes {
		f.sendRequest(f.attach(), &access.Request{Kind: access.MessageEmpty})
	}
	require.Zero(t, f.network.GetCount(t, "cookie_required"))
}

func TestPortalUsesAStatedDeliveryIDOnlyIfItIsFree(t *testing.T) {
	hello := access.Hello{Seed: crypt.LayerKey{1}, IsSuccessor: true, IsRetry: true}
	delivery := access.DeliverySecret(hello.Seed).DeriveDelivery()
	f := newFixture(t)
	// The second handshake replaces the first, which the phone has not used.
	for index, isFree := range []bool{true, true, false} {
		initiator, err := access.NewInitiatorWithHello(f.staticKey.Public, hello, f.random)
		require.NoError(t, err)
		session, response, isAuthentic := initiator.Finish(new(f.exchange(phoneEndpoint, initiator.Packet.Append(nil))))
		require.True(t, isAuthentic)
		require.Equal(t, isFree, response.Token.GetDelivery() == delivery)
		if index == 1 {
			f.sendRequest(&testPhone{session, response}, &access.Request{Kind: access.MessageKeepalive})
		}
	}
	require.Equal(t, 2, f.GetAttachmentCount())
}

func TestReplayedInitiationGetsAnotherDeliveryID(t *testing.T) {
	f, hello := newFixture(t), access.Hello{Seed: crypt.LayerKey{1}}
	require.NotEqual(t, f.assignDelivery(f.now, &hello, false), f.assignDelivery(f.now+1, &hello, false))
}

func TestSuccessorGetsNoFrameBeforeItsRedirect(t *testing.T) {
	f := newFixture(t)
	initiator, err := access.NewInitiatorWithHello(f.staticKey.Public, access.Hello{Seed: crypt.LayerKey{1}, IsSuccessor: true}, f.random)
	require.NoError(t, err)
	session, response, _ := initiator.Finish(new(f.exchange(phoneEndpoint, initiator.Packet.Append(nil))))
	phone := &testPhone{session, response}
	f.deliver(phone, wire.FlagBestEffort)
	require.Empty(t, f.sent)
	for _, flags := range []wire.Flags{wire.FlagRegistered, 0} {
		f.deliver(phone, flags|wire.FlagBestEffort)
		f.takePacket()
	}
}
