package router

import (
	"context"
	"crypto/tls"
	"fmt"
	"reflect"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/erasure"
	"github.com/vanterra/mist/internal/router/wss"
)

// Reload installs the configuration and bundle that are on disk. On an error the running ones stay.
func (r *Router) Reload(ctx context.Context) error {
	return r.runOnControl(ctx, func(ctx context.Context) error {
		err := r.reload(ctx)
		if err != nil {
			r.recordReloadFailure(err)
		}
		return err
	})
}

// runOnControl runs task on the control goroutine, with the router's context.
func (r *Router) runOnControl(ctx context.Context, task func(context.Context) error) error {
	result := make(chan error, 1)
	select {
	case r.controlTasks <- func(ctx context.Context) { result <- task(ctx) }:
		return <-result
	case <-ctx.Done():
		return errStopped
	}
}

// controlFrame is deeper than the control goroutine's calls, which leave group secrets on its stack.
type controlFrame [48 << 10]byte

// runControl is the control goroutine.
func (r *Router) runControl(ctx context.Context) {
	erasure.ClearStack[controlFrame]()
	clockChanges := r.neighborClocks.GetChanges()
	for {
		// A stop may have kept a bundle that is already on disk from replacing the one that retireKeys would save.
		r.advanceDistribution(ctx)
		if ctx.Err() != nil {
			return
		}
		r.checkCertificate(time.Now())
		r.wallClock.CompareNeighbors(&r.neighborClocks, r.neighborClocks.ListVoters(r.configuration.Load().View, clock.Now()))
		r.retireKeys(ctx)
		r.loop.Wake() // The key clock reads the wall clock again.
		erasure.ClearStack[controlFrame]()
		// A timer runs on the monotonic clock, so only polling notices a step of the wall clock.
		select {
		case <-time.After(timing.WallClockCheckInterval):
		case <-r.keyTimeChanged:
		case task := <-r.controlTasks:
			task(ctx)
		case <-r.mailbox.signal:
		case <-clockChanges:
		case <-ctx.Done():
			return
		}
	}
}

func (r *Router) reload(ctx context.Context) (err error) {
	previous := r.configuration.Load()
	next := *previous
	next.Bundle, err = previous.Reload(time.Now())
	if err != nil {
		return err
	}
	// The bundle is installed on disk by now, so it takes effect even if the operator's certificate is bad.
	certificate, certificateErr := loadWebSocketCertificate(next.Bundle)
	if certificateErr != nil {
		certificate, certificateErr = previous.webSocketCertificate, fmt.Errorf("%w; everything else was reloaded", certificateErr)
	}
	next.webSocketCertificate, next.reloadErr = certificate, nil
	if err := r.applyConfiguration(ctx, &next, "configuration reloaded"); err != nil {
		return err
	}
	if requiresRestart(previous.Config, next.Config) {
		r.logger.Warn("changes to listen, websocket_acme, source_address, data_directory and debug take effect after a restart")
	}
	return certificateErr
}

// applyConfiguration runs next, whose bundle has replaced the current one on disk, and logs event.
func (r *Router) applyConfiguration(ctx context.Context, next *configuration, event string) error {
	previous := r.configuration.Load()
	var keyring handle.Keyring
	if err := next.LoadKeyring(&keyring, *r.keyTime.Load()); err != nil {
		return err
	}
	next.addressErr = r.checkAddresses(next.Bundle)
	if next.View.Version != previous.View.Version {
		next.installTime = time.Now()
	}
	isInstalled := r.loop.Call(ctx, func() {
		r.replaceKeyring(&keyring)
		r.loop.SetCredentials(next.View, next.Credentials)
		r.outerCore.SetView(clock.Now(), next.View)
		r.distributor.SetStage(next.Stage)
		if r.portal != nil {
			r.portal.SetStaticKey(next.StaticKey)
		}
		r.installDirectory(next.Bundle)
		r.configuration.Store(next)
	})
	if !isInstalled {
		return errStopped
	}
	previous.EraseSecrets()
	r.connector.SetCredentials(next.View, next.Credentials)
	r.logLevel.Set(next.Config.LogLevel)
	r.lastWarning = time.Time{}
	r.logger.Info(event, "topology_version", next.View.Version, "key_generation", next.KeyGeneration)
	return nil
}

// checkAddresses logs and returns a mismatch between the router's sockets and the topology. The bundle
// is installed all the same, because it may hold a revocation.
func (r *Router) checkAddresses(loaded *bundle.Bundle) error {
	err := loaded.CheckReachability(&r.startConfig)
	if err != nil {
		r.logger.Error("not ready: the configuration does not match the topology's addresses; run `mist router check`, then restart")
	}
	return err
}

func requiresRestart(previous, next bundle.Config) bool {
	next.BundleDirectory, next.LogLevel, next.WebSocketTLS = previous.BundleDirectory, previous.LogLevel, previous.WebSocketTLS
	return !reflect.DeepEqual(previous, next)
}

func (r *Router) recordReloadFailure(err error) {
	failed := *r.configuration.Load()
	failed.reloadErr = err
	r.configuration.Store(&failed)
	r.logger.Error("reload refused; the working configuration stays", logging.KeyCause, err.Error())
}

func loadWebSocketCertificate(loaded *bundle.Bundle) (*tls.Certificate, error) {
	files := loaded.Config.WebSocketTLS
	if files.CertificateFile == "" {
		return wss.NewAnonymousCertificate()
	}
	return files.LoadCertificate()
}

// checkCertificate only reports. Every handshake checks validity anew, so a router whose clock is
// corrected, or whose certificate starts, connects by itself.
func (r *Router) checkCertificate(now time.Time) {
	credentials := r.configuration.Load().Credentials
	if now.Sub(r.lastWarning) < timing.CertificateWarningInterval {
		return
	}
	if err := credentials.CheckValidity(now); err != nil {
		r.logger.Error("neighbors refuse new links until this router's certificate is valid", logging.KeyCause, err.Error())
		r.lastWarning = now
	} else if credentials.IsExpiring(now) {
		r.logger.Warn("this router's certificate expires soon; publish the topology again", "expiry", credentials.GetExpiry())
		r.lastWarning = now
	}
}
