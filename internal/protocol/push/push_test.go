package push

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

var (
	testKeys     = DeriveKeys(crypt.Key{1})
	testServices = []string{"https://push.example.org", "https://*.push.example.net"}
)

func newSubscription(endpoint string) Subscription {
	return Subscription{endpoint, [65]byte(testKeys.VAPID.PublicKey().Bytes()), [16]byte{7}}
}

func TestOnlyTheGatewayOpensAToken(t *testing.T) {
	subscription := newSubscription((testServices[0] + "/" + strings.Repeat("x", MaxEndpointSize))[:MaxEndpointSize])
	seal := func() (*SealedToken, error) {
		return SealToken(testKeys.GetDirectory(testServices), subscription, crypt.NewRandom())
	}
	token, err := seal()
	require.NoError(t, err)
	opened, ok := token.Open(testKeys.Token)
	require.True(t, ok)
	require.Equal(t, subscription, opened)
	_, ok = token.Open(DeriveKeys(crypt.Key{2}).Token)
	require.False(t, ok)
	second, err := seal()
	require.NoError(t, err)
	require.NotEqual(t, token[SealedTokenSize-16:], second[SealedTokenSize-16:])

	subscription.Endpoint += "x"
	_, err = seal()
	require.ErrorContains(t, err, "has 1001 bytes, the limit is 1000")
}

func TestEndpointMustBelongToAListedService(t *testing.T) {
	for endpoint, isListed := range map[string]bool{
		"https://push.example.org/a?b": true, "https://PUSH.example.org/a": true, "https://a.b.push.example.net/": true,
		"http://push.example.org/a": false, "https://push.example.org:8443/a": false, "https://push.example.org.example.com/": false,
		"https://push.example.org@example.com/": false, "https://user@push.example.org/": false, "https://push.example.net/": false,
		"https://apush.example.net/": false, "https://example.com/.push.example.net": false, "https://example.com#.push.example.net": false,
		"https://example.com／.push.example.net/": false, "push.example.org/a": false, "": false,
	} {
		subscription := newSubscription(endpoint)
		_, err := subscription.FindService(testServices)
		require.Equal(t, isListed, err == nil, endpoint)
	}
}

func TestValidateService(t *testing.T) {
	for service, isValid := range map[string]bool{
		"https://push.example.org": true, "https://*.example.org:8443": true, "http://127.0.0.1:8080": true, "http://[::1]:8080": true,
		"http://push.example.org": false, "https://push.example.org/": false, "https://*": false, "https://*.org": false,
		"https://*.2.1": false, "http://*.127.0.0.1": false, "https://a.*.example.org": false, "push.example.org": false,
	} {
		require.Equal(t, isValid, ValidateService(service) == nil, service)
	}
}

func TestParseSubscriptionAcceptsBothAlphabets(t *testing.T) {
	expected := newSubscription(testServices[0])
	expected.AuthSecret = [16]byte{0xfb, 0xff}
	for _, encoding := range []*base64.Encoding{base64.StdEncoding, base64.RawURLEncoding} {
		publicKey := encoding.EncodeToString(expected.PublicKey[:])
		parsed, err := ParseSubscription(expected.Endpoint, publicKey, encoding.EncodeToString(expected.AuthSecret[:]))
		require.NoError(t, err)
		require.Equal(t, expected, *parsed)
		_, err = ParseSubscription(expected.Endpoint, publicKey, publicKey)
		require.ErrorContains(t, err, "auth secret is not 16 bytes")
	}
}

func FuzzSubscription(f *testing.F) {
	encode := func(subscription Subscription) []byte {
		return codec.Append(nil, func(c *codec.Codec) { subscription.transcode(c, SealedTokenSize) })
	}
	f.Add(encode(newSubscription(testServices[0])))
	f.Add([]byte(strings.Repeat("-", 87) + "= " + strings.Repeat("/", 22)))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		var subscription Subscription
		if codec.Parse(plaintext, func(c *codec.Codec) { subscription.transcode(c, SealedTokenSize) }) {
			require.Equal(t, plaintext, encode(subscription))
		}
		key, secret, _ := strings.Cut(string(plaintext), " ")
		if parsed, err := ParseSubscription("", key, secret); err == nil {
			canonical, err := ParseSubscription("", base64.StdEncoding.EncodeToString(parsed.PublicKey[:]), base64.RawURLEncoding.EncodeToString(parsed.AuthSecret[:]))
			require.NoError(t, err)
			require.Equal(t, parsed, canonical)
		}
		if _, err := subscription.FindService(testServices[:1]); err == nil {
			require.Regexp(t, `(?i)^https://push\.example\.org($|[/?#])`, subscription.Endpoint)
		}
	})
}

func (r *Request) openPlaintext(plaintext []byte) bool {
	return r.Open(testKeys.Request.Seal([]byte{datagramVersion}, crypt.Uplink, plaintext), testKeys.Request)
}

func (r *Reply) openPlaintext(plaintext []byte) bool {
	return r.Open(testKeys.Request.Seal([]byte{datagramVersion}, crypt.Downlink, plaintext), testKeys.Request)
}

var (
	sampleRequest = Request{Time: 1, Attempt: AttemptID{2}, Token: SealedToken{3}}
	sampleReply   = Reply{Status: StatusGone, GatewayIndex: 1, Attempt: AttemptID{2}}
)

func TestOptionalFieldsSurviveTheEncoding(t *testing.T) {
	request, reply := sampleRequest, sampleReply
	request.Echo, request.MaxWaitMilliseconds, request.IsRetry, reply.Echo = 7, 8, true, 9
	var openedRequest Request
	var openedReply Reply
	sealedRequest, sealedReply := request.Seal(nil, testKeys.Request), reply.Seal(nil, testKeys.Request)
	require.Equal(t, []int{RequestSize, ReplySize}, []int{len(sealedRequest), len(sealedReply)})
	require.True(t, openedRequest.Open(sealedRequest, testKeys.Request) && openedReply.Open(sealedReply, testKeys.Request))
	require.Equal(t, request, openedRequest)
	require.Equal(t, reply, openedReply)
}

func TestUnknownOptionsAreSkipped(t *testing.T) {
	codectest.RequireSkipsOptions(t, sampleRequest, codec.Append(nil, sampleRequest.transcode), (*Request).openPlaintext)
	codectest.RequireSkipsOptions(t, sampleReply, codec.Append(nil, sampleReply.transcode), (*Reply).openPlaintext)
}

// FuzzDatagrams uses data both as a datagram and as its plaintext.
func FuzzDatagrams(f *testing.F) {
	authenticRequest, authenticReply := sampleRequest.Seal(nil, testKeys.Request), sampleReply.Seal(nil, testKeys.Request)
	for _, seed := range [][]byte{
		authenticRequest, sampleRequest.Seal(nil, crypt.LayerKey{}), codec.Append(nil, sampleRequest.transcode),
		authenticReply, sampleReply.Seal(nil, crypt.LayerKey{}), codec.Append(nil, sampleReply.transcode),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var request Request
		var reply Reply
		isRequest, isReply := request.Open(data, testKeys.Request), reply.Open(data, testKeys.Request)
		require.Equal(t, string(data) == string(authenticRequest), isRequest)
		require.Equal(t, isRequest, request == sampleRequest)
		require.Equal(t, string(data) == string(authenticReply), isReply)
		require.Equal(t, isReply, reply == sampleReply)
		if request.openPlaintext(data) {
			require.Equal(t, codec.SkipOptions(data), codec.Append(nil, request.transcode))
		}
		if reply.openPlaintext(data) {
			require.Equal(t, codec.SkipOptions(data), codec.Append(nil, reply.transcode))
		}
	})
}

func TestErasedTokenKeepsOnlyItsID(t *testing.T) {
	token, err := SealToken(testKeys.GetDirectory(testServices), newSubscription(testServices[0]), crypt.NewRandom())
	require.NoError(t, err)
	status := token.GetStatus()
	require.False(t, status.IsGone)
	token.Erase()
	require.Equal(t, TokenStatus{ID: status.ID, IsGone: true}, token.GetStatus())
	_, isOpened := token.Open(testKeys.Token)
	require.False(t, isOpened)
}
