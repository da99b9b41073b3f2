package signaling

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/codectest"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

var (
	sampleRegistration = Registration{ExpectedVersion: 1, Device: 2, Incarnation: 3, RequestID: 4, ClaimNonce: 7, Takeover: true}
	sampleSubmission   = Submission{
		Kind: KindInvite, Tag: 5, Age: 400 * time.Millisecond, CalleeGroup: 6, Callee: Box(codectest.Repeat(0xbb, len(Box{}))), Body: PadBody([]byte("mist")),
	}
	sampleDelivery = Delivery{Kind: KindRefusal, Version: 9, Tenure: 8, Refusal: wire.Refusal{Reason: wire.ReasonGone, Tag: 5}}
)

type message interface {
	Parse(source []byte) bool
	Append(destination []byte) []byte
}

var sampleCallID = CallID(codectest.Repeat(0xcc, len(CallID{})))

var sampleMessages = map[string]message{
	"invite":                    &sampleSubmission,
	"refresh":                   &Submission{Kind: KindInviteRefresh, Tag: 5, Age: time.Second, IsLifetimeExtended: true, CalleeGroup: 6, Callee: Box{1}, CallID: sampleCallID},
	"final message":             &Submission{Kind: KindInCall, To: handle.Peer{1}, AcknowledgesRecord: true, IsFinal: true, Body: PadBody(nil)},
	"claim":                     &Submission{Kind: KindClaim, CallID: sampleCallID, Nonce: 7, Body: PadBody(nil)},
	"claim without a body":      &Submission{Kind: KindClaim, Tag: 5, CallID: sampleCallID, Nonce: 7, To: handle.Peer(codectest.Repeat(0xdd, handle.PeerSize)), Body: []byte{}},
	"rejection":                 &Submission{Kind: KindRejection, CallID: sampleCallID, To: handle.Peer{1}, Body: PadBody(nil)},
	"inbox request":             &Submission{Kind: KindInboxRequest, Tag: 5, Nonce: 7, Fetches: true, Cursor: 2, AcknowledgedDropCount: 3, Acknowledged: []CallID{sampleCallID}},
	"release":                   &Submission{Kind: KindInboxRequest, Released: make([]CallID, MaxListedCalls)},
	"suspension":                &Submission{Kind: KindSuspension, Version: 9, Acknowledged: []CallID{{1}, {2}}},
	"forwarded invite":          &Forward{Kind: KindInvite, IsLowPriority: true, Body: PadBody(nil)},
	"forwarded refresh":         &Forward{Kind: KindInviteRefresh, IsLifetimeExtended: true, CallID: sampleCallID},
	"forwarded final message":   &Forward{Kind: KindInCall, RequestsRenewal: true, IsFinal: true, Body: PadBody(nil)},
	"short refresh":             &Submission{Kind: KindInviteRefresh, Tag: 5, CalleeGroup: 6, Attempt: handle.Attempt{1}, CallID: sampleCallID},
	"forwarded short refresh":   &Forward{Kind: KindInviteRefresh, Tag: 5, Attempt: handle.Attempt{1}, CallID: sampleCallID},
	"forwarded one-way message": &Forward{Kind: KindInCall, To: handle.Reply{1}, OmitsFrom: true, Body: PadBody(nil)},
	"forwarded receipt":         &Forward{Kind: KindRefusal, Refusal: wire.Refusal{Reason: wire.ReasonForwarded}, Attempt: handle.Attempt{1}},
	"receipt":                   &Delivery{Kind: KindRefusal, Refusal: wire.Refusal{Reason: wire.ReasonForwarded, Tag: 5}, Attempt: handle.Attempt{1}},
	"forwarded renewal":         &Forward{Kind: KindRefusal, From: handle.Reply{1}},
	"refusal":                   &sampleDelivery,
	"claimed invite":            &Delivery{Kind: KindInvite, State: RecordClaimed, Nonce: 7, From: handle.Peer{1}, Body: PadBody(nil)},
	"in-call message":           &Delivery{Kind: KindInCall, From: handle.Peer{1}, Body: PadBody(nil)},
	"grant":                     &Delivery{Kind: KindGrant, Version: 9, Tenure: 8, CallID: sampleCallID, State: RecordClaimed, Nonce: 7},
	"inbox response": &Delivery{
		Kind: KindInboxResponse, Version: 9, Tenure: 8, Tag: 5, HasMore: true, DroppedCount: 3,
		CallID: sampleCallID, State: RecordMissed, Cursor: 4, UnixMinute: 30_000_000, Body: PadBody([]byte("mist")),
	},
	"invite request":       &Submission{Kind: KindInviteRequest, CallID: sampleCallID},
	"delivered refresh":    &Delivery{Kind: KindInviteRefresh, Version: 9, Tenure: 8, Age: time.Second, CallID: sampleCallID},
	"empty inbox response": &Delivery{Kind: KindInboxResponse, Tag: 5},
	"confirmed suspension": &Delivery{Kind: KindSuspension, Version: 9, HasRecords: true},
	"registration reply":   &Delivery{Kind: KindRegistration, Reply: RegistrationReply{Status: StatusCommitted, HasRecords: true}},
}

func TestMessagesRoundTrip(t *testing.T) {
	for name, expected := range sampleMessages {
		actual := reflect.New(reflect.TypeOf(expected).Elem()).Interface().(message)
		require.True(t, actual.Parse(expected.Append(nil)), name)
		require.Equal(t, expected, actual, name)
	}
}

func TestSuspensionSizeShowsNoCall(t *testing.T) {
	full := Submission{Kind: KindSuspension, Acknowledged: make([]CallID, MaxSuspensionCalls)}
	require.Len(t, full.Append(nil), len((&Submission{Kind: KindSuspension}).Append(nil)))
}

func TestOverlongCallListIsRejected(t *testing.T) {
	encoded := (&Submission{Kind: KindInboxRequest}).Append(nil)
	encoded[len(encoded)-1] = MaxListedCalls + 1
	require.False(t, new(Submission).Parse(append(encoded, make([]byte, (MaxListedCalls+1)*len(CallID{}))...)))
}

func TestVectors(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"Registration":   sampleRegistration.Append(nil, EnvelopeResume),
		"Submission":     sampleSubmission.Append(nil),
		"Delivery":       sampleDelivery.Append(nil),
		"Claim":          sampleMessages["claim without a body"].Append(nil),
		"Grant":          sampleMessages["grant"].Append(nil),
		"Inbox request":  sampleMessages["inbox request"].Append(nil),
		"Inbox response": sampleMessages["inbox response"].Append(nil),
	} {
		t.Run(name, func(t *testing.T) { codectest.RequireVector(t, name, encoded) })
	}
}

func TestBoxOpensOnlyUnmodified(t *testing.T) {
	keyring, publicKey := nodetest.NewKeyring(t)
	box, err := SealBox(topology.GroupKey{PublicKey: publicKey}, identity.ID{9}, crypt.NewRandom())
	require.NoError(t, err)
	callee, opened := openBox(box, keyring)
	require.True(t, opened)
	require.Equal(t, NewLocator(&identity.ID{9}), callee)
	for index := range box {
		modified := box
		modified[index] ^= 1
		_, opened = openBox(modified, keyring)
		spareOffset := boxSealedOffset + crypt.LayerOverhead - crypt.SpareSize
		require.Equal(t, index >= spareOffset && index < spareOffset+crypt.SpareSize, opened, "byte %d", index)
	}
}

func openBox(box Box, keyring *handle.Keyring) (Locator, bool) {
	key, hasKey := keyring.DecapsulateOrReuse(box.GetKeyRequest(), nil)
	callee, isOpened := box.OpenCallee(&key)
	return callee, hasKey && isOpened
}

func TestSignatureIsBoundToTheLayerKey(t *testing.T) {
	privateKey := identity.NewPrivateKey([32]byte{1})
	certificate, err := identity.IssueCertificate(privateKey[:], privateKey.GetID(), "", time.Now())
	require.NoError(t, err)
	registration := Registration{Certificate: certificate}
	registration.Sign(&privateKey, &crypt.LayerKey{1})
	require.True(t, registration.VerifySignature(&crypt.LayerKey{1}))
	require.False(t, registration.VerifySignature(&crypt.LayerKey{2}))
}

func TestUnpaddedBodyIsRejected(t *testing.T) {
	submission := Submission{Kind: KindInCall, Body: make([]byte, 65)}
	require.False(t, new(Submission).Parse(submission.Append(nil)))
	submission.Body = PadBody(submission.Body)
	require.True(t, new(Submission).Parse(submission.Append(nil)))
}

// TestUplinkFrameSizes states the bytes that each frame takes between a relay and a spine, besides its body.
func TestUplinkFrameSizes(t *testing.T) {
	addLayer := func(plaintext []byte) []byte { return new(crypt.LayerKey).Seal(nil, crypt.Uplink, plaintext) }
	route, body := make([]byte, handle.RelaySize), PadBody(nil)
	measureUp := func(class wire.Class, kind EnvelopeKind, plaintext []byte) int {
		uplink := wire.SpineUplink{Payload: (&Envelope{Kind: kind, Sealed: addLayer(plaintext)}).Append(nil)}
		envelope := wire.SpineEnvelope{Sealed: addLayer(uplink.Append(nil, class))}
		return len((&wire.Up{Route: route, Payload: envelope.Append(nil, class)}).Append(nil, topology.Relay))
	}
	measureSubmission := func(kind Kind) int {
		return measureUp(kind.GetClass(), EnvelopeCall, (&Submission{Kind: kind, Body: body}).Append(nil)) - len(body)
	}
	measureRegistration := func(kind EnvelopeKind) int {
		return measureUp(wire.ClassRegister, kind, sampleRegistration.Append(nil, kind))
	}
	measureDown := func(kind wire.DownlinkKind, delivery Delivery) int {
		downlink := wire.SpineDownlink{Kind: kind, Payload: addLayer(delivery.Append(nil))}
		return len((&wire.Down{Route: route, Payload: addLayer(downlink.Append(nil))}).Append(nil, topology.Relay)) - len(delivery.Body)
	}
	for name, size := range map[string]struct{ expected, actual int }{
		"invite, up":                     {239, measureSubmission(KindInvite)},
		"invite, down":                   {171, measureDown(wire.DownlinkDelivery, Delivery{Kind: KindInvite, Body: body})},
		"in-call, up":                    {236, measureSubmission(KindInCall)},
		"in-call, down":                  {143, measureDown(wire.DownlinkDelivery, Delivery{Kind: KindInCall, From: handle.Peer{1}, Body: body})},
		"in-call without a handle, down": {77, measureDown(wire.DownlinkDelivery, Delivery{Kind: KindInCall, Body: body})},
		"full registration":              {476, measureRegistration(EnvelopeFull)},
		"resumed registration":           {476, measureRegistration(EnvelopeResume)},
		"reply to a registration":        {314, measureDown(wire.DownlinkCommitted, Delivery{Kind: KindRegistration})},
	} {
		require.Equal(t, size.expected, size.actual, name)
	}
}

func TestLargestBodyFitsADatagram(t *testing.T) {
	addLayer := func(plaintext []byte) []byte { return append(plaintext, make([]byte, crypt.LayerOverhead)...) }
	for _, kind := range []Kind{KindInvite, KindInCall} {
		body := make([]byte, MaxBodySize)
		envelope := Envelope{Kind: EnvelopeCall, Sealed: addLayer((&Submission{Kind: kind, Body: body}).Append(nil))}
		up := (&wire.SpineEnvelope{Sealed: addLayer(envelope.Append(nil))}).Append(nil, kind.GetClass())
		require.LessOrEqual(t, len(up), wire.MaxPayloadSize)

		delivery := addLayer((&Delivery{Kind: kind, Body: body}).Append(nil))
		require.LessOrEqual(t, len(addLayer((&wire.SpineDownlink{Payload: delivery}).Append(nil))), wire.MaxPayloadSize)
	}
	record := Delivery{Kind: KindInboxResponse, State: RecordMissed, Body: make([]byte, MaxBodySize)}
	require.LessOrEqual(t, len(addLayer((&wire.SpineDownlink{Payload: addLayer(record.Append(nil))}).Append(nil))), wire.MaxPayloadSize)
	payload := make([]byte, wire.MaxPayloadSize)
	require.LessOrEqual(t, len((&access.Request{Kind: access.MessageFrame, Class: wire.ClassInvite, Payload: payload}).Append(nil))+access.DataOverhead, access.MaxPacketSize)
	require.LessOrEqual(t, len((&access.Reply{Kind: access.MessageFrame, Payload: payload}).Append(nil))+access.DataOverhead, access.MaxPacketSize)
}

// FuzzParse checks that each message has exactly one encoding after its optional fields.
func FuzzParse(f *testing.F) {
	f.Add(sampleRegistration.Append(nil, EnvelopeFull))
	f.Add((&Refresh{Version: 2, Tenure: 1, Device: 3, Incarnation: 4}).Append(nil))
	f.Add((&Envelope{Kind: EnvelopeResume}).Append(nil))
	f.Add((&Envelope{Kind: EnvelopeAbbreviatedCall}).Append(nil))
	for _, sample := range sampleMessages {
		f.Add(sample.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if envelope := new(Envelope); envelope.Parse(data) {
			require.Equal(t, data, envelope.Append(nil))
		}
		for _, parsed := range []message{new(Submission), new(Forward), new(Delivery), new(Refresh)} {
			if parsed.Parse(data) {
				require.Equal(t, codec.SkipOptions(data), parsed.Append(nil))
			}
		}
		for _, kind := range []EnvelopeKind{EnvelopeFull, EnvelopeResume} {
			if registration := new(Registration); registration.Parse(data, kind) {
				require.Equal(t, codec.SkipOptions(data), registration.Append(nil, kind))
			}
		}
	})
}
