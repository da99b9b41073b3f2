package router

import (
	"context"
	"path/filepath"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/core/keyclock"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// keyClockFile is in the bundle directory of a relay, spine or lighthouse.
const keyClockFile = "router.clock"

// addKeyClock wraps outerCore, unless the router is a portal, which has no keyring.
func (r *Router) addKeyClock(loaded *bundle.Bundle) {
	if loaded.View.Self.Level == topology.Portal {
		return
	}
	r.keyClock = keyclock.New(clock.Now(), r.environment, loaded.View, r.outerCore, keyclock.Config{
		Keyring: &r.keyring, Store: r.openSnapshotFile(filepath.Join(loaded.Config.BundleDirectory, keyClockFile)),
		RetireKeys: func(keyTime time.Time) {
			r.keyTime.Store(&keyTime)
			select {
			case r.keyTimeChanged <- struct{}{}:
			default:
			}
		},
	})
	r.outerCore = r.keyClock
}

// replaceKeyring runs on the event loop.
func (r *Router) replaceKeyring(next *handle.Keyring) {
	r.keyring.Replace(next)
	if r.keyClock != nil {
		r.keyClock.Update(clock.Now())
	}
}

// retireKeys erases the keys that keyTime has retired. It retries a failure at its next call.
func (r *Router) retireKeys(ctx context.Context) {
	current, keyTime := r.configuration.Load(), *r.keyTime.Load()
	if epoch := bundle.GetEpoch(keyTime, current.View.HandleEpoch); epoch != r.epoch {
		var keyring handle.Keyring
		if err := current.LoadKeyring(&keyring, keyTime); err != nil {
			r.logger.Error("handle key rotation failed", logging.KeyCause, err.Error())
			return
		}
		r.loop.Call(ctx, func() { r.replaceKeyring(&keyring) })
		r.epoch = epoch
	}
	if err := current.EraseRetiredKeys(keyTime); err != nil {
		r.logger.Error("erasing retired handle keys failed", logging.KeyCause, err.Error())
	}
}
