package portal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func (f *fixture) sendRetransmission(phone *testPhone, from access.Endpoint, class wire.Class) access.Packet {
	request := access.Request{Kind: access.MessageFrame, Class: class, Flags: wire.FlagRetransmission, Deadline: clock.Never, Payload: make([]byte, 100)}
	return f.exchange(from, phone.session.Seal(nil, request.Append(nil)))
}

func TestRetransmissionCreatesNoStateThatNamesItsSender(t *testing.T) {
	for _, class := range []wire.Class{wire.ClassInCall, wire.ClassRegister} {
		var limiters []admission.Limiter
		for _, from := range []access.Endpoint{phoneEndpoint, otherEndpoint} {
			f := newFixture(t)
			phone := f.attach()
			f.advance(timing.AdmissionMemory)
			acknowledgment := f.sendRetransmission(phone, from, class)
			f.network.TakeOne(t)
			require.Zero(t, f.quota)
			require.Empty(t, f.repairs.repairs)
			require.Equal(t, access.MessageEmpty, f.openReply(phone, acknowledgment).Kind)
			limiters = append(limiters, *f.relayGate.Limiter)
		}
		require.Equal(t, limiters[0], limiters[1])
	}
}

func TestQuotaOfARetransmittingPhoneIsDistributedLikeAnIdleOne(t *testing.T) {
	const windowCount = 4000
	f := newFixture(t)
	sender, idle := f.attach(), f.attach()
	getQuota := func(phone *testPhone) int16 {
		f.sendRequest(phone, &access.Request{Kind: access.MessageLease, Lease: access.Lease{Seconds: 60}})
		return f.attachments.findByID(phone.session.ID).quota[wire.ClassRegister]
	}
	lowerCount, belowLimitCount := 0, 0
	for range windowCount {
		f.advance(timing.QuotaWindow)
		f.sendRetransmission(sender, phoneEndpoint, wire.ClassRegister)
		f.network.TakeOne(t)
		if getQuota(sender) < getQuota(idle) {
			lowerCount++
		}
		if int(getQuota(sender)) < admission.SenderLimits[wire.ClassRegister] {
			belowLimitCount++
		}
	}
	require.InDelta(t, windowCount/2, lowerCount, windowCount/25)
	require.Less(t, belowLimitCount, 10)
}

func TestWebSocketAttachmentHoldsNoHashOfTheAddress(t *testing.T) {
	f := newFixture(t)
	from := access.Endpoint{IP: [16]byte{0: 1, 1: 0xAB, 8: 7, 15: 9}, Transport: access.TransportWebSocket}
	expected := access.Endpoint{IP: [16]byte{0: 1, 8: 7, 15: 9}, Transport: access.TransportWebSocket}
	f.exchange(from, f.newInitiator().Packet.Append(nil))
	f.sendRetransmission(f.attach(), from, wire.ClassInCall)
	f.attach()
	require.Equal(t, 3, f.GetAttachmentCount())
	matchCount := 0
	for endpoint := range f.VisitEndpoints {
		if *endpoint == expected {
			matchCount++
		}
	}
	require.Equal(t, 2, matchCount)
}

func TestExceededQuotaRegainsItsNoiseOnAnIdlePortal(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	quota := &f.attachments.findByID(phone.session.ID).quota[wire.ClassInvite]
	for *quota >= 0 {
		f.sendFrame(phone, wire.ClassInvite)
	}
	f.advance(timing.QuotaWindow)
	require.EqualValues(t, admission.SenderLimits[wire.ClassInvite], *quota)
	f.advance(timing.QuotaWindow)
	require.Greater(t, int(*quota), admission.SenderLimits[wire.ClassInvite])
}
