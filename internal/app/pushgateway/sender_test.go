package pushgateway

import (
	"context"
	"crypto/ecdh"
	"encoding/base64"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/pushservice"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

var vapidKey = push.DeriveKeys(crypt.Key{}).VAPID

func newTestSender() *sender {
	return newSender("https://push.example.org", vapidKey, "mailto:operator@example.org", slog.New(slog.DiscardHandler))
}

func newSubscription(endpoint string) *push.Subscription {
	return &push.Subscription{Endpoint: endpoint, PublicKey: [65]byte(vapidKey.PublicKey().Bytes())}
}

// pipeNetwork connects a sender to a server in memory, so that a test runs in virtual time.
type pipeNetwork struct {
	connections chan net.Conn
	// generation is raised to drop all existing connections silently.
	generation atomic.Int32
	close      func()
}

func (n *pipeNetwork) Addr() net.Addr { return &net.TCPAddr{} }
func (n *pipeNetwork) Close() error   { n.close(); return nil }

func (n *pipeNetwork) Accept() (net.Conn, error) {
	if connection, isOpen := <-n.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

type droppableConnection struct {
	net.Conn
	isDropped func() bool
}

func (c droppableConnection) Write(data []byte) (int, error) {
	if c.isDropped() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (n *pipeNetwork) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	n.connections <- server
	generation := n.generation.Load()
	return droppableConnection{client, func() bool { return n.generation.Load() != generation }}, nil
}

// startPipeService returns a sender whose every connection leads to handler. It must run in a synctest bubble.
func startPipeService(t *testing.T, isHTTP2 bool, handler http.HandlerFunc) (*sender, *pipeNetwork) {
	network, protocols, s := &pipeNetwork{connections: make(chan net.Conn)}, new(http.Protocols), newTestSender()
	network.close = sync.OnceFunc(func() { close(network.connections) })
	protocols.SetHTTP1(!isHTTP2)
	protocols.SetUnencryptedHTTP2(isHTTP2)
	s.dialer.dial, s.transport.Protocols = network.dial, protocols
	server := &http.Server{Handler: handler, Protocols: protocols, ReadHeaderTimeout: time.Hour}
	go func() { _ = server.Serve(network) }()
	t.Cleanup(func() { s.transport.CloseIdleConnections(); _ = server.Close() })
	return s, network
}

func TestEncryptionMatchesTheExampleOfRFC8291(t *testing.T) {
	decode := func(text string) []byte {
		decoded, err := base64.RawURLEncoding.DecodeString(text)
		require.NoError(t, err)
		return decoded
	}
	subscription, err := push.ParseSubscription("", "BCVxsr7N_eNgVRqvHtD0zTZsEc6-VV-JvLexhqUzORcxaOzi6-AYWXvTBHm4bjyPjs7Vd8pZGH6SRpkNtoIAiw4", "BTBZMqHH6r4Tts7J_aSIgg")
	require.NoError(t, err)
	senderKey, err := ecdh.P256().NewPrivateKey(decode("yfWPiYE-n46HLnH0KqZOF1fJJU3MYrct3AELtAQ-oRw"))
	require.NoError(t, err)
	secret, err := deriveMessageSecret(subscription, senderKey)
	require.NoError(t, err)
	body, err := secret.sealRecord(decode("DGv6ra1nlYgDCS1FRnbzlw"), []byte("When I grow up, I want to be a watermelon"))
	require.NoError(t, err)
	require.Equal(t, decode("DGv6ra1nlYgDCS1FRnbzlwAAEABBBP4z9KsN6nGRTbVYI_c7VJSPQTBtkgcy27mlmlMoZIIgDll6e3vCYLocInmYWAmS6TlzAC8wEqKK6PBru3jl7A_"+
		"yl95bQpu6cVPTpK4Mqgkf1CXztLVBSt2Ks3oZwbuwXPXLWyouBWLVWGNWQexSgSxsj_Qulcy4a-fN"), body)
}

func TestEachStatusHasItsResultAndBackoff(t *testing.T) {
	for _, test := range []struct {
		status     int
		retryAfter string
		expected   result
		backoff    time.Duration
	}{
		{201, "", resultAccepted, 0}, {200, "", resultAccepted, 0}, {202, "", resultAccepted, 0},
		{404, "", resultGone, 0}, {410, "", resultGone, 0},
		{307, "", resultRejected, 0}, {400, "", resultRejected, 0}, {401, "", resultRejected, 0}, {403, "", resultRejected, 0}, {413, "", resultRejected, 0},
		{408, "", resultFailed, 0}, {500, "", resultFailed, 0}, {507, "", resultFailed, 0}, {503, "2", resultFailed, 2 * time.Second},
		{503, "120", resultFailed, timing.DefaultPushBackoff},
		{429, "30", resultThrottled, 30 * time.Second}, {429, "Sat, 01 Jan 2000 00:02:00 GMT", resultThrottled, 2 * time.Minute},
		{429, "", resultThrottled, timing.DefaultPushBackoff}, {429, "soon", resultThrottled, timing.DefaultPushBackoff},
		{429, "99999999999999999999", resultThrottled, timing.MaxPushBackoff}, {406, "", resultThrottled, timing.DefaultPushBackoff},
	} {
		t.Run(strconv.Itoa(test.status)+test.retryAfter, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var requestCount atomic.Int32
				s, _ := startPipeService(t, true, func(writer http.ResponseWriter, _ *http.Request) {
					if requestCount.Add(1) == 1 {
						writer.Header().Set("Retry-After", test.retryAfter)
						writer.WriteHeader(test.status)
					}
				})
				subscription := newSubscription("http://push.example.org/1")
				require.Equal(t, test.expected, s.sendMessage(t.Context(), subscription.Endpoint, new(messageSecret)))
				require.Equal(t, resultAccepted, s.sendMessage(t.Context(), "http://push.example.org/2", new(messageSecret)))
				if test.backoff > 0 {
					time.Sleep(test.backoff - time.Millisecond)
					require.Equal(t, resultThrottled, s.sendMessage(t.Context(), subscription.Endpoint, new(messageSecret)))
					time.Sleep(time.Millisecond)
				}
				require.Equal(t, resultAccepted, s.sendMessage(t.Context(), subscription.Endpoint, new(messageSecret)))
				require.EqualValues(t, 3, requestCount.Load())
			})
		})
	}
}

func TestSilentlyDroppedConnectionsCostOneRequest(t *testing.T) {
	for name, isHTTP2 := range map[string]bool{"HTTP2": true, "HTTP1": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, network := startPipeService(t, isHTTP2, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
				subscription := newSubscription("http://push.example.org/1")
				var requests sync.WaitGroup
				for range 4 { // HTTP/1.1 opens a connection for each.
					requests.Go(func() { s.sendMessage(t.Context(), subscription.Endpoint, new(messageSecret)) })
				}
				requests.Wait()
				network.generation.Add(1)
				require.Equal(t, resultFailed, s.sendMessage(t.Context(), subscription.Endpoint, new(messageSecret)))
				synctest.Wait()
				require.Equal(t, resultAccepted, s.sendMessage(t.Context(), subscription.Endpoint, new(messageSecret)))
			})
		})
	}
}

func TestIdleConnectionIsReplacedBeforeTheNextPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, network := startPipeService(t, true, func(http.ResponseWriter, *http.Request) {})
		subscription := newSubscription("http://push.example.org/1")
		require.Equal(t, resultAccepted, s.sendMessage(t.Context(), subscription.Endpoint, new(messageSecret)))
		network.generation.Add(1)
		time.Sleep(timing.PushServiceTimeout + time.Millisecond)
		require.Equal(t, resultAccepted, s.sendMessage(t.Context(), subscription.Endpoint, new(messageSecret)))
	})
}

func TestTokenIsValidAndReusedAndNothingIsCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := pushservice.Validator{Origin: "http://push.example.org", VAPIDKey: base64.RawURLEncoding.EncodeToString(vapidKey.PublicKey().Bytes())}
		headers := make(chan http.Header, 1)
		s, _ := startPipeService(t, true, func(writer http.ResponseWriter, request *http.Request) {
			_, status := validator.ReadMessage(request)
			headers <- request.Header
			writer.WriteHeader(status)
		})
		tokens := map[string]bool{}
		for hour := range 48 {
			require.Equal(t, resultAccepted, s.sendMessage(t.Context(), "http://Push.Example.org/"+strconv.Itoa(hour), new(messageSecret)))
			header := <-headers
			require.Equal(t, "no", header.Get("Cache"))
			tokens[header.Get("Authorization")] = true
			time.Sleep(time.Hour)
		}
		require.Len(t, tokens, 8)
	})
}

func TestTokenBelongsToOneOriginAndFollowsTheWallClock(t *testing.T) {
	signer, now := newTestSender().signer, time.Now()
	getToken := func(now time.Time, host string) string {
		token, err := signer.getAuthorization(now, &url.URL{Scheme: "https", Host: host})
		require.NoError(t, err)
		return token
	}
	first := getToken(now, "a.example.org")
	require.Equal(t, first, getToken(now, "a.example.org:443"))
	require.NotEqual(t, first, getToken(now, "b.example.org"))
	require.NotEqual(t, first, getToken(now.Add(-24*time.Hour), "a.example.org"))
}

func TestRetryDateIsRelativeToTheClockOfTheService(t *testing.T) {
	response := &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{
		"Date": {"Sat, 01 Jan 2000 00:04:00 GMT"}, "Retry-After": {"Sat, 01 Jan 2000 00:04:10 GMT"},
	}}
	require.Equal(t, 10*time.Second, getBackoff(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC), response))
}

func FuzzGetBackoff(f *testing.F) {
	f.Add("120")
	f.Add("Sat, 01 Jan 2000 00:02:00 GMT")
	f.Fuzz(func(t *testing.T, value string) {
		require.LessOrEqual(t, getBackoff(time.Now(), &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {value}}}), timing.MaxPushBackoff)
	})
}

func TestBurstOfPushesStartsFewHandshakes(t *testing.T) {
	const handshakeTime, pushCount = 200 * time.Millisecond, 100
	for name, isHTTP2 := range map[string]bool{"HTTP2": true, "HTTP1": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, network := startPipeService(t, isHTTP2, func(http.ResponseWriter, *http.Request) {})
				var dialCount atomic.Int32
				s.dialer.dial = func(ctx context.Context, protocol, address string) (net.Conn, error) {
					dialCount.Add(1)
					time.Sleep(handshakeTime)
					return network.dial(ctx, protocol, address)
				}
				var requests sync.WaitGroup
				startTime := time.Now()
				for range pushCount {
					requests.Go(func() {
						assert.Equal(t, resultAccepted, s.sendMessage(t.Context(), "http://push.example.org/1", new(messageSecret)))
					})
				}
				requests.Wait()
				require.Equal(t, handshakeTime, time.Since(startTime), "every push uses the first connections")
				time.Sleep(timing.PushServiceTimeout)
				require.LessOrEqual(t, dialCount.Load(), int32(16))
			})
		})
	}
}
