package lighthouse

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

var channelKey = crypt.LayerKey{7}

type enrollmentFixture struct {
	*fixture
	phone     *testPhone
	request   enrollment.Request
	forwarded [][]byte
}

func newEnrollmentFixture(t *testing.T, isRenewal bool) *enrollmentFixture {
	f := &enrollmentFixture{fixture: newFixture(t)}
	f.view.Issuer, f.phone = &topology.IssuerView{ChannelKey: channelKey}, f.newPhone(1)
	f.request = enrollment.Request{IsRenewal: isRenewal, Certificate: f.phone.registration.Certificate, NewMember: identity.Address{ID: f.phone.privateKey.GetID()}}
	f.drawTicket()
	f.SetIssuerSender(func(_ netip.AddrPort, datagram []byte) bool {
		if !new(enrollment.RowMessage).Open(datagram, channelKey, crypt.Uplink) {
			f.forwarded = append(f.forwarded, slices.Clone(datagram))
		}
		return true
	})
	return f
}

func (f *enrollmentFixture) drawTicket() {
	code := enrollment.NewCode(channelKey, f.Random)
	f.request.Ticket = enrollment.Ticket{ID: code.Secret.GetID(), Tag: code.Tag}
}

func (f *enrollmentFixture) sendRequest() {
	encapsulation, key, err := crypt.Encapsulate(f.publicKey, signaling.EnrollmentKeyLabel, f.Random)
	require.NoError(f.t, err)
	f.phone.key = key
	f.sendEnvelope(f.phone, wire.ClassRegister, &signaling.Envelope{Kind: signaling.EnvelopeEnrollment, Encapsulation: encapsulation},
		f.request.AppendSigned(nil, &f.phone.privateKey, &key))
}

func (f *enrollmentFixture) listAsRevoked() {
	f.SetRevocations(revocation.NewList([]revocation.Entry{revocation.NewEntry(f.request.NewMember.ID.Hash(), revocation.Never)}), 1)
}

func (f *enrollmentFixture) takeReply() (reply enrollment.Reply) {
	var down wire.Down
	require.True(f.t, down.Parse(f.network.TakeOne(f.t).Payload, topology.Spine))
	plaintext, isAuthentic := f.phone.key.Open(nil, crypt.Downlink, down.Payload)
	require.True(f.t, isAuthentic && reply.Parse(plaintext))
	require.Equal(f.t, f.phone.spineHandle[:], down.Route)
	require.EqualValues(f.t, wire.RegistrationReplySize, down.PaddedSize)
	require.Equal(f.t, reply.IsGranted, down.Flags.Has(wire.FlagRegistered))
	return reply
}

func TestUnauthorizedRequestNeverReachesTheIssuer(t *testing.T) {
	for name, test := range map[string]struct {
		isRenewal bool
		prepare   func(*enrollmentFixture)
	}{
		"invented code":      {false, func(f *enrollmentFixture) { f.request.Ticket.ID[0]++ }},
		"revoked, invited":   {false, (*enrollmentFixture).listAsRevoked},
		"revoked":            {true, (*enrollmentFixture).listAsRevoked},
		"expired":            {true, func(f *enrollmentFixture) { f.wallTime = membershipEnd }},
		"forged certificate": {true, func(f *enrollmentFixture) { f.request.Certificate[50]++ }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEnrollmentFixture(t, test.isRenewal)
			test.prepare(f)
			f.sendRequest()
			require.False(t, f.takeReply().IsGranted)
			require.Empty(t, f.forwarded)
		})
	}
}

func TestRenewalNeedsTheIdentityKeyAndTheCurrentRevocations(t *testing.T) {
	f := newEnrollmentFixture(t, true)
	f.view.Revocations.ListVersion = 1
	f.sendRequest()
	require.Equal(t, wire.ReasonOverload, f.takeDelivery(f.phone).Refusal.Reason)
	f.SetRevocations(nil, 1)
	f.sendRequest()
	require.Len(t, f.forwarded, 1)
	f.phone.privateKey = identity.NewPrivateKey([32]byte{9})
	f.sendRequest()
	require.Len(t, f.forwarded, 1)
}

func TestIssuerRepliesWithoutSeeingTheRoute(t *testing.T) {
	f := newEnrollmentFixture(t, false)
	f.sendRequest()
	var datagram enrollment.Datagram
	require.True(t, datagram.Open(nil, f.forwarded[0], channelKey, crypt.Uplink))
	for _, secret := range [][]byte{f.phone.spineHandle[:16], f.phone.key[:]} {
		require.False(t, bytes.Contains(slices.Concat(datagram.Return[:], datagram.Message), secret))
	}
	expected := enrollment.Reply{IsGranted: true, Certificate: f.request.Certificate}
	datagram.Message = expected.Append(enrollment.AppendIssueTime(nil, f.ReadWallClock()))
	f.HandleIssuerDatagram(f.now, datagram.Seal(nil, channelKey, crypt.Downlink))
	require.Equal(t, expected, f.takeReply())

	f.HandleIssuerDatagram(f.now, datagram.Seal(nil, crypt.LayerKey{}, crypt.Downlink))
	f.HandleIssuerDatagram(f.now.Add(timing.IssuerReplyTimeout+1), datagram.Seal(nil, channelKey, crypt.Downlink))
	datagram.Return[20]++
	f.HandleIssuerDatagram(f.now, datagram.Seal(nil, channelKey, crypt.Downlink))
	require.Empty(t, f.network.TakeSent())
}

func TestRequestsToTheIssuerAreLimited(t *testing.T) {
	f := newEnrollmentFixture(t, false)
	for range 2 * senderRequestLimit {
		f.sendRequest()
	}
	require.Len(t, f.forwarded, senderRequestLimit)
	for range kindRequestLimit {
		f.drawTicket()
		f.sendRequest()
	}
	require.Len(t, f.forwarded, kindRequestLimit)
	f.request.IsRenewal = true
	f.sendRequest()
	require.Len(t, f.forwarded, kindRequestLimit+1)
}

func TestReplyFromAWrongClockReachesNoPhone(t *testing.T) {
	f := newEnrollmentFixture(t, true)
	f.sendRequest()
	var datagram enrollment.Datagram
	require.True(t, datagram.Open(nil, f.forwarded[0], channelKey, crypt.Uplink))
	reply := enrollment.Reply{IsGranted: true, Certificate: f.request.Certificate}
	for offset, expectedCount := range map[time.Duration]int{timing.RevocationMargin: 0, -timing.RevocationMargin: 0, time.Hour: 1} {
		datagram.Message = reply.Append(enrollment.AppendIssueTime(nil, f.ReadWallClock().Add(offset)))
		f.HandleIssuerDatagram(f.now, datagram.Seal(nil, channelKey, crypt.Downlink))
		require.Len(t, f.network.TakeSent(), expectedCount, "offset %s", offset)
	}
	datagram.Message = reply.Append(nil)
	f.HandleIssuerDatagram(f.now, datagram.Seal(nil, channelKey, crypt.Downlink))
	require.Empty(t, f.network.TakeSent(), "a reply without a time")
}
