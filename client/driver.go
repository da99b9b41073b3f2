package client

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// driver is the lifecycle.Driver of a Phone. Its methods run within a step.
type driver struct{ phone *Phone }

func (d driver) Connect() {
	p := d.phone
	if p.sockets == nil {
		p.replaceSockets()
	} else if p.cancelSearch != nil && p.searchDelay == 0 && p.failedRouteCount == 0 && p.lifecycle.IsWakeWithoutRegion() {
		return // A repeated push must not close the WebSockets that the wake is opening.
	}
	p.failedRouteCount, p.searchDelay, p.searchError = 0, 0, nil
	if !p.reuseRoute() {
		p.startSearch(false)
	}
}

func (d driver) Disconnect() {
	p := d.phone
	p.stopSearch()
	p.closeSockets()
	p.regionName, p.transportName, p.searchError = "", "", nil
}

func (d driver) AbortStreams() {
	if sockets := d.phone.sockets; sockets != nil {
		sockets.AbortWebSockets()
	}
}

func (d driver) SaveState(saved lifecycle.SavedState) {
	d.phone.store.saveLifecycle(saved, d.phone.searchResult, d.phone.media.getSavedCredential(clock.Now()))
}

func (d driver) FlushState(handleResult func(clock.Time, error)) {
	p := d.phone
	p.goroutines.Go(func() {
		err := p.store.flushState()
		_ = p.runStep(func(now clock.Time) error { handleResult(now, err); return nil }) // A closed phone has failed its operations.
	})
}

func (d driver) IsRenewing() bool {
	return d.phone.isRenewalPending(clock.Now()) || d.phone.isListedCheckPending()
}

func (d driver) IsReportPending() bool { return d.phone.isReportPending() }

// runLifecycleOperation starts an operation, and cancels it if ctx ends before its result. It then waits for the profile,
// because the process may exit next.
func (p *Phone) runLifecycleOperation(ctx context.Context, start func(clock.Time, lifecycle.ResultHandler) *lifecycle.Operation) error {
	var operation *lifecycle.Operation
	result := make(chan error, 1)
	err := p.runStep(func(now clock.Time) error {
		operation = start(now, func(err error) { result <- p.explainError(err) })
		return nil
	})
	if err != nil {
		return err
	}
	select {
	case err = <-result:
		_, _ = p.GetStatus() // It waits for the end of the step that has delivered the result.
	case <-ctx.Done():
		// A closed phone has given the operation its result.
		_ = p.runStep(func(now clock.Time) error {
			p.lifecycle.Cancel(now, operation, addStatusError(ctx.Err(), p.status))
			return nil
		})
		err = <-result
	}
	_ = p.store.waitForState(ctx) // The saver logs and repeats a failed write.
	return err
}

// explainError adds to ErrSuperseded that the profile has lost its device ID.
func (p *Phone) explainError(err error) error {
	if errors.Is(err, ErrSuperseded) && p.store.state.HasLostDevice {
		return ErrDeviceIDLost
	}
	return err
}

// getDeadline returns the deadline of ctx, or clock.Never.
func getDeadline(ctx context.Context, now clock.Time) clock.Time {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return now.Add(min(time.Until(deadline), 24*time.Hour))
	}
	return clock.Never
}
