package pushgateway

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

type fixture struct {
	*Gateway
	t       *testing.T
	now     time.Time
	attempt push.AttemptID
	// reply is the latest that the gateway has sent.
	reply        push.Reply
	log          strings.Builder
	service      *pushtest.Service
	subscription *pushtest.Subscription
}

// newFixture lists its own service and otherServices.
func newFixture(t *testing.T, otherServices ...string) *fixture {
	f := &fixture{t: t, now: time.Now(), service: pushtest.Start(t)}
	f.Gateway = New(&servicefile.PushGateway{Seed: make([]byte, crypt.KeySize), Services: append(otherServices, f.service.URL), Contact: "mailto:operator@example.org"}, &f.log)
	f.subscription = f.service.Subscribe(base64.RawURLEncoding.EncodeToString(f.keys.VAPID.PublicKey().Bytes()))
	return f
}

// sealToken seals the subscription as if origin had issued it and were listed.
func (f *fixture) sealToken(origin string) *push.SealedToken {
	parsed, err := push.ParseSubscription(origin+"/"+path.Base(f.subscription.Endpoint), f.subscription.PublicKey, f.subscription.AuthSecret)
	require.NoError(f.t, err)
	token, err := push.SealToken(f.keys.GetDirectory([]string{origin}), *parsed, crypt.NewRandom())
	require.NoError(f.t, err)
	return token
}

// sendRequest requests the push of a new attempt.
func (f *fixture) sendRequest(token *push.SealedToken) result {
	f.attempt[0]++
	return f.repeatRequest(token)
}

// repeatRequest repeats the latest attempt, and waits for any push that this starts.
func (f *fixture) repeatRequest(token *push.SealedToken) result {
	defer f.senders.Wait()
	request := push.Request{Attempt: f.attempt, Time: f.now.Unix(), Token: *token}
	return f.handleRequest(f.t.Context(), f.now, 0, request.Seal(nil, f.keys.Request), f.receiveReply)
}

func (f *fixture) receiveReply(datagram []byte) {
	if !f.reply.Open(datagram, f.keys.Request) || f.reply.Attempt != f.attempt {
		f.t.Errorf("the reply %+v is not authentic, or not for attempt %x", f.reply, f.attempt)
	}
}

func startServer(t *testing.T, status int, location string) (origin string, requestCount *atomic.Int32) {
	requestCount = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.Header().Set("Location", location)
		writer.WriteHeader(status)
	}))
	t.Cleanup(server.Close)
	return server.URL, requestCount
}

func TestRequestsForOneAttemptAreMerged(t *testing.T) {
	f := newFixture(t)
	token := f.sealToken(f.service.URL)
	require.Equal(t, resultProbe, f.repeatRequest(&push.SealedToken{}))
	require.NotZero(t, f.reply)
	require.Empty(t, f.sendRequest(token))
	f.now, f.reply = f.now.Add(timing.MaxAttempt), push.Reply{}
	require.Equal(t, resultMerged, f.repeatRequest(token))
	require.Equal(t, push.StatusAccepted, f.reply.Status)
	require.Empty(t, f.sendRequest(token))
	require.Len(t, f.subscription.Messages, 2)
	require.Equal(t, Payload, <-f.subscription.Messages)
}

func TestRateLimitCoversEverySealOfASubscription(t *testing.T) {
	otherOrigin, _ := startServer(t, http.StatusCreated, "")
	f := newFixture(t, otherOrigin)
	for range burstSize {
		require.Empty(t, f.sendRequest(f.sealToken(f.service.URL)))
	}
	require.Equal(t, resultRateLimited, f.sendRequest(f.sealToken(f.service.URL)))
	require.Empty(t, f.sendRequest(f.sealToken(otherOrigin)))
	f.now = f.now.Add(timing.PushRefillInterval + time.Second)
	for range push.BudgetCount {
		require.Empty(t, f.sendRequest(f.sealToken(f.service.URL)))
	}
	require.Equal(t, resultRateLimited, f.sendRequest(f.sealToken(f.service.URL)))
	require.Len(t, f.subscription.Messages, burstSize+push.BudgetCount)
	require.Len(t, f.limits.buckets, 1, "a full bucket is removed")
}

func TestUnlistedServerIsNeverContacted(t *testing.T) {
	unlistedOrigin, unlistedCount := startServer(t, http.StatusCreated, "")
	redirectingOrigin, redirectCount := startServer(t, http.StatusTemporaryRedirect, unlistedOrigin)
	f := newFixture(t, redirectingOrigin)
	require.Equal(t, resultUnlistedService, f.sendRequest(f.sealToken(unlistedOrigin)))
	require.Empty(t, f.sendRequest(f.sealToken(redirectingOrigin)))
	require.EqualValues(t, 1, redirectCount.Load())
	require.Zero(t, unlistedCount.Load())
}

func TestOnlyAFailureIsRetriedEarlyAndNoneLogsTheToken(t *testing.T) {
	failingOrigin, _ := startServer(t, http.StatusServiceUnavailable, "")
	rejectingOrigin, _ := startServer(t, http.StatusBadRequest, "")
	goneOrigin, _ := startServer(t, http.StatusGone, "")
	f := newFixture(t, failingOrigin, rejectingOrigin, goneOrigin)
	f.service.Close()
	for origin, expected := range map[string]push.Status{failingOrigin: push.StatusFailed, f.service.URL: push.StatusFailed, rejectingOrigin: push.StatusRefused, goneOrigin: push.StatusGone} {
		token := f.sealToken(origin)
		require.Empty(t, f.sendRequest(token))
		require.Equal(t, resultMerged, f.repeatRequest(token))
		require.Equal(t, expected, f.reply.Status)
		f.now = f.now.Add(2 * timing.PushServiceTimeout)
		require.Equal(t, expected == push.StatusFailed, f.repeatRequest(token) == "")
		require.Equal(t, expected != push.StatusGone, strings.Contains(f.log.String(), origin))
	}
	require.NotContains(t, f.log.String(), path.Base(f.subscription.Endpoint))
}

func TestInvalidRequestsCauseNoPush(t *testing.T) {
	f := newFixture(t)
	request := push.Request{Time: f.now.Unix(), Token: *f.sealToken(f.service.URL)}
	require.Equal(t, resultInvalidRequest, f.handleRequest(t.Context(), f.now, 0, request.Seal(nil, crypt.LayerKey{}), f.receiveReply))
	require.Equal(t, resultExpiredRequest, f.handleRequest(t.Context(), f.now.Add(2*timing.PushRequestLifetime), 0, request.Seal(nil, f.keys.Request), f.receiveReply))
	require.Zero(t, f.reply)
	require.Equal(t, resultInvalidToken, f.sendRequest(&push.SealedToken{9}))
	require.Empty(t, f.subscription.Messages)
}
