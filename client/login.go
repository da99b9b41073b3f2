package client

import (
	"context"

	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// Login makes the identity reachable at this device, and displaces any other device. It returns when
// the network has acknowledged that. It fails with ErrSuperseded only if another device calls Login at the same
// moment.
//
// If ctx ends first, the phone sends nothing more that could displace a device, and is as it was before. There are
// two exceptions, in which it continues as for [Phone.Resume] and its status shows the result: it has a push
// subscription, or the network may already have accepted its request. A request that a browser, a proxy or the network
// still holds can be accepted for up to 10 s.
//
// Call it on the user's explicit request. A program that restarts calls [Phone.Resume].
func (p *Phone) Login(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return p.runLogin(ctx, p.lifecycle.Login)
}

// Resume is like [Phone.Login], but fails with ErrSuperseded if another device holds the identity. It
// also wakes a phone after [Phone.Suspend]. It then returns once the registration has committed, without waiting for
// its acknowledgment, and a call may ring before that.
func (p *Phone) Resume(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return p.runLogin(ctx, p.lifecycle.Resume)
}

func (p *Phone) runLogin(ctx context.Context, start func(clock.Time, lifecycle.ResultHandler) *lifecycle.Operation) error {
	return p.runLifecycleOperation(ctx, func(now clock.Time, handleResult lifecycle.ResultHandler) *lifecycle.Operation {
		p.hotline.operator.isLoggingOut = false
		return start(now, handleResult)
	})
}

// Logout ends all calls and removes the registration, so that the network holds no route to this
// device and sends it no push. It also works while the phone is suspended. If ctx ends first, the phone
// keeps trying until it is closed or logs in. An operator's phone first takes up to a second to tell its hotline, if it is awake.
func (p *Phone) Logout(ctx context.Context) error {
	hasReported := p.reportLogout(ctx)
	return p.runLifecycleOperation(ctx, func(now clock.Time, handleResult lifecycle.ResultHandler) *lifecycle.Operation {
		if hasReported && !p.hotline.operator.isLoggingOut {
			handleResult(lifecycle.ErrLogoutAbandoned)
			return nil
		}
		return p.lifecycle.Logout(now, handleResult)
	})
}

// reloadCertificate reads the profile, in which any process may have installed a renewed membership.
func (p *Phone) reloadCertificate(certificate *identity.Certificate) {
	installed, err := p.store.profile.readCertificate()
	if err != nil {
		p.options.Logger.Warn("cannot reload the membership certificate", "error", err)
		return
	}
	*certificate = installed
	p.updateExpiryWarning(certificate)
}
