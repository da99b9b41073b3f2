package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Close hangs up all calls, and releases the sockets and the profile. It does not log out: callers get OutcomeTimedOut, as for
// a phone that is switched off, and the next login reports their calls.
//
// It waits at most 3 s for the network: for the peers to confirm the ends of the calls, and for the commit of the application's
// acknowledgments. The network stores the end of a call for a peer that has not confirmed it. If the network is unreachable, the
// profile keeps that end until the next login, which also repeats the reports.
func (p *Phone) Close() error { return p.closeWithCause(ErrClosed) }

// closeWithCause is Close, and makes cause the final Status.Err.
func (p *Phone) closeWithCause(cause error) (err error) {
	p.closeOnce.Do(func() {
		hangupTimeout, shutdownTimeout := timing.CloseTimeout, timing.ShutdownTimeout
		if errors.Is(cause, ErrProfileChanged) {
			hangupTimeout, shutdownTimeout = timing.WipeCloseTimeout, timing.WipeCloseTimeout
		}
		p.hangUpAll(hangupTimeout)
		p.waitForShutdown(shutdownTimeout)
		_ = p.runStep(func(now clock.Time) error {
			p.core.LeavePortals() // Each wake of a process that closes would otherwise leave two more attachments at one address.
			p.lifecycle.Stop(now, cause)
			p.isClosed = true
			if p.wipeTimer != nil {
				p.wipeTimer.Stop()
			}
			return nil
		})
		p.timer.Stop()
		p.goroutines.Wait()
		close(p.incoming.channel)
		p.reports.closeChannels()
		err = p.store.close()
	})
	return err
}

func (p *Phone) hangUpAll(timeout time.Duration) {
	var calls []phone.CallID
	_ = p.runStep(func(now clock.Time) error {
		p.hotline.operator.isClosing = true
		for len(p.hotline.queuedCalls) > 0 {
			p.hotline.queuedCalls[0].endInQueue(now, OutcomeRejected, ReasonPowerOff)
		}
		for id, call := range p.calls {
			calls = append(calls, id)
			if call.result.Outcome == OutcomeConnected {
				_ = p.core.Hangup(now, id) // It fails only for a call that is already ending.
			}
		}
		p.core.EndCalls(now, phone.ReasonPowerOff) // The user has neither declined nor cancelled the other calls.
		p.handleEvents(now)
		p.startClosingReport(now)
		return nil
	})
	p.waitWhilePending(context.Background(), timeout, func(now clock.Time) bool {
		return slices.ContainsFunc(calls, func(id phone.CallID) bool { return p.calls[id] != nil }) || p.isAwaitingAcknowledgment(now) ||
			p.hotline.operator.isReporting
	})
}

// waitForShutdown starts the core's shutdown, and waits for its end for at most timeout.
func (p *Phone) waitForShutdown(timeout time.Duration) {
	_ = p.runStep(func(now clock.Time) error {
		p.core.EndCalls(now, phone.ReasonPowerOff) // A call may have started during hangUpAll.
		p.core.StartShutdown(now)
		return nil
	})
	p.waitWhilePending(context.Background(), timeout, func(now clock.Time) bool {
		return p.core.IsShuttingDown() || p.isAwaitingAcknowledgment(now)
	})
}

// isAwaitingAcknowledgment reports whether a running phone is fetching reports, the application has had no time to acknowledge
// one, or the network has yet to commit an acknowledgment.
func (p *Phone) isAwaitingAcknowledgment(now clock.Time) bool {
	return p.sockets != nil && (!p.core.IsInboxSynchronized() || p.reports.hasReportSince(now.Add(-timing.ReportAcknowledgmentWait)))
}
