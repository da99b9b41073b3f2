package mediarelay

import (
	"context"
	"fmt"
	"sync"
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

type allocateFunc func(ctx context.Context) (streamAllocations, error)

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
func (g *attemptGroup) startAttempt(ctx context.Context, delay time.Duration, allocate allocateFunc) {
	done := make(chan struct{})
	g.goroutines.Go(func() {
		defer close(done)
		allocations, err := allocate(ctx)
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
	case <-time.After(delay):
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

// allocateAtAnyServer starts at the next server when the previous one has failed or has used up getServerTimeout. Its
// retries and direct fallbacks continue meanwhile. An earlier start would favor near servers, which reveals the phone's location.
func (s serverSearch) allocateAtAnyServer(ctx context.Context) (streamAllocations, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.TURNSetupTimeout+timing.TURNSetupRoundTrips*s.dialer.RoundTrip)
	defer cancel()
	attempts, ctx := newAttemptGroup(ctx)
	hasFailed := map[string]bool{}
	urls, serverErr := s.getServer(ctx)
	for serverErr == nil && !hasFailed[urls[0].URL] {
		attemptURLs := urls
		attempts.startAttempt(ctx, getServerTimeout(urls, s.dialer), func(ctx context.Context) (streamAllocations, error) {
			return s.allocate(ctx, attemptURLs, s.dialer)
		})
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

// getServerTimeout returns the time in which allocateAtServer completes one request at each of urls.
func getServerTimeout(urls []client.ICEServer, dialer turnclient.Dialer) (timeout time.Duration) {
	for index, url := range urls {
		timeout = max(timeout, time.Duration(index)*timing.TURNAttemptDelay+dialer.GetRequestTimeout(url.URL))
	}
	return timeout
}

// allocateAtServer returns the first allocations that one of a server's urls gives, or else the last error. Each attempt
// starts when the previous one has failed or has run for timing.TURNAttemptDelay, so the timeouts of silent URLs overlap.
func allocateAtServer(ctx context.Context, urls []client.ICEServer, dialer turnclient.Dialer) (streamAllocations, error) {
	attempts, ctx := newAttemptGroup(ctx)
	for _, url := range urls {
		attempts.startAttempt(ctx, timing.TURNAttemptDelay, func(ctx context.Context) (streamAllocations, error) {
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
