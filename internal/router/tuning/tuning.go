// Package tuning adapts the Go runtime to a server that wakes often and works briefly. journal/cpu-per-wake.md has the
// gain of each function.
package tuning

import (
	"context"
	"sync"
)

// Start adapts the number of processors, up to maxProcessorCount, and the size of the memory's pages, until ctx ends or stop is called.
//
// The kernel does not erase the small pages that it replaces, so Start is not for a router below the lighthouses.
func Start(ctx context.Context, maxProcessorCount int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { scaleProcessors(ctx, maxProcessorCount) })
	goroutines.Go(func() { collapseMemory(ctx) })
	return func() { cancel(); goroutines.Wait() }
}
