package pushgateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/erasure"
)

// senderFrame grows a sender's stack in one step, while that has no frames to copy.
type senderFrame [8 << 10]byte

// replySender sends a reply to the lighthouse of a request.
type replySender func(datagram []byte)

// Serve handles the lighthouses' requests on socket until ctx ends, and closes it. It replies only to authentic ones.
// socket must pass on the source addresses of NewSocket.
func (g *Gateway) Serve(ctx context.Context, socket net.PacketConn) error {
	for _, sender := range g.serviceSenders {
		defer sender.transport.CloseIdleConnections()
	}
	defer g.senders.Wait()
	readers, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	g.logger.Info("push gateway started")
	// A push takes public-key operations, so each CPU reads requests.
	for range runtime.NumCPU() {
		readers.Go(func() error { return g.readRequests(ctx, socket) })
	}
	return readers.Wait()
}

func (g *Gateway) readRequests(ctx context.Context, socket net.PacketConn) error {
	for buffer := make([]byte, 2*push.RequestSize); ; {
		size, source, err := socket.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		var wait time.Duration
		if timed, isTimed := source.(timedAddress); isTimed {
			wait = timed.wait
		}
		sendReply := func(datagram []byte) { _, _ = socket.WriteTo(datagram, source) } // The lighthouse repeats its request.
		if refusal := g.handleRequest(ctx, time.Now(), wait, buffer[:size], sendReply); refusal != "" {
			g.countResult(refusal)
		}
	}
}

// handleRequest returns the reason for which it starts no push, or "". The cheap checks come first. wait is the time that
// datagram has spent in the socket.
func (g *Gateway) handleRequest(ctx context.Context, now time.Time, wait time.Duration, datagram []byte, sendReply replySender) result {
	queueDelay := g.limits.recordRead(now, wait)
	var request push.Request
	if !request.Open(datagram, g.keys.Request) {
		return resultInvalidRequest
	}
	if now.Sub(time.Unix(request.Time, 0)).Abs() > timing.PushRequestLifetime {
		return resultExpiredRequest
	}
	attempt, gatewayIndex := request.Attempt, request.GatewayIndex
	reportStatus := func(reply push.Reply) {
		reply.GatewayIndex = gatewayIndex
		sendReply(reply.Seal(nil, g.keys.Request))
	}
	probeReply := push.Reply{Status: push.StatusRefused, Echo: request.Echo}
	if attempt == (push.AttemptID{}) {
		reportStatus(probeReply)
		return resultProbe
	}
	isLate := request.IsLate(wait)
	if status := g.limits.claimAttempt(now, attempt, isLate); status != 0 {
		reportStatus(push.Reply{Status: status, Attempt: attempt, Echo: request.Echo})
		return resultMerged
	}
	if isLate {
		reportStatus(probeReply)
		return resultLate
	}
	if request.IsDeferred(queueDelay) {
		g.limits.completeAttempt(now, attempt, push.StatusFailed)
		reportStatus(push.Reply{Status: push.StatusFailed, Attempt: attempt, Echo: request.Echo})
		return resultDeferred
	}
	reportStatus(push.Reply{Status: push.StatusPending, Attempt: attempt, Echo: request.Echo})
	completeAttempt := func(endTime time.Time, outcome result) {
		g.limits.completeAttempt(endTime, attempt, getStatus(outcome))
		reportStatus(push.Reply{Status: getStatus(outcome), Attempt: attempt})
	}
	refusal := g.startPush(ctx, now, &request, completeAttempt)
	if refusal != "" {
		completeAttempt(now, refusal)
	}
	return refusal
}

// startPush returns the reason for which it starts no push, or "" if it will call completeAttempt.
func (g *Gateway) startPush(ctx context.Context, now time.Time, request *push.Request, completeAttempt func(time.Time, result)) result {
	token := &request.Token
	digest := tokenDigest(sha256.Sum256(token[:]))
	secrets, isCached := g.secrets.getSecrets(now, digest)
	hasKey := isCached
	if !isCached {
		secrets.tokenKey, hasKey = token.DeriveKey(g.keys.Token)
	}
	subscription, isOpened := token.OpenWithKey(secrets.tokenKey)
	if !hasKey || !isOpened {
		return resultInvalidToken
	}
	serviceIndex, err := subscription.FindService(g.services)
	if err != nil {
		return resultUnlistedService
	}
	// A request that is not sent must not be charged to the endpoint's rate limit.
	if g.serviceSenders[serviceIndex].isBackingOff(now, subscription.Endpoint) {
		return resultThrottled
	}
	if !g.serviceSenders[serviceIndex].admitRequest(now, request.IsRetry) {
		return resultDeferred
	}
	// The reader does this work, so that a lack of CPU time shows as a wait in the socket.
	if !isCached {
		if secrets.message, err = newMessageSecret(&subscription); err != nil {
			return resultInvalidToken
		}
		g.secrets.addSecrets(digest, secrets)
	}
	if !g.inFlight[serviceIndex].TryAcquire(1) {
		return resultOverload
	}
	if !g.limits.admitPush(now, subscription.Endpoint) {
		g.inFlight[serviceIndex].Release(1)
		return resultRateLimited
	}
	startTime := time.Now()
	g.senders.Go(func() {
		defer g.inFlight[serviceIndex].Release(1)
		erasure.ClearStack[senderFrame]()
		outcome := g.serviceSenders[serviceIndex].sendMessage(ctx, subscription.Endpoint, &secrets.message)
		g.countResult(outcome)
		endTime := now.Add(time.Since(startTime))
		g.serviceSenders[serviceIndex].failures.recordResult(endTime, subscription.Endpoint, outcome)
		switch outcome {
		case resultAccepted:
			g.serviceSenders[serviceIndex].grantRetry(endTime)
		case resultFailed, resultThrottled:
			g.limits.refundPush(endTime, subscription.Endpoint)
		}
		completeAttempt(endTime, outcome)
	})
	return ""
}

// getStatus returns what a lighthouse is told about outcome.
func getStatus(outcome result) push.Status {
	switch outcome {
	case resultAccepted:
		return push.StatusAccepted
	case resultGone:
		return push.StatusGone
	case resultRejected, resultInvalidToken, resultUnlistedService:
		return push.StatusRefused
	default:
		return push.StatusFailed
	}
}
