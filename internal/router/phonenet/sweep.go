package phonenet

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// trailingCollections follow the last connection, since a sync.Pool survives the first.
	trailingCollections = 2
	// sweepsPerRenewal is the number of sweeps in which each socket is renewed once.
	sweepsPerRenewal = uint32(timing.CollectionInterval / timing.ErasureInterval)
	// maxSweepBatchSize bounds the delay of the event loop at about 10 ms when a sweep has fallen behind.
	maxSweepBatchSize = 1024
)

// sweepState is the progress of one sweep, which serves each connection once. It spreads them over
// timing.ErasureInterval by their nonces, since 16,000 renewals at once would hold up all frames for 0.6 s.
type sweepState struct {
	// pending holds the nonce and the descriptor of each connection to be served, in one sorted word. It is a suffix
	// of buffer, whose rest is zero.
	pending, buffer []uint64
	// number selects the sockets to renew.
	number uint32
	// byteBudget is what the unregistered connections so far have left of maxUnregisteredBytes.
	byteBudget int
}

// getSweepOffset returns the time from the start of a sweep to the service of an element of sweepState.pending.
func getSweepOffset(key uint64) time.Duration {
	return (timing.ErasureInterval * time.Duration(key>>48) >> 16).Truncate(timing.SweepBatchInterval)
}

// runSweeps erases and times out connections for as long as there are any. Its schedule does not depend
// on their traffic, because the runtime records the time of each collection.
func (w *webSockets) runSweeps(ctx context.Context) {
	for emptyCount := trailingCollections; ctx.Err() == nil; {
		if emptyCount >= trailingCollections {
			select {
			case <-w.opened:
			case <-ctx.Done():
			}
			emptyCount = 0
		}
		for range sweepsPerRenewal {
			w.runSweep(ctx)
		}
		isEmpty := false
		if !w.loop.Call(ctx, func() { isEmpty = w.connectionCount == 0 }) {
			return
		}
		emptyCount++
		if !isEmpty {
			emptyCount = 0
		}
		runtime.GC()
	}
}

func (w *webSockets) runSweep(ctx context.Context) {
	start, nextOffset := time.Now(), time.Duration(0)
	serveBatch := func() { nextOffset = w.continueSweep(time.Since(start)) }
	isRunning := w.loop.Call(ctx, func() { w.markAttachedConnections(); w.startSweep(); serveBatch() })
	for isRunning {
		select {
		case <-time.After(time.Until(start.Add(nextOffset))):
		case <-ctx.Done():
		}
		isRunning = nextOffset < timing.ErasureInterval && w.loop.Call(ctx, serveBatch)
	}
}

func (w *webSockets) startSweep() {
	s := &w.sweep
	s.buffer = s.buffer[:0]
	for c := range w.visitConnections {
		s.buffer = append(s.buffer, uint64(c.nonce)<<32|uint64(c.descriptor))
	}
	slices.Sort(s.buffer)
	s.pending, s.number, s.byteBudget = s.buffer, (s.number+1)%sweepsPerRenewal, maxUnregisteredBytes
	// Otherwise the core's repetitions would start another key update after invalidateConnection.
	w.core.DiscardFrames(func(endpoint *access.Endpoint) bool {
		c := w.findConnection(endpoint)
		return c != nil && w.isKeyUpdateOverdue(c)
	})
}

// isRenewalTurn reports whether the present sweep is the one in sweepsPerRenewal that renews the socket of c.
func (w *webSockets) isRenewalTurn(c *connection) bool {
	return w.canRenewSockets && c.nonce%sweepsPerRenewal == w.sweep.number
}

// isKeyUpdateOverdue reports whether the present sweep must erase the socket of c, or the session whose output it has suspended. The
// first is due at the last renewal within timing.KeyUpdateTimeout, because the age of a socket from any other sweep would stand out.
func (w *webSockets) isKeyUpdateOverdue(c *connection) bool {
	if c.isOutputSuspended {
		return c.unerasedSilence >= timing.KeyUpdateTimeout
	}
	return w.isRenewalTurn(c) && c.unerasedSilence > timing.KeyUpdateTimeout-timing.CollectionInterval && c.session.IsUpgraded()
}

// handleOverdueKeyUpdate leaves a session the rest of timing.KeyUpdateTimeout if an ordinary renewal can erase its socket. The phone or
// its proxy has then acknowledged the request. A packet sent meanwhile could stay in the new socket, so the output is suspended.
func (w *webSockets) handleOverdueKeyUpdate(c *connection) {
	w.FlushOutput()
	if c.unerasedSilence < timing.KeyUpdateTimeout && c.session.IsAwaitingKeyUpdate() && c.backlog.Len() == 0 && w.renewConnection(c) {
		c.isOutputSuspended, c.isRenewalDue = true, false
		return
	}
	w.invalidateConnection(c)
}

// invalidateConnection erases the traffic of a silent phone, and leaves a connection that looks like an idle one. Its next
// record in either direction makes the phone reconnect, so a caller still reaches the attachment. After a close, the portal
// could not tell the phone without keeping its address.
func (w *webSockets) invalidateConnection(c *connection) {
	w.metrics.CountDrop("websocket_timed_out")
	c.backlog.Erase()
	c.session.Invalidate()
	if socket := (rawSocket{descriptor: c.descriptor}); w.isRenewalTurn(c) || socket.getQueueSize(unix.SIOCOUTQ) > 0 {
		c.hasFailed = c.hasFailed || replaceSocket(c.descriptor, discardQueues) != nil || c.watchSocket(unix.EPOLL_CTL_ADD) != nil
	}
	c.isOutputSuspended, c.isRenewalDue = false, false
}

// continueSweep serves the connections that are due at offset from the start of the sweep. It returns the offset of
// the next, or timing.ErasureInterval if none is left.
func (w *webSockets) continueSweep(offset time.Duration) time.Duration {
	s := &w.sweep
	for count := 0; len(s.pending) > 0; count++ {
		key := s.pending[0]
		if getSweepOffset(key) > offset || count == maxSweepBatchSize {
			return getSweepOffset(key)
		}
		s.pending[0], s.pending = 0, s.pending[1:]
		if c := w.getSlot(int(uint32(key))); c.nonce == uint32(key>>32) {
			w.sweepConnection(c)
		}
	}
	return timing.ErasureInterval
}

func (w *webSockets) sweepConnection(c *connection) {
	// Every socket is renewed, since the age of one that is renewed only after traffic would date that traffic.
	c.isRenewalDue = c.isRenewalDue || w.isRenewalTurn(c)
	if w.isKeyUpdateOverdue(c) {
		w.handleOverdueKeyUpdate(c)
	}
	w.renewIfDue(c) // It precedes the key update, which makes the socket busy.
	size := 0
	if !c.isRegistered {
		size = c.backlog.Len() + c.session.GetBufferedSize()
	}
	switch {
	case size > w.sweep.byteBudget:
		w.evictConnection(c)
	case c.hasFailed:
		w.closeConnection(c)
	case !c.advanceTimers():
		w.metrics.CountDrop("websocket_timed_out")
		w.closeConnection(c)
	default:
		w.sweep.byteBudget -= size
	}
}

// renewIfDue leaves the renewal of a busy socket due.
func (w *webSockets) renewIfDue(c *connection) {
	if c.isRenewalDue {
		c.isRenewalDue = !w.renewConnection(c)
	}
}

func (w *webSockets) renewConnection(c *connection) (isRenewed bool) {
	err := renewSocket(c.descriptor)
	if err == nil {
		err = c.watchSocket(unix.EPOLL_CTL_ADD)
		c.hasFailed = c.hasFailed || err != nil
	}
	if err != nil && !errors.Is(err, errSocketBusy) && !errors.Is(err, unix.ENOTCONN) {
		w.metrics.CountDrop("websocket_renewal_failed")
	}
	return err == nil
}

// markAttachedConnections asks the core which connections its attachments use. One attachment therefore
// protects one connection, however often it moves.
func (w *webSockets) markAttachedConnections() {
	for c := range w.visitConnections {
		if c.isAttached {
			// The connection ends with its attachment, unless a message arrives before the sweep serves it.
			c.unattachedSilence = timing.UnattachedWebSocketTimeout
		}
		c.isAttached, c.isRegistered = false, false
	}
	for endpoint, isRegistered := range w.core.VisitEndpoints {
		if c := w.findConnection(endpoint); c != nil {
			c.isAttached, c.isRegistered, c.unattachedSilence = true, c.isRegistered || isRegistered, 0
		}
	}
}

// evictUnregistered makes room in a full table. If registered phones fill it, the newcomer is the victim.
func (w *webSockets) evictUnregistered() {
	w.markAttachedConnections()
	var candidates pool[*connection]
	for c := range w.visitConnections {
		if !c.isRegistered {
			candidates.add(c)
		}
	}
	for range min(len(candidates.members), 1+w.maxConnectionCount/evictionDivisor) {
		w.evictConnection(candidates.removeVictim())
	}
}

func (w *webSockets) evictConnection(c *connection) {
	w.metrics.CountDrop("websocket_evicted")
	w.closeConnection(c)
}
