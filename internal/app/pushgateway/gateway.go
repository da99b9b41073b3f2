// Package pushgateway opens the push tokens that lighthouses pass to it, and sends Web Push messages. It
// knows subscriptions and lighthouses, and never a phone address, a region, an identity or a caller.
package pushgateway

import (
	"io"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/push"
)

// Payload is the plaintext of every push.
const Payload = "mist wake"

// result is what became of one request, and the label of its counter.
type result string

const (
	resultAccepted        result = "accepted"
	resultRejected        result = "rejected"
	resultGone            result = "gone"
	resultThrottled       result = "throttled"
	resultProbe           result = "probe"
	resultFailed          result = "failed"
	resultMerged          result = "merged"
	resultLate            result = "late"
	resultDeferred        result = "deferred"
	resultRateLimited     result = "rate_limited"
	resultOverload        result = "overload"
	resultUnlistedService result = "unlisted_service"
	resultInvalidToken    result = "invalid_token"
	resultInvalidRequest  result = "invalid_request"
	resultExpiredRequest  result = "expired_request"
)

// Gateway is one push gateway. It has no durable state.
type Gateway struct {
	// Requests counts the lighthouses' requests by result.
	Requests *prometheus.CounterVec

	keys     *push.Keys
	services []string
	// inFlight has a semaphore for each of services.
	inFlight []*semaphore.Weighted
	// serviceSenders has a sender for each of services.
	serviceSenders []*sender
	limits         *limits
	secrets        secretCache
	logger         *slog.Logger
	senders        sync.WaitGroup
}

// New returns the gateway of file. Its log never holds a subscription.
func New(file *servicefile.PushGateway, logOutput io.Writer) *Gateway {
	g := &Gateway{
		Requests: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "mist_push_requests_total", Help: "Requests from lighthouses."}, []string{"result"}),
		keys:     file.GetKeys(), services: file.Services, limits: newLimits(), logger: logging.New(logOutput, slog.LevelInfo),
	}
	for _, service := range file.Services {
		g.inFlight = append(g.inFlight, semaphore.NewWeighted(maxRequestsPerService))
		g.serviceSenders = append(g.serviceSenders, newSender(service, g.keys.VAPID, file.Contact, g.logger))
	}
	return g
}

func (g *Gateway) countResult(outcome result) {
	g.Requests.WithLabelValues(string(outcome)).Inc()
	if outcome == resultExpiredRequest {
		g.logger.Warn("a request is a replay, or the clock of this host or of a lighthouse is wrong")
	}
}
