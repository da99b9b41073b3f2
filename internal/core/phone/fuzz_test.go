package phone

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/compression"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

// FuzzAssembly adds fragments with any valid positions. Each pair of input bytes is one fragment.
func FuzzAssembly(f *testing.F) {
	f.Add([]byte{2, 1, 2, 1, 1, 0, 2, 0, 2, 2, 2, 1})
	f.Fuzz(func(t *testing.T, steps []byte) {
		var receiver call
		for step := range slices.Chunk(steps[:len(steps)&^1], 2) {
			count := 1 + step[0]%uint8(maxFragmentCount)
			position := fragment{index: step[1] % count, count: count}
			data := []byte{position.index, count}
			if position.index == 0 {
				data = compression.Compress(data)
			}
			if message, isComplete := receiver.collectDescription(0, path{}, &record{fragment: position, data: data}); isComplete {
				require.Len(t, message, 2*int(count))
				for index := range count {
					require.Equal(t, []byte{index, count}, message[2*index:][:2])
				}
			}
		}
	})
}

// The layers at which FuzzHandlePacket injects its input.
const (
	layerPacket = iota
	layerPortal
	layerSpine
	layerLighthouse
	layerCount
)

// FuzzHandlePacket sends any bytes as the plaintext of each layer, to a phone that has an attempt, a
// registration and a download in progress. No portal may end its registration, and its timers
// must keep advancing.
func FuzzHandlePacket(f *testing.F) {
	refusal := wire.Refusal{Reason: wire.ReasonStaleKey}
	f.Add(uint8(layerPacket), (&access.Packet{Kind: access.PacketReset}).Append(nil))
	f.Add(uint8(layerPortal), (&access.Reply{Kind: access.MessageDirectory, DirectoryVersion: 2, DirectorySize: 2049, Offset: 2048, Payload: []byte{1}}).Append(nil))
	f.Add(uint8(layerPortal), (&access.Reply{Kind: access.MessageFrame, Flags: wire.FlagRefusal, Deadline: clock.Never, Payload: refusal.Append(nil)}).Append(nil))
	f.Add(uint8(layerSpine), (&wire.SpineDownlink{Kind: wire.DownlinkLighthouseRefusal, Payload: refusal.Append(nil)}).Append(nil))
	f.Add(uint8(layerLighthouse), (&signaling.Delivery{Kind: signaling.KindRefusal, Refusal: refusal}).Append(nil))
	f.Add(uint8(layerLighthouse), (&signaling.Delivery{Kind: signaling.KindInvite, Tenure: 1, Body: signaling.PadBody([]byte{byte(formInvite), 18: 2})}).Append(nil))
	f.Add(uint8(layerLighthouse), (&signaling.Delivery{Kind: signaling.KindInboxResponse, Tenure: 1, State: signaling.RecordMissed}).Append(nil))
	f.Fuzz(func(t *testing.T, layer uint8, data []byte) {
		x, binding := newRegisteredFixture(t)
		x.callAlice()
		require.NoError(t, x.phone.Login(x.now, 1, false))
		x.dropChunk = func() bool { return true }
		x.phone.visit.handleDirectoryVersion(x.now, int(x.phone.visit.preferredIndex), 2)
		for _, request := range []*openedRequest{x.takeRequest(), binding} {
			switch layer % layerCount {
			case layerPacket:
				x.phone.HandlePacket(x.now, data)
			case layerPortal:
				x.phone.HandlePacket(x.now, request.session.Seal(nil, data))
			case layerSpine:
				x.sendDownlink(request, data)
			case layerLighthouse:
				x.sendDelivery(request, data)
			}
		}
		x.run(10 * time.Second)
		require.True(t, x.phone.GetState() != StateOffline || layer%layerCount >= layerSpine)
	})
}

// FuzzParse checks that a parsed message encodes to its input, apart from the padding and the optional fields.
func FuzzParse(f *testing.F) {
	_, callee, _ := startSessions(f, newAttempt(false))
	f.Add(sealKind(&callee, recordRinging))
	f.Add((&body{form: formCancel}).append(nil))
	f.Add((&record{kind: recordOffer, sequence: 1, fragment: fragment{1, 2, 3}, data: []byte("offer")}).append(nil))
	f.Add((&record{kind: recordHangup, needsNoAck: true}).append(nil))
	f.Add((&invitation{timeout: time.Second, description: []byte("offer")}).append(nil, false))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireEncoding := func(encoded []byte) {
			message := codec.SkipOptions(data)
			encoded = codec.SkipOptions(encoded)
			require.Equal(t, message, append(encoded, make([]byte, len(message)-len(encoded))...))
		}
		if b := new(body); b.parse(data) {
			requireEncoding(b.append(nil))
		}
		if r := new(record); r.parse(data) {
			requireEncoding(r.append(nil))
		}
		for _, isWithheld := range []bool{false, true} {
			if i := new(invitation); i.parse(data, isWithheld) {
				requireEncoding(i.append(nil, isWithheld))
			}
		}
	})
}

// FuzzPeerRecords plays a peer that has the call's keys and sends any records in any order, while the
// application acts at random. Each pair of input bytes is one step. The call must end exactly once.
func FuzzPeerRecords(f *testing.F) {
	f.Add(false, []byte{0, 0, byte(recordAck), 0, byte(recordOffer), 1, 0, 2, 0, 1, byte(recordOfferAnswer), 2, byte(recordHangup), 0})
	f.Add(true, []byte{byte(recordAnswer), 0x40, byte(recordAnswer), 0xc0, 0, 1, byte(recordOffer), 1, 0, 5, 0, 4})
	f.Fuzz(func(t *testing.T, isCaller bool, steps []byte) {
		x, request := newRegisteredFixture(t)
		id, peer := x.startCallWithPeer(request, isCaller)
		description := codectest.Repeat(1, 2*recordCapacity)
		actions := []func() error{
			func() error { return x.phone.Answer(x.now, id, description) },
			func() error { return x.phone.OfferUpdate(x.now, id, description) },
			func() error { return x.phone.AnswerUpdate(x.now, id, description) },
			func() error { return x.phone.RejectBusy(x.now, id) },
			func() error { return x.phone.Hangup(x.now, id) },
			func() error { x.run(7 * time.Second); return nil },
		}
		for step := range slices.Chunk(steps[:min(len(steps)&^1, 200)], 2) {
			if step[0] == 0 {
				_ = actions[int(step[1])%len(actions)]() // Most actions are invalid in most states.
				continue
			}
			r := record{kind: recordKind(step[0]), sequence: uint32(step[1] & 3), fragment: fragment{index: step[1] >> 7, count: 1 + step[1]>>6&1}}
			r.peerSequence, r.ack = uint32(step[1]>>2&3), fragmentAck{fragmentSet(step[1] >> 4), step[1]}
			r.ackedKind = []recordKind{kindInvite, recordAnswer, recordOffer, recordOfferAnswer}[r.peerSequence]
			x.deliver(request, signaling.Delivery{Kind: signaling.KindInCall, Body: peer.sealRecord(nil, nil, id, &r)})
		}
		x.phone.PowerOff()
		x.run(0)

		isLast := func(event Event) bool {
			return event.Kind == EventCallEnd || event.Kind == EventOutcome && event.Outcome != OutcomeConnected
		}
		require.Equal(t, len(x.events)-1, slices.IndexFunc(x.events, isLast), "%v", x.events)
	})
}

// startCallWithPeer returns a new call of the phone, and Alice's established session.
func (f *fixture) startCallWithPeer(request *openedRequest, isCaller bool) (CallID, *session) {
	if isCaller {
		id := f.callAlice()
		return id, f.respondAsAlice(id)
	}
	invite, id, peer := f.newInvite()
	f.deliver(request, invite)
	_, _, ok := openBody(peer, sealKind(&f.phone.calls.findCall(id).session, recordRinging))
	require.True(f, ok)
	return id, peer
}

// FuzzInboxDeliveries plays a leader that sends invites, grants and records of four attempts in any order and with any state, while
// the application acts at random. Each pair of input bytes is one step. No attempt may ring twice or without the phone's own claim,
// or both ring and be reported.
func FuzzInboxDeliveries(f *testing.F) {
	f.Add([]byte{0, 0, 1, 0x48, 3, 0, 2, 0x0c, 0, 0x49, 2, 0x0d, 4, 0, 5, 1, 6, 0, 0, 0x48, 7, 2})
	f.Fuzz(func(t *testing.T, steps []byte) {
		x, request := newRegisteredFixture(t)
		var invites [4]signaling.Delivery
		var ids [len(invites)]CallID
		for index := range invites {
			invites[index], ids[index], _ = x.newUnclaimedInvite()
		}
		isGranted := map[CallID]bool{}
		// The steps last less than timing.CallIDRetention, after which the lighthouses' own state prevents a repetition.
		for step := range slices.Chunk(steps[:min(len(steps)&^1, 120)], 2) {
			delivery, id := invites[step[1]&3], ids[step[1]&3]
			delivery.CallID, delivery.State = id, signaling.RecordState(step[1]>>2&7%5)
			if step[1]&0x40 != 0 {
				delivery.Nonce = x.phone.calls.incoming.GetNonce()
			}
			switch action := step[0] % 8; action {
			case 0, 1, 2:
				delivery.Kind = []signaling.Kind{signaling.KindInvite, signaling.KindGrant, signaling.KindInboxResponse}[action]
				if pending := x.phone.calls.inboxRequest; pending != nil && step[1]&0x80 != 0 {
					delivery.Tag = pending.submission.Tag
				}
				isGranted[id] = isGranted[id] || action < 2 && x.phone.calls.incoming.IsOwnClaim(&delivery)
				x.deliver(request, delivery)
			case 3:
				x.phone.AcknowledgeCall(x.now, id)
			case 4:
				_ = x.phone.Hangup(x.now, id) // It fails unless the call has rung.
			case 5:
				x.setScreening(Screening(step[1] % 5))
			case 6:
				x.run(2 * time.Second)
			default:
				x.phone.calls.handleBlindCancel(x.now, path{}, &delivery, &body{form: formCancel, id: id})
			}
		}
		x.run(0)
		isShown := map[CallID]bool{}
		for _, event := range x.events {
			if event.Kind == EventRing || event.Kind == EventCallReport {
				require.False(t, isShown[event.Call], "%s follows a ring or a report", event.Kind)
				require.True(t, event.Kind != EventRing || isGranted[event.Call], "a ring has no claim")
				isShown[event.Call] = true
			}
		}
	})
}
