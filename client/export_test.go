package client

import (
	"time"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// GetPreferredRegion returns the region that a search would probe first, or zero.
func (p *Phone) GetPreferredRegion() topology.GroupID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	query, _ := p.buildQuery()
	return query.Preferred
}

// HasReturnedToUDP is false during a trial, which Status shows as UDP although a late reply still makes the phone fall back.
func (p *Phone) HasReturnedToUDP() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.route.Kind != transport.WebSocket && p.udpRetry.trialEnd == 0
}

// SimulateSuspend makes the clock seem to have advanced by duration while no timer ran.
func (p *Phone) SimulateSuspend(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stepTime = p.stepTime.Add(-duration)
}

// HasQueuedEvents reports whether an event of the call waits for a directory check.
func (c *Call) HasQueuedEvents() bool {
	c.phone.mutex.Lock()
	defer c.phone.mutex.Unlock()
	return len(c.queuedEvents) > 0
}

// KeepsSocketsAfterSlowStep blocks a step for duration, as a write to a slow disk does, and reports whether the next step has the same sockets.
func (p *Phone) KeepsSocketsAfterSlowStep(duration time.Duration) (isSame bool) {
	var sockets any
	_ = p.runStep(func(clock.Time) error {
		sockets = p.sockets
		time.Sleep(duration)
		return nil
	})
	_ = p.runStep(func(clock.Time) error {
		isSame = sockets == any(p.sockets)
		return nil
	})
	return isSame
}

// NewDirectoryStorage returns the Storage that ProfileOptions.Directory selects.
func NewDirectoryStorage(directory string) Storage { return directoryStorage(directory) }

// Kill stops the phone without another packet or write, as the end of its process does. Close must follow.
func (p *Phone) Kill() {
	p.store.saver.close()
	_ = p.runStep(func(now clock.Time) error {
		p.lifecycle.GoOffline(now, nil)
		return nil
	})
}

// BlockSteps holds the phone's mutex, as a slow write does, until done is closed.
func (p *Phone) BlockSteps(done <-chan struct{}) {
	p.mutex.Lock()
	go func() {
		defer p.mutex.Unlock()
		<-done
	}()
}

// GetAcknowledgedVersion returns the core's, which lets a login ring at its commit.
func (p *Phone) GetAcknowledgedVersion() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.core.GetAcknowledgedVersion()
}

// IsSavingSuspension reports whether the network has confirmed a suspension whose write is in progress.
func (p *Phone) IsSavingSuspension() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.status.State == StateSuspending && p.lifecycle.IsAsleep()
}
