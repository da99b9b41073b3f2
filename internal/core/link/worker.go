package link

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A frame stays in its input queue while a Worker runs its node.Task. Its order, its deadline and its part in the queue delay are
// therefore those of any other frame. See journal/leader-headroom.md.

// Worker runs the tasks of waiting frames, and causes a Step when it has none left.
type Worker interface {
	// StartJob returns nil if the core must do all the work of frame.
	StartJob(frame node.Frame) Job
}

// Job is a node.Task that a Worker has accepted.
type Job interface {
	// IsComplete reports whether the task has run.
	IsComplete() bool
	// TakeTask ends the job. It returns the task if that has run, and the caller must then erase it. Otherwise it returns nil, and the Worker erases it.
	TakeTask() node.Task
}

// SetWorker must be called before the first Connect.
func (m *Mesh) SetWorker(worker Worker) { m.worker = worker }

// startJob offers the worker the frame in b, which p has sent. Only a control frame has several buffers in an input queue.
func (m *Mesh) startJob(p *peer, b *buffer) {
	if m.worker != nil && b.class != wire.ClassControl {
		b.job = m.worker.StartJob(node.Frame{From: p.router, Class: b.class, Deadline: b.deadline, Payload: b.getPayload()})
	}
}

// getDeliveryTime returns when the oldest frame of q is due. One that has waited for timing.MaxWorkerWait goes without its task, so
// the core never idles beside a backlog, and a slow Worker costs no capacity.
func (q *queue) getDeliveryTime() clock.Time {
	switch b := q.head; {
	case b == nil:
		return clock.Never
	case b.job == nil || b.job.IsComplete():
		return b.queueTime
	default:
		return b.queueTime.Add(timing.MaxWorkerWait)
	}
}

// getDeliveryTime returns when the next frame of any class is due.
func (i *inbox) getDeliveryTime() clock.Time {
	next := clock.Never
	for class := range i.classQueues {
		next = min(next, i.classQueues[class].getDeliveryTime())
	}
	return next
}
