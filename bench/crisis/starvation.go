package main

import (
	"context"
	"math"
	"math/rand/v2"
	"syscall"
	"time"
)

// The bounds of one stall of a starved process. It then runs for equally long.
const (
	minStall = 20 * time.Millisecond
	maxStall = 500 * time.Millisecond
)

// selectStarved returns share of the processes of each level, rounded up. Every machine selects the same ones.
func selectStarved(processes []process, share float64) (selected []process) {
	counts := map[string]float64{}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(processes)) {
		level := processes[index].level
		counts[level]++
		if math.Ceil(counts[level]*share) > math.Ceil((counts[level]-1)*share) {
			selected = append(selected, processes[index])
		}
	}
	return selected
}

// starveProcess stops target for half of the time, also after its restarts. The durations of the stalls are log-uniform.
// The history has no fault for it, so the checker excuses nothing.
func starveProcess(ctx context.Context, target process) {
	for ctx.Err() == nil {
		duration := time.Duration(float64(minStall) * math.Pow(float64(maxStall)/float64(minStall), rand.Float64()))
		if pid, err := target.readPID(); err == nil && syscall.Kill(pid, syscall.SIGSTOP) == nil {
			time.Sleep(duration)
			_ = syscall.Kill(pid, syscall.SIGCONT) // A fault may have killed it.
		}
		time.Sleep(duration)
	}
}
