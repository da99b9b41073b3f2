package erasure

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// loopFrame is several times deeper than an event loop's calls, and fits a stack of 128 KiB.
type loopFrame [96 << 10]byte

// packetFrame is deeper than the calls that handle a packet of an established attachment.
type packetFrame [8 << 10]byte

// ClearStack zeroes as many bytes below the caller's frame as the array type Frame has, which must be
// less than 128 KiB to stay off the heap. A goroutine also calls it before it handles secrets, because
// growing the stack later would leave a copy.
//
//go:noinline
func ClearStack[Frame any]() {
	var frame Frame
	retainFrame(&frame)
}

// retainFrame keeps the compiler from omitting the frame or its initialization.
//
//go:noinline
func retainFrame[Frame any](*Frame) {}

// Stack schedules the erasure of an event loop's stack. It needs no timer, so an idle loop stays idle.
type Stack struct {
	deadline clock.Time
}

// Erase is called by the loop's outermost function at its start, and before each wait that may last
// from now until wakeTime. It clears the stack if a trace could otherwise outlast timing.ErasureInterval.
//
// It always clears the traces of the latest packet. A woken phone tests and refreshes its NAT mapping at
// fixed offsets from the wake, so a caller knows when that packet is the target's.
func (s *Stack) Erase(now, wakeTime clock.Time) {
	if wakeTime < s.deadline && now < s.deadline {
		ClearStack[packetFrame]()
		return
	}
	s.deadline = now.Add(timing.ErasureInterval)
	if wakeTime >= s.deadline {
		s.deadline = 0 // It would date the last activity.
	}
	ClearStack[loopFrame]()
}
