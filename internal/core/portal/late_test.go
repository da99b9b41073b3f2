package portal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func (f *fixture) sendLateRequest(phone *testPhone, request *access.Request, wait time.Duration) access.Packet {
	f.HandleLatePacket(f.now, phoneEndpoint, phone.session.Seal(nil, request.Append(nil)), wait)
	return f.takePacket()
}

func (f *fixture) sendLateFrame(phone *testPhone, class wire.Class, wait time.Duration) access.Packet {
	return f.sendLateRequest(phone, &access.Request{Kind: access.MessageFrame, Class: class, Tag: 77, Deadline: clock.Never, Payload: make([]byte, 100)}, wait)
}

func TestStarvedPortalCarriesTheFramesOfConnectedCalls(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	for _, wait := range []time.Duration{timing.MaxSocketWait + 1, maxOpenWait} {
		f.sendLateFrame(phone, wire.ClassInCall, wait)
		require.Equal(t, wire.ClassInCall, f.network.TakeOne(t).Class)
	}
	require.Less(t, maxOpenWait, timing.FrameLifetime-timing.CoreLifetime)
}

func TestPortalThatCannotOpenAllPacketsCarriesAHangup(t *testing.T) {
	f := newFixture(t)
	for _, wait := range []time.Duration{maxOpenWait + 1, maxShortFrameWait} {
		f.sendLateFrame(f.attach(), wire.ClassInCall, wait)
		require.NotEmpty(t, f.network.TakeSent(), "the frame of a connected call was dropped")
	}
}

func TestPortalThatCannotOpenAllPacketsDropsOtherFrames(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	require.Zero(t, f.sendLateFrame(phone, wire.ClassInCall, maxShortFrameWait+1))
	f.sendLateFrame(phone, wire.ClassInvite, maxOpenWait+1)
	require.Zero(t, f.sendLateFrame(phone, wire.ClassRegister, maxOpenWait+1))
	longFrame := access.Request{Kind: access.MessageFrame, Class: wire.ClassInCall, Deadline: clock.Never, Payload: make([]byte, 400)}
	require.Zero(t, f.sendLateRequest(phone, &longFrame, maxOpenWait+1))
	require.Empty(t, f.network.TakeSent())
}

func TestPortalThatCannotOpenAllPacketsRefusesAnInvite(t *testing.T) {
	knownissue.ExpectFailure(t, "the invite got no refusal", func(t *testing.T) {
		f := newFixture(t)
		require.NotZero(t, f.sendLateFrame(f.attach(), wire.ClassInvite, maxOpenWait+1), "the invite got no refusal")
	})
}

func TestStarvedPortalRefusesNewWorkWhileItCanAffordThat(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	for _, class := range []wire.Class{wire.ClassInvite, wire.ClassRegister} {
		refusal := f.openRefusal(phone, f.sendLateFrame(phone, class, maxRefusalWait))
		require.Equal(t, wire.ReasonOverload, refusal.Reason)
		require.EqualValues(t, 77, refusal.Tag)
		require.Equal(t, class == wire.ClassRegister, refusal.RetryAfter > 0)
		require.Zero(t, f.sendLateFrame(phone, class, maxRefusalWait+1))
	}
	f.HandleLatePacket(f.now, otherEndpoint, f.newInitiator().Packet.Append(nil), maxRefusalWait)
	require.Positive(t, f.takePacket().RetryAfter)
	f.HandleLatePacket(f.now, otherEndpoint, f.newInitiator().Packet.Append(nil), maxRefusalWait+1)
	require.Empty(t, f.sent)
	require.Empty(t, f.network.TakeSent())
	require.Equal(t, 1, f.GetAttachmentCount())
}

func TestStarvedPortalServesTheRoamOfAnAdmittedCall(t *testing.T) {
	f := newFixture(t)
	initiation := f.newInitiator().Packet
	initiation.Priority = wire.PriorityAdmittedCall
	f.HandleLatePacket(f.now, otherEndpoint, initiation.Append(nil), maxOpenWait)
	require.Equal(t, access.PacketResponse, f.takePacket().Kind)
	request := access.Request{Kind: access.MessageFrame, Class: wire.ClassRegister, Priority: wire.PriorityAdmittedCall, Deadline: clock.Never, Payload: make([]byte, 400)}
	f.sendLateRequest(f.attach(), &request, maxOpenWait)
	require.Equal(t, wire.ClassRegister, f.network.TakeOne(t).Class)
}

func TestStarvedPortalKeepsTheAttachmentOfAPhoneThatSendsKeepalives(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	for range 2 * timing.MaxLeaseDuration / timing.KeepaliveInterval {
		require.Zero(t, f.sendLateRequest(phone, &access.Request{Kind: access.MessageKeepalive, Lease: access.Lease{Seconds: 60}}, maxOpenWait))
		f.advance(timing.KeepaliveInterval)
		f.sent = nil
	}
	require.Equal(t, 1, f.GetAttachmentCount())
}
