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

// allocateAtServer returns the first allocations that one of a server's urls gives, or else the last error. Each attempt
// starts when the previous one has failed or has run for timing.TURNAttemptDelay, so the timeouts of silent URLs overlap.
func allocateAtServer(ctx context.Context, urls []client.ICEServer, dialer turnclient.Dialer) (first streamAllocations, lastErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts sync.WaitGroup
	var mutex sync.Mutex
	for _, url := range urls {
		done := make(chan struct{})
		attempts.Go(func() {
			defer close(done)
			allocations, err := allocateAtURL(ctx, url, dialer)
			mutex.Lock()
			defer mutex.Unlock()
			if first != (streamAllocations{}) {
				allocations.closeAll()
			} else if first, lastErr = allocations, err; err == nil {
				cancel()
			}
		})
		select {
		case <-done:
		case <-time.After(timing.TURNAttemptDelay):
		}
		if ctx.Err() != nil {
			break
		}
	}
	attempts.Wait()
	return first, lastErr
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
