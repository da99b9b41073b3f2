package sipgateway

import (
	"context"
	"errors"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Serve calls logIn, and translates calls until ctx ends or the phone goes offline. It ends every call on
// both sides, closes phone, and returns the cause.
func (g *Gateway) Serve(ctx context.Context, phone *client.Phone, logIn func(context.Context) error) error {
	defer g.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	g.phone = phone
	g.endpoint.Start(func(request *sip.Request, transaction endpoint.ServerTransaction) {
		g.handleRequest(ctx, serverTransaction{transaction, request})
	})
	g.endInterruptedCalls()
	g.saveState() // It repairs a damaged record.
	defer g.saveState()
	g.goroutines.Go(func() { g.saveChanges(ctx) })
	g.goroutines.Go(func() { g.logStatus(ctx) })
	g.goroutines.Go(func() { g.deliverReports(ctx) })
	g.goroutines.Go(func() { g.reportOperatorState(ctx) })
	g.goroutines.Go(func() { g.restoreOperator(ctx) })
	g.goroutines.Go(func() {
		err := logIn(ctx)
		if err == nil {
			g.checkTURNServers(ctx)
			err = g.waitUntilOffline(ctx)
		}
		cancel(err)
	})
	for ctx.Err() == nil {
		select {
		case call, isOpen := <-phone.Incoming():
			if isOpen {
				g.goroutines.Go(func() { g.deliverCall(ctx, call) })
			} else {
				cancel(client.ErrClosed)
			}
		case <-ctx.Done():
		}
	}
	g.stopMutex.Lock()
	g.isStopping = true
	g.stopMutex.Unlock()
	teardownCtx, cancelTeardown := context.WithTimeout(context.WithoutCancel(ctx), timing.SIPResponseTimeout)
	defer cancelTeardown()
	g.goroutines.Wait()
	closeErr := phone.Close() // The caller of each call that still rings gets client.ReasonGone.
	if closeErr != nil {
		g.config.Logger.Warn("cannot close the phone", "error", closeErr)
	}
	g.endpoint.WaitForResponses(teardownCtx)
	return context.Cause(ctx)
}

// startGoroutine reports false if the gateway is stopping.
func (g *Gateway) startGoroutine(body func()) bool {
	g.stopMutex.Lock()
	defer g.stopMutex.Unlock()
	if !g.isStopping {
		g.goroutines.Go(body)
	}
	return !g.isStopping
}

func (g *Gateway) logStatus(ctx context.Context) {
	for ctx.Err() == nil {
		status, changed := g.phone.GetStatus()
		switch {
		case status.Cut == client.CutFromOtherHomes:
			g.config.Logger.Warn("online, but the region is cut off: only the members of this home are reachable", "region", status.Region, "transport", status.Transport)
		case status.Cut == client.CutFromOwnHome && status.Err == nil:
			g.config.Logger.Warn("the identity's home is cut off from this region: no call passes")
		case status.State == client.StateOnline:
			g.config.Logger.Info("online", "region", status.Region, "transport", status.Transport)
		case status.State != client.StateOffline && status.Err != nil:
			g.config.Logger.Warn("still trying to reach the network", "error", status.Err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (g *Gateway) waitUntilOffline(ctx context.Context) error {
	for {
		status, changed := g.phone.GetStatus()
		if status.State == client.StateOffline {
			return status.Err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (g *Gateway) checkTURNServers(ctx context.Context) {
	if g.config.DirectMedia {
		return
	}
	if _, err := g.phone.GetICEServers(ctx); errors.Is(err, client.ErrNoTURNServer) {
		g.config.Logger.Warn("calls with media will fail", "error", err)
	}
}
