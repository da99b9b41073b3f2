package client

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maintenanceWaiter is a call of Suspend that waits for the work which a suspension would discard.
type maintenanceWaiter struct {
	isPending func() bool
	done      chan struct{}
}

// waitForMaintenance lets a download of the directory and a renewal of the membership finish, because a phone that
// wakes only briefly would never complete them. It fails only if ctx ends.
//
// The directory may have a new push key, without which the phone could not be woken, so its download may use all
// of ctx. A renewal gets half of the rest, so that an issuer which is down does not keep the phone awake.
func (p *Phone) waitForMaintenance(ctx context.Context) error {
	p.waitWhilePending(ctx, timing.EnrollmentTimeout, p.core.IsDownloading)
	timeout := timing.SuspendRenewalTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	p.waitWhilePending(ctx, timeout, func() bool { return p.renewal.cancel != nil })
	return ctx.Err()
}

// waitWhilePending evaluates isPending after each step. A call or a change of state also ends the wait.
func (p *Phone) waitWhilePending(ctx context.Context, timeout time.Duration, isPending func() bool) {
	waiter := maintenanceWaiter{isPending, make(chan struct{})}
	err := p.runStep(func(clock.Time) error {
		p.maintenanceWaiters = append(p.maintenanceWaiters, waiter)
		return nil
	})
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_ = waitForSignal(ctx, waiter.done)
	}
}

func (p *Phone) notifyMaintenanceWaiters() {
	isIdle := (p.status.State == StateOnline || p.status.State == StateReconnecting) && p.core.GetCallCount() == 0
	p.maintenanceWaiters = slices.DeleteFunc(p.maintenanceWaiters, func(waiter maintenanceWaiter) bool {
		if isIdle && waiter.isPending() {
			return false
		}
		close(waiter.done)
		return true
	})
}
