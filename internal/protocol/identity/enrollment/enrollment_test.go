package enrollment

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

var (
	testKeys = DeriveKeys(crypt.Key{1}, 0)
	testCode = NewCode(testKeys.Channel, crypt.NewSeededRandom([32]byte{}))
)

func TestMessagesAreAsLongAsThoseOfARegistration(t *testing.T) {
	privateKey := identity.NewPrivateKey([32]byte{})
	expected := signaling.Envelope{Kind: signaling.EnvelopeFull, Sealed: new(signaling.Registration).Append(nil, signaling.EnvelopeFull)}
	for _, request := range []Request{{}, {IsRenewal: true}} {
		actual := signaling.Envelope{Kind: signaling.EnvelopeEnrollment, Sealed: request.AppendSigned(nil, &privateKey, &testKeys.Channel)}
		require.Len(t, actual.Append(nil), len(expected.Append(nil)))
	}
	downlink := wire.SpineDownlink{Kind: wire.DownlinkDelivery, Payload: testKeys.Channel.Seal(nil, crypt.Downlink, new(Reply).Append(nil))}
	require.LessOrEqual(t, len(downlink.Append(nil)), wire.RegistrationReplySize)
}

func TestCodeToleratesFormattingButNoTypo(t *testing.T) {
	checkCodeFormat(t, testCode)
	checkCodeFormat(t, Code{testCode.Secret, testCode.Tag, 300})
}

func checkCodeFormat(t *testing.T, code Code) {
	text := code.Format()
	for _, variant := range []string{text, strings.ToLower(text) + "\r\n", strings.NewReplacer("-", " \u2013\u200b", "O", "0", "I", "1").Replace(text)} {
		parsed, err := ParseCode(variant)
		require.NoError(t, err)
		require.Equal(t, code, parsed)
	}
	for index := range text {
		if typo := text[:index] + "7" + text[index+1:]; typo != text {
			_, err := ParseCode(typo)
			require.ErrorIs(t, err, ErrMalformedCode)
		}
	}
}

func TestSealedSecretOpensOnlyForItsIdentityAndHome(t *testing.T) {
	sealed, err := testCode.Secret.Seal(testKeys.Exchange.Public, identity.Address{ID: identity.ID{1}}, crypt.NewRandom())
	require.NoError(t, err)
	secret, _ := sealed.Open(testKeys.Exchange, identity.Address{ID: identity.ID{1}})
	require.Equal(t, testCode.Secret, secret)
	for _, other := range []identity.Address{{ID: identity.ID{2}}, {ID: identity.ID{1}, Home: 7}} {
		_, isAuthentic := sealed.Open(testKeys.Exchange, other)
		require.False(t, isAuthentic)
	}
}

func TestUnknownOptionsAreSkipped(t *testing.T) {
	request, reply := Request{IsRenewal: true}, Reply{IsGranted: true}
	codectest.RequireSkipsOptions(t, request, request.Append(nil), (*Request).Parse)
	codectest.RequireSkipsOptions(t, reply, reply.Append(nil), (*Reply).Parse)
}

func FuzzParsers(f *testing.F) {
	f.Add([]byte(testCode.Format()))
	f.Add([]byte((&Code{OfferedHome: 7}).Format()))
	f.Add(make([]byte, recordSize))
	f.Add(new(Request).Append(nil))
	f.Add((&Request{IsRenewal: true}).Append(nil))
	f.Add(new(Request).AppendSigned(nil, new(identity.NewPrivateKey([32]byte{})), &testKeys.Channel))
	f.Add((&Reply{IsGranted: true}).Append(nil))
	f.Add((&Record{DisplayName: "name", Note: "note"}).Encode())
	f.Add(new(Datagram).Seal(nil, testKeys.Channel, crypt.Uplink))
	f.Fuzz(func(t *testing.T, source []byte) {
		if code, err := ParseCode(string(source)); err == nil {
			require.Equal(t, normalizeCode(string(source)), normalizeCode(code.Format()))
		}
		if code, _, err := FindInvitation(string(source)); err == nil {
			_, err = ParseCode(code.Format())
			require.NoError(t, err)
		}
		if request := new(Request); request.Parse(source) {
			require.Equal(t, codec.SkipOptions(source), request.Append(nil))
		}
		if request := new(Request); request.ParseSigned(source, &testKeys.Channel) {
			require.True(t, bytes.HasPrefix(codec.SkipOptions(source), request.Append(nil)))
		}
		if reply := new(Reply); reply.Parse(source) {
			require.Equal(t, codec.SkipOptions(source), reply.Append(nil))
		}
		if record := new(Record); record.Parse(source) {
			require.Equal(t, append(slices.Clone(source), 0, 0)[:recordSize+homeSize], record.Encode())
		}
		if datagram := new(Datagram); datagram.Open(nil, source, testKeys.Channel, crypt.Uplink) {
			require.Equal(t, source, datagram.Seal(nil, testKeys.Channel, crypt.Uplink))
		}
	})
}
