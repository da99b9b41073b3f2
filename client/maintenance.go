package client

import (
	"context"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// waitForMaintenance lets a download of the directory and a renewal of the membership finish, because a phone that
// wakes only briefly would never complete them. It fails only if ctx ends.
//
// The directory may have a new push key, without which the phone could not be woken, so its download may use all
// of ctx. A renewal gets half of the rest, so that an issuer which is down does not keep the phone awake.
func (p *Phone) waitForMaintenance(ctx context.Context) error {
	p.waitWhileIdleAnd(ctx, timing.EnrollmentTimeout, p.core.IsDownloading)
	timeout := timing.SuspendRenewalTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	p.waitWhileIdleAnd(ctx, timeout, func() bool { return p.renewal.cancel != nil })
	return ctx.Err()
}

// waitWhileIdleAnd is waitWhilePending that a call or a change of state ends too.
func (p *Phone) waitWhileIdleAnd(ctx context.Context, timeout time.Duration, isPending func() bool) {
	p.waitWhilePending(ctx, timeout, func(clock.Time) bool {
		return (p.status.State == StateOnline || p.status.State == StateReconnecting) && p.core.GetCallCount() == 0 && isPending()
	})
}
