package mediarelay

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/turnclient"
	"github.com/vanterra/mist/internal/protocol/timing"
)

type streamAllocations [componentCount]*turnclient.Allocation

func (s streamAllocations) closeAll() {
	for _, a := range s {
		if a != nil {
			a.Close()
		}
	}
}

type allocateFunc func(ctx context.Context, dialer turnclient.Dialer) (streamAllocations, error)

// attemptDelay is how long an attempt runs before the next starts too.
type attemptDelay struct {
	// silent applies until the server's first response, and total afterwards.
	silent, total time.Duration
}

// attemptGroup runs overlapping attempts. The first that succeeds cancels the others.
type attemptGroup struct {
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex   sync.Mutex
	first   streamAllocations
	lastErr error
}

func newAttemptGroup(ctx context.Context) (*attemptGroup, context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	return &attemptGroup{cancel: cancel}, ctx
}

// startAttempt returns when allocate has returned or has run for delay.
func (g *attemptGroup) startAttempt(ctx context.Context, dialer turnclient.Dialer, delay attemptDelay, allocate allocateFunc) {
	done, outerOnResponse := make(chan struct{}), dialer.OnResponse
	var hasResponse atomic.Bool
	dialer.OnResponse = func() {
		hasResponse.Store(true)
		if outerOnResponse != nil {
			outerOnResponse()
		}
	}
	g.goroutines.Go(func() {
		defer close(done)
		allocations, err := allocate(ctx, dialer)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.first != (streamAllocations{}) {
			allocations.closeAll()
		} else if g.first, g.lastErr = allocations, err; err == nil {
			g.cancel()
		}
	})
	select {
	case <-done:
	case <-time.After(delay.silent):
	}
	if hasResponse.Load() {
		select {
		case <-done:
		case <-time.After(delay.total - delay.silent):
		}
	}
}

// waitForAttempts returns the first allocations, or else the last error.
func (g *attemptGroup) waitForAttempts() (streamAllocations, error) {
	defer g.cancel()
	g.goroutines.Wait()
	return g.first, g.lastErr
}

// serverSearch finds a TURN server that gives the allocations of one stream.
type serverSearch struct {
	dialer        turnclient.Dialer
	getServer     func(ctx context.Context) ([]client.ICEServer, error)
	reportFailure func(url string)
	allocate      func(ctx context.Context, urls []client.ICEServer, dialer turnclient.Dialer) (streamAllocations, error)
}

// allocateAtAnyServer starts at the next server when the previous one has failed or has used up getServerDelay. Its
// retries and direct fallbacks continue meanwhile, but count only if the next server does not succeed in its own time. An earlier
// start, or a race after a stall of the access link, would favor near servers, which reveals the phone's location.
func (s serverSearch) allocateAtAnyServer(ctx context.Context) (streamAllocations, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.TURNSetupTimeout+timing.TURNSetupRoundTrips*s.dialer.RoundTrip)
	defer cancel()
	attempts, ctx := newAttemptGroup(ctx)
	hasFailed := map[string]bool{}
	var latestDelayEnd atomic.Pointer[chan struct{}]
	urls, serverErr := s.getServer(ctx)
	for serverErr == nil && !hasFailed[urls[0].URL] {
		attemptURLs, delayEnd := urls, make(chan struct{})
		latestDelayEnd.Store(&delayEnd)
		attempts.startAttempt(ctx, s.dialer, getServerDelay(urls, s.dialer), func(ctx context.Context, dialer turnclient.Dialer) (streamAllocations, error) {
			allocations, err := s.allocate(ctx, attemptURLs, dialer)
			if latest := *latestDelayEnd.Load(); latest != delayEnd {
				<-latest
			}
			return allocations, err
		})
		close(delayEnd)
		if ctx.Err() != nil {
			break
		}
		hasFailed[urls[0].URL] = true
		s.reportFailure(urls[0].URL)
		urls, serverErr = s.getServer(ctx)
	}
	switch allocations, err := attempts.waitForAttempts(); {
	case allocations != (streamAllocations{}):
		return allocations, nil
	case serverErr != nil:
		return streamAllocations{}, serverErr
	default:
		return streamAllocations{}, fmt.Errorf("no TURN server gave an allocation: %w", err)
	}
}

// getServerDelay returns the times in which allocateAtServer gets a first response, and completes one request, at each of urls.
func getServerDelay(urls []client.ICEServer, dialer turnclient.Dialer) (delay attemptDelay) {
	urlDelay := getURLDelay(dialer)
	for index, url := range urls {
		delay.silent = max(delay.silent, time.Duration(index)*urlDelay.silent+dialer.GetResponseTimeout(url.URL))
		delay.total = max(delay.total, time.Duration(index)*urlDelay.total+dialer.GetRequestTimeout(url.URL))
	}
	return delay
}

func getURLDelay(dialer turnclient.Dialer) attemptDelay {
	return attemptDelay{silent: min(timing.TURNSilentAttemptDelay+dialer.RoundTrip, timing.TURNAttemptDelay), total: timing.TURNAttemptDelay}
}

// allocateAtServer returns the first allocations that one of a server's urls gives, or else the last error. Each attempt
// starts when the previous one has failed or has run for getURLDelay, so the timeouts of silent URLs overlap.
func allocateAtServer(ctx context.Context, urls []client.ICEServer, dialer turnclient.Dialer) (streamAllocations, error) {
	attempts, ctx := newAttemptGroup(ctx)
	for _, url := range urls {
		attempts.startAttempt(ctx, dialer, getURLDelay(dialer), func(ctx context.Context, dialer turnclient.Dialer) (streamAllocations, error) {
			return allocateAtURL(ctx, url, dialer)
		})
		if ctx.Err() != nil {
			break
		}
	}
	return attempts.waitForAttempts()
}

func allocateAtURL(ctx context.Context, url client.ICEServer, dialer turnclient.Dialer) (allocations streamAllocations, err error) {
	allocators, ctx := errgroup.WithContext(ctx)
	for index := range allocations {
		allocators.Go(func() (err error) {
			allocations[index], err = turnclient.Allocate(ctx, url, dialer)
			return err
		})
	}
	if err := allocators.Wait(); err != nil {
		allocations.closeAll()
		return streamAllocations{}, fmt.Errorf("%s: %w", url.URL, err)
	}
	return allocations, nil
}
