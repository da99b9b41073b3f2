package client

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// waiter is a call of waitWhilePending.
type waiter struct {
	isPending func(now clock.Time) bool
	done      chan struct{}
}

// waitWhilePending evaluates isPending after each step, until it is false, timeout passes, ctx ends or the phone is closed.
func (p *Phone) waitWhilePending(ctx context.Context, timeout time.Duration, isPending func(now clock.Time) bool) {
	added := &waiter{isPending, make(chan struct{})}
	err := p.runStep(func(clock.Time) error {
		p.waiters = append(p.waiters, added)
		return nil
	})
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if waitForSignal(ctx, added.done) != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.waiters = slices.DeleteFunc(p.waiters, func(other *waiter) bool { return other == added })
	}
}

func (p *Phone) notifyWaiters(now clock.Time) {
	p.waiters = slices.DeleteFunc(p.waiters, func(w *waiter) bool {
		if !p.isClosed && w.isPending(now) {
			return false
		}
		close(w.done)
		return true
	})
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
