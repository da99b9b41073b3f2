package pushgateway

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"errors"
	"hash/maphash"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/retryafter"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxRequestsPerService bounds the HTTP requests in flight, so that a slow service delays no other. It admits
	// the whole design load of 12,000 pushes a second to a service that responds within 0.6 s.
	maxRequestsPerService = 8192
	// maxConnectionsPerHost connections carry maxRequestsPerService, with the 100 streams that an HTTP/2 server should allow.
	maxConnectionsPerHost = 128
	maxResponseSize       = 4096
	// minRetryRate is the retries a second that a service gets without any other request.
	minRetryRate = 20
	// maxBackoffCount bounds sender.backoffEnds.
	maxBackoffCount = 1 << 16
)

// sender sends the Web Push messages of one entry in the list of services. It is safe for concurrent use.
type sender struct {
	// service is the entry, which unlike an endpoint may be logged.
	service   string
	transport *http.Transport
	dialer    *pacedDialer
	signer    *vapidSigner
	logger    *slog.Logger
	// retryBudget gains a token for each first try and each accepted message, so a service that fails gets at most twice its load.
	// It holds a retry for every request that a dropped connection can fail at once.
	retryBudget *rate.Limiter
	failures    failureRun

	mutex sync.Mutex
	seed  maphash.Seed
	// backoffEnds holds, by keyed hash of the endpoint, until when the service has asked for no request.
	backoffEnds map[uint64]time.Time
	sweepTime   time.Time
}

func newSender(service string, vapidKey *ecdh.PrivateKey, contact string, logger *slog.Logger) *sender {
	dialer := newPacedDialer()
	return &sender{
		service: service, dialer: dialer, signer: newVAPIDSigner(vapidKey, contact), logger: logger, seed: maphash.MakeSeed(), backoffEnds: map[uint64]time.Time{},
		retryBudget: rate.NewLimiter(minRetryRate, maxRequestsPerService),
		// A Transport follows no redirect, and Proxy is nil, so nothing adds a host to those that the operator lists.
		transport: &http.Transport{
			ForceAttemptHTTP2: true, DisableCompression: true, MaxResponseHeaderBytes: 4 * maxResponseSize,
			MaxConnsPerHost: maxConnectionsPerHost, MaxIdleConnsPerHost: maxConnectionsPerHost, MaxIdleConns: 4 * maxConnectionsPerHost,
			DialContext:     dialer.dialContext,
			IdleConnTimeout: timing.PushIdleTimeout, TLSHandshakeTimeout: timing.PushServiceTimeout,
			HTTP2: &http.HTTP2Config{SendPingTimeout: timing.PushPingInterval, PingTimeout: timing.PushPingTimeout, WriteByteTimeout: timing.PushServiceTimeout},
		},
	}
}

// sendMessage returns resultAccepted, resultGone, resultRejected, resultThrottled or resultFailed. Only after
// the last two can a later request succeed.
func (s *sender) sendMessage(ctx context.Context, endpoint string, secret *messageSecret) result {
	if s.isBackingOff(time.Now(), endpoint) {
		return resultThrottled
	}
	ctx, cancel := context.WithTimeout(ctx, timing.PushServiceTimeout)
	defer cancel()
	request, err := s.buildRequest(withDialCancellation(ctx), endpoint, secret)
	if err != nil {
		s.logger.Warn("cannot build a push message", logging.KeyCause, s.service, "error", err) // The logger reduces err to a code.
		return resultRejected
	}
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		if errors.Is(err, context.DeadlineExceeded) {
			s.transport.CloseIdleConnections() // HTTP/1.1 has no ping, and what dropped this connection may have dropped all.
		}
		s.logger.Warn("a push service is unreachable", logging.KeyCause, s.service, "error", err)
		return resultFailed
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // A drained connection can be reused.
	outcome := classifyStatus(response.StatusCode)
	if outcome == resultThrottled || outcome == resultFailed {
		now := time.Now()
		s.startBackoff(now, endpoint, getBackoff(now, response))
	}
	if outcome != resultAccepted && outcome != resultGone {
		s.logger.Warn("a push service refused a message", logging.KeyCause, s.service, "status", response.StatusCode)
	}
	return outcome
}

func (s *sender) buildRequest(ctx context.Context, endpoint string, secret *messageSecret) (*http.Request, error) {
	body, err := secret.encryptMessage([]byte(Payload))
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	authorization, err := s.signer.getAuthorization(time.Now(), request.URL)
	request.Header = http.Header{
		"Authorization": {authorization}, "Content-Encoding": {"aes128gcm"}, "Content-Type": {"application/octet-stream"},
		// A later push could only announce a missed call, and an iOS application must present every VoIP push as a ring.
		"Ttl": {strconv.Itoa(int(timing.MaxAttempt.Seconds()))}, "Urgency": {"high"},
		// A message replaces an undelivered one with the same topic, so a phone that returns wakes once.
		"Topic": {"wake"},
		// ntfy ignores TTL. Without this header it shows the times of 12 hours of calls to anyone who has the endpoint.
		"Cache": {"no"},
	}
	return request, err
}

// classifyStatus follows RFC 8030, sections 5, 6.2, 7.2, 7.3 and 8.4, and RFC 8292, section 4.2.
func classifyStatus(status int) result {
	switch {
	case status < http.StatusMultipleChoices:
		return resultAccepted
	case status == http.StatusNotFound || status == http.StatusGone:
		return resultGone
	case status == http.StatusTooManyRequests || status == http.StatusNotAcceptable: // Windows throttles with the latter.
		return resultThrottled
	case status == http.StatusRequestTimeout || status >= http.StatusInternalServerError:
		return resultFailed
	default:
		// That includes 401 and 403. They do not prove that the subscription is gone: this host's clock may be wrong.
		return resultRejected
	}
}

// getBackoff returns how long the endpoint of response gets no further request. Only a refusal for rate is about that endpoint.
// Services attach minutes of Retry-After to any failure of one of their servers, which would outlast the call and its redial.
func getBackoff(now time.Time, response *http.Response) time.Duration {
	backoff, limit := time.Duration(0), timing.DefaultPushBackoff
	if classifyStatus(response.StatusCode) == resultThrottled {
		backoff, limit = timing.DefaultPushBackoff, timing.MaxPushBackoff
	}
	if delay, found := retryafter.ParseDelay(now, response.Header); found {
		backoff = delay
	}
	return min(backoff, limit)
}

// admitRequest charges a retry to retryBudget, or returns false. It never refuses a first try, because the endpoints that fail may be
// those of one member.
func (s *sender) admitRequest(now time.Time, isRetry bool) bool {
	if isRetry {
		return s.retryBudget.AllowN(now, 1)
	}
	s.grantRetry(now)
	return true
}

func (s *sender) grantRetry(now time.Time) { s.retryBudget.AllowN(now, -1) }

func (s *sender) isBackingOff(now time.Time, endpoint string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.After(s.sweepTime) {
		s.sweepTime = now.Add(timing.DefaultPushBackoff)
		maps.DeleteFunc(s.backoffEnds, func(_ uint64, end time.Time) bool { return now.After(end) })
	}
	return now.Before(s.backoffEnds[maphash.String(s.seed, endpoint)])
}

// startBackoff applies to one endpoint, as Retry-After does. Otherwise one flooded subscription would stop all others.
func (s *sender) startBackoff(now time.Time, endpoint string, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if duration > 0 && len(s.backoffEnds) < maxBackoffCount {
		s.backoffEnds[maphash.String(s.seed, endpoint)] = now.Add(duration)
	}
}
