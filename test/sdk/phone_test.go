package sdk_test

import (
	"context"
	"time"

	"github.com/vanterra/mist/client"
)

// phoneMethods holds the methods of client.Phone, except Dial and Close.
var phoneMethods = map[string]func(context.Context, *process, client.PushSubscription) error{
	"Login":      func(ctx context.Context, p *process, _ client.PushSubscription) error { return p.Login(ctx) },
	"Resume":     func(ctx context.Context, p *process, _ client.PushSubscription) error { return p.Resume(ctx) },
	"Logout":     func(ctx context.Context, p *process, _ client.PushSubscription) error { return p.Logout(ctx) },
	"WaitOnline": func(ctx context.Context, p *process, _ client.PushSubscription) error { return p.WaitOnline(ctx) },
	"SetRegion":  func(_ context.Context, p *process, _ client.PushSubscription) error { return p.SetRegion("") },
	"Suspend": func(ctx context.Context, p *process, subscription client.PushSubscription) error {
		return p.Suspend(ctx, subscription)
	},
	"SetPushSubscription": func(ctx context.Context, p *process, subscription client.PushSubscription) error {
		return p.SetPushSubscription(ctx, subscription)
	},
	"ReportNetworkChange": func(_ context.Context, p *process, _ client.PushSubscription) error {
		p.ReportNetworkChange()
		return nil
	},
	"GetVAPIDKey": func(_ context.Context, p *process, _ client.PushSubscription) error {
		_, err := p.GetVAPIDKey()
		return err
	},
	"GetICEServers": func(ctx context.Context, p *process, _ client.PushSubscription) error {
		_, err := p.GetICEServers(ctx)
		return err
	},
}

// runPhoneMethod calls one of phoneMethods, and adds what its result promises to the model.
func (w *world) runPhoneMethod(ctx context.Context, p *process, method string) error {
	d := p.device
	var subscription client.PushSubscription
	var logoutCount int
	var isUndisturbed bool
	w.withLock(func() {
		switch method {
		case "Login":
			d.unresolvedLoginCount++
		case "Logout":
			w.retireDisplacedDevices(d)
			d.logoutCount++
			d.pendingLogoutCount++
			d.hasPushToken, p.isLoggedIn = false, false
		}
		subscription, logoutCount, isUndisturbed = d.subscription, d.logoutCount, d.pendingLogoutCount == 0
	})
	_, err := w.runMethod(ctx, p, &p.operations, d.name, method, func() error { return phoneMethods[method](ctx, p, subscription) })
	w.withLock(func() {
		if method == "Logout" {
			d.logoutCount++
			d.pendingLogoutCount--
		}
		if err != nil || p.isKilled.Load() {
			return
		}
		if method == "Login" {
			d.unresolvedLoginCount--
		}
		if !isUndisturbed || d.logoutCount != logoutCount {
			return
		}
		p.isLoggedIn = p.isLoggedIn || method == "Login" || method == "Resume"
		d.hasPushToken = d.hasPushToken || method == "Suspend" || method == "SetPushSubscription"
	})
	return err
}

// retireDisplacedDevices precedes a logout of holder, after which their Resume would succeed. It requires the mutex.
func (w *world) retireDisplacedDevices(holder *device) {
	for _, d := range w.devices {
		if d.address == holder.address && d != holder && !d.displacementTime.IsZero() {
			d.isRetired = true
			w.endProcess(d, "kill")
		}
	}
}

// takeOver moves an identity to a new device, unless an earlier Login could displace that in turn.
func (w *world) takeOver(memberIndex int) {
	var previous *device
	w.withLock(func() {
		if holder := w.holders[memberIndex]; holder.unresolvedLoginCount == 0 && holder.pendingLogoutCount == 0 {
			previous = holder
			previous.displacementTime = time.Now()
		}
	})
	if previous == nil {
		return
	}
	next := w.addDevice(previous.name+"'", previous)
	w.logIn(next)
	w.withLock(func() { w.holders[memberIndex], previous.isDisplaced = next, true })
}

// resumeDisplacedDevice must never take the identity back.
func (w *world) resumeDisplacedDevice(memberIndex int) {
	ctx := w.drawContext(w.random)
	w.withLock(func() {
		for _, d := range w.devices {
			if d.isDisplaced && !d.isRetired && d.address == w.holders[memberIndex].address {
				p := w.getProcess(d)
				w.methods.Go(func() { _ = w.runPhoneMethod(ctx, p, "Resume") })
			}
		}
	})
}
