package router

import (
	"context"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Drain makes Run return once the router's traffic has moved elsewhere. It does not block.
func (r *Router) Drain() {
	if !r.isDraining.Swap(true) {
		close(r.drainRequested)
	}
}

// awaitDrain returns when a drain has completed or timed out, or ctx has ended. The router serves
// whatever reaches it throughout.
func (r *Router) awaitDrain(ctx context.Context) {
	select {
	case <-r.drainRequested:
	case <-ctx.Done():
		return
	}
	r.logger.Info("drain started")
	ctx, cancel := context.WithTimeout(ctx, timing.DrainTimeout)
	defer cancel()
	var previousCounts [wire.ClassCount]uint64
	var hadCopyBacklog bool // The last copies need a quiet period to arrive.
	r.loop.Call(ctx, func() {
		r.loop.Mesh.Drain()
		r.drainCore()
		previousCounts, hadCopyBacklog = r.getPhoneFrameCounts(), r.hasCopyBacklog()
	})
	for isIdle := false; ; {
		select {
		case <-time.After(timing.DrainQuietPeriod):
		case <-ctx.Done():
			r.logger.Warn("drain ended while the router was still in use")
			return
		}
		if r.loop.Call(ctx, func() {
			counts, hasCopyBacklog := r.getPhoneFrameCounts(), r.hasCopyBacklog()
			isIdle = counts == previousCounts && !r.loop.Mesh.GetStatus().Leader && (r.portal == nil || r.portal.GetAttachmentCount() == 0) &&
				!hasCopyBacklog && !hadCopyBacklog
			previousCounts, hadCopyBacklog = counts, hasCopyBacklog
		}) && isIdle {
			return
		}
	}
}

func (r *Router) hasCopyBacklog() bool {
	core, isLighthouse := r.core.(*lighthouse.Lighthouse)
	return isLighthouse && core.HasCopyBacklog()
}

// getPhoneFrameCounts leaves out replication, which continues until the router exits.
func (r *Router) getPhoneFrameCounts() [wire.ClassCount]uint64 {
	counts := r.loop.Mesh.GetCounts().Received
	counts[wire.ClassControl] = 0
	return counts
}
