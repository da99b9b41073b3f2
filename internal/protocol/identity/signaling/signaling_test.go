package signaling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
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
	sampleRegistration = Registration{ExpectedVersion: 1, Device: 2, Incarnation: 3, RequestID: 4, Takeover: true}
	sampleSubmission   = Submission{
		Kind: KindInvite, Tag: 5, Age: 400 * time.Millisecond, CalleeGroup: 6, Callee: Box(codectest.Repeat(0xbb, len(Box{}))), Body: PadBody([]byte("mist")),
	}
	sampleDelivery = Delivery{Kind: KindRefusal, Version: 9, Tenure: 8, Refusal: wire.Refusal{Reason: wire.ReasonGone, Tag: 5}}
)

func TestVectors(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"Registration": sampleRegistration.Append(nil, EnvelopeResume),
		"Submission":   sampleSubmission.Append(nil),
		"Delivery":     sampleDelivery.Append(nil),
	} {
		t.Run(name, func(t *testing.T) { codectest.RequireVector(t, name, encoded) })
	}
}

func TestBoxOpensOnlyUnmodified(t *testing.T) {
	keyring, publicKey := nodetest.NewKeyring(t)
	box, err := SealBox(topology.GroupKey{PublicKey: publicKey}, identity.ID{9}, crypt.NewRandom())
	require.NoError(t, err)
	callee, opened := box.Open(keyring)
	require.True(t, opened)
	require.Equal(t, NewLocator(&identity.ID{9}), callee)
	for index := range box {
		modified := box
		modified[index] ^= 1
		_, opened = modified.Open(keyring)
		require.False(t, opened, "byte %d", index)
	}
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
	measureUp := func(class node.Class, kind EnvelopeKind, plaintext []byte) int {
		uplink := wire.SpineUplink{Payload: (&Envelope{Kind: kind, Sealed: addLayer(plaintext)}).Append(nil)}
		envelope := wire.SpineEnvelope{Sealed: addLayer(uplink.Append(nil, class))}
		return len((&wire.Up{Route: route, Payload: envelope.Append(nil, class)}).Append(nil, topology.Relay))
	}
	measureSubmission := func(kind Kind) int {
		return measureUp(kind.GetClass(), EnvelopeCall, (&Submission{Kind: kind, Body: body}).Append(nil)) - len(body)
	}
	measureRegistration := func(kind EnvelopeKind) int {
		return measureUp(node.ClassRegister, kind, sampleRegistration.Append(nil, kind))
	}
	measureDown := func(kind wire.DownlinkKind, delivery Delivery) int {
		downlink := wire.SpineDownlink{Kind: kind, Payload: addLayer(delivery.Append(nil))}
		return len((&wire.Down{Route: route, Payload: addLayer(downlink.Append(nil))}).Append(nil, topology.Relay)) - len(delivery.Body)
	}
	for name, size := range map[string]struct{ expected, actual int }{
		"invite, up":                     {238, measureSubmission(KindInvite)},
		"invite, down":                   {160, measureDown(wire.DownlinkDelivery, Delivery{Kind: KindInvite, Body: body})},
		"in-call, up":                    {234, measureSubmission(KindInCall)},
		"in-call, down":                  {141, measureDown(wire.DownlinkDelivery, Delivery{Kind: KindInCall, From: handle.Peer{1}, Body: body})},
		"in-call without a handle, down": {77, measureDown(wire.DownlinkDelivery, Delivery{Kind: KindInCall, Body: body})},
		"full registration":              {460, measureRegistration(EnvelopeFull)},
		"resumed registration":           {460, measureRegistration(EnvelopeResume)},
		"reply to a registration":        {297, measureDown(wire.DownlinkCommitted, Delivery{Kind: KindRegistration})},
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
	payload := make([]byte, wire.MaxPayloadSize)
	require.LessOrEqual(t, len((&access.Request{Kind: access.MessageFrame, Class: node.ClassInvite, Payload: payload}).Append(nil))+access.DataOverhead, access.MaxPacketSize)
	require.LessOrEqual(t, len((&access.Reply{Kind: access.MessageFrame, Payload: payload}).Append(nil))+access.DataOverhead, access.MaxPacketSize)
}

// requireOptionsFrom requires that source has each optional field of encoded, with the same value if encoded has one.
func requireOptionsFrom(t *testing.T, source, encoded []byte) {
	for index := range byte(codec.OptionBit) {
		optionType := codec.OptionBit | index
		if value, isEncoded := codec.FindOption(encoded, optionType); isEncoded {
			expected, isFound := codec.FindOption(source, optionType)
			require.True(t, isFound, "source lacks the optional field %#x", optionType)
			if len(value) > 0 {
				require.Equal(t, expected, value)
			}
		}
	}
}

// addDefaultOptions pads or truncates the DecidedCalls of source to their fixed size, which every encoding of ReceivedInvites has.
func addDefaultOptions(source []byte, message any) []byte {
	submission, isSubmission := message.(*Submission)
	if value, _ := codec.FindOption(source, optionDecidedCalls); isSubmission && submission.ReceivedInvites != nil && len(value) != len(submission.DecidedCalls) {
		padded := make([]byte, len(submission.DecidedCalls))
		copy(padded, value)
		return append(codec.AppendOption(nil, optionDecidedCalls, padded), source...)
	}
	return source
}

// FuzzParse checks that each message has exactly one encoding after its optional fields, and gains none of those.
func FuzzParse(f *testing.F) {
	f.Add(sampleRegistration.Append(nil, EnvelopeFull))
	f.Add(sampleSubmission.Append(nil))
	f.Add((&Refresh{Version: 2, Tenure: 1, Device: 3, Incarnation: 4}).Append(nil))
	f.Add(sampleDelivery.Append(nil))
	f.Add((&Delivery{Kind: KindInCall, From: handle.Peer{1}, Body: PadBody(nil)}).Append(nil))
	f.Add((&Forward{Kind: KindInCall, Body: PadBody(nil)}).Append(nil))
	f.Add((&Envelope{Kind: EnvelopeResume}).Append(nil))
	f.Add((&Forward{Kind: KindInvite, Body: PadBody(nil), IsLowPriority: true}).Append(nil))
	f.Add((&Submission{Kind: KindSuspension, ReceivedInvites: &[MaxHeldInvites]CallPrefix{{1}, {2}}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if envelope := new(Envelope); envelope.Parse(data) {
			require.Equal(t, data, envelope.Append(nil))
		}
		for _, message := range []interface {
			Parse(source []byte) bool
			Append(destination []byte) []byte
		}{new(Submission), new(Forward), new(Delivery), new(Refresh)} {
			if message.Parse(data) {
				encoded := message.Append(nil) // It keeps the optional fields that are known.
				require.Equal(t, codec.SkipOptions(data), codec.SkipOptions(encoded))
				requireOptionsFrom(t, addDefaultOptions(data, message), encoded)
				require.True(t, message.Parse(encoded))
				require.Equal(t, encoded, message.Append(nil))
			}
		}
		for _, kind := range []EnvelopeKind{EnvelopeFull, EnvelopeResume} {
			if registration := new(Registration); registration.Parse(data, kind) {
				require.Equal(t, codec.SkipOptions(data), registration.Append(nil, kind))
			}
		}
	})
}
