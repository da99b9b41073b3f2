package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// CheckRegistration renews the registration of a phone that is logged in, and returns when its lighthouses have stored that. It
// displaces no device. A hotline calls it while it is idle, because [StateOnline] does not show an outage of those lighthouses.
func (p *Phone) CheckRegistration(ctx context.Context) error {
	var registered <-chan struct{}
	err := p.runStep(func(now clock.Time) error {
		if !p.getState().IsRegistered() {
			return ErrNotOnline
		}
		registered = p.media.credentialChanged // Each registration closes it.
		p.core.RefreshRegistration(now)
		return nil
	})
	if err != nil {
		return err
	}
	return waitForSignal(ctx, registered)
}

// GetRegistrationVersion returns a number that rises with each takeover of the identity, whatever the devices' clocks show.
func (p *Phone) GetRegistrationVersion() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.core.GetHeldVersion()
}

// IsCutOffFrom reports whether the phone is online, and its portals have told that a cut separates it from the home of address.
func (p *Phone) IsCutOffFrom(address Address) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getState() == lifecycle.StateOnline && p.core.IsCutOffFrom(address.value.Home)
}

// RefreshFrom keeps an offline phone able to log in, as a hotline's standby must be. The phone adopts the directory of source, which
// is another member's phone on the same machine, and renews its membership in the background while source is online. It never
// registers. Call it periodically. The error is why a login would fail, as far as the two phones know.
func (p *Phone) RefreshFrom(source *Phone) error {
	source.mutex.Lock()
	cache, status := source.store.cache, source.status
	source.mutex.Unlock()
	certificate, err := p.store.profile.readCertificate()
	if err != nil {
		return errors.New("the profile has no readable membership certificate")
	}
	return p.runStep(func(now clock.Time) error {
		if p.sockets == nil || p.cancelSearch != nil { // Otherwise a portal supplies the directory.
			if err := p.copyDirectory(now, cache); err != nil {
				return fmt.Errorf("the profile refuses the network's directory; install the current bootstrap file: %w", err)
			}
		}
		if p.getState() == lifecycle.StateOffline && status.State == StateOnline {
			p.checkMembership(now, status.Cut != CutNone)
		}
		switch {
		case !certificate.GetExpiry().After(p.estimateWallTime()):
			return errors.New("the membership has expired")
		case p.store.isComplete() && !certificate.Verify(p.store.directory.ListMemberSigners()):
			return errors.New("the network no longer accepts the signer of the membership")
		case status.UsesUnlistedPortals && len(p.listUnlistedSets()) == 0:
			return errors.New("the machine uses unlisted portals, and the profile has no valid portal link")
		default:
			return nil
		}
	})
}

// copyDirectory verifies and adopts what source, which may be nil, has beyond the phone's directory.
func (p *Phone) copyDirectory(now clock.Time, source *topology.DirectoryCache) (err error) {
	if source == nil || source.Directory.Version < p.store.directory.Version {
		return nil
	}
	cache := p.store.cache
	if cache == nil || cache.Directory.Version < source.Directory.Version {
		if cache, err = cache.Update(source.GetSigned(), p.store.directory.Authorities); err != nil {
			return err
		}
	}
	if cache.Directory.NeedsKey && !source.Directory.NeedsKey {
		if cache, err = cache.WithKey(source.Directory.Key); err != nil {
			return err
		}
	}
	if cache != p.store.cache {
		p.adoptDirectory(now, cache)
	}
	return nil
}
