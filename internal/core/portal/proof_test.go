package portal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestNeitherAnInitiationNorARegistrationProvesAnAttachment(t *testing.T) {
	f := newFixture(t)
	f.advance(timing.AttachmentSweepInterval / 3)
	hello := access.Hello{Timestamp: access.NewTimestamp(f.ReadWallClock()), Lease: access.Lease{Seconds: 100}}
	initiator, err := access.NewInitiatorWithHello(f.staticKey.Public, hello, f.random)
	require.NoError(t, err)
	f.exchange(phoneEndpoint, initiator.Packet.Append(nil))
	proven := f.attachAndProve()
	f.deliver(f.attach(), wire.FlagRegistered)
	f.advance(timing.InitialLeaseDuration)
	require.Equal(t, 3, f.GetAttachmentCount())
	f.advance(timing.AttachmentSweepInterval)
	require.Equal(t, 1, f.GetAttachmentCount())
	require.NotNil(t, f.attachments.findByID(proven.session.ID))
}

func TestPolicyOfAFrameAppliesToItsResponseAndIsThenErased(t *testing.T) {
	f := newFixture(t)
	phone := f.attachAndProve()
	lease := access.Lease{Policy: access.RepairPolicy{TimeoutTicks: 50, CopyCount: 3}}
	f.sendRequest(phone, &access.Request{Kind: access.MessageKeepalive, Lease: lease})
	require.Empty(t, f.repairs.repairs)

	f.sendRequest(phone, &access.Request{Kind: access.MessageFrame, Class: wire.ClassInCall, Deadline: clock.Never, Lease: lease, Payload: make([]byte, 100)})
	f.advance(time.Second)
	f.sent = nil
	f.deliver(phone, 0)
	for range 3 * timing.CopyInterval / timing.RepairTick {
		f.advance(timing.RepairTick)
	}
	require.Len(t, f.sent, 3)
	f.advance(timing.CoreLifetime)
	require.Empty(t, f.repairs.repairs)
	require.Zero(t, f.repairs.repairs[:1][0])
}
