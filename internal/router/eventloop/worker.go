package eventloop

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/erasure"
)

// maxWaitingJobs is about 50 ms of logins. It bounds the work that a refused flood can waste.
const maxWaitingJobs = 256

// taskFrame is several times deeper than the calls of a node.Task.
type taskFrame [48 << 10]byte

// Worker runs the tasks of a core on a second goroutine. It implements link.Worker.
type Worker struct {
	source node.TaskSource
	// hasSpareCPU runs on the loop's goroutine, and wakeLoop on that of Run.
	hasSpareCPU func() bool
	wakeLoop    func()
	// jobSignal has a value if waitingJobs may have grown.
	jobSignal chan struct{}

	mutex sync.Mutex
	// waitingJobs is in order of arrival. Run takes the newest, because the loop takes the oldest if Run falls behind.
	waitingJobs []*job
}

// job implements link.Job.
type job struct {
	worker *Worker
	task   node.Task
	// hasOneOwner is set by the first of the loop and the worker that is finished with task. The second one has it erased.
	hasOneOwner atomic.Bool
}

// NewWorker lets the frames of the loop wait for their tasks. It must be called before Run, and the caller must run the result.
func (l *Loop) NewWorker(source node.TaskSource) *Worker {
	// The process has a second processor only while it is busy. Below that load a handover costs more CPU time than it is worth.
	hasSpareCPU := func() bool {
		return runtime.NumCPU() > 1 && l.pacer.getPeriod() < timing.FullCPUBatchPeriod && runtime.GOMAXPROCS(0) > 1
	}
	worker := newWorker(source, hasSpareCPU, l.Wake)
	l.Mesh.SetWorker(worker)
	return worker
}

func newWorker(source node.TaskSource, hasSpareCPU func() bool, wakeLoop func()) *Worker {
	return &Worker{source: source, hasSpareCPU: hasSpareCPU, wakeLoop: wakeLoop, jobSignal: make(chan struct{}, 1)}
}

// StartJob implements link.Worker.
func (w *Worker) StartJob(frame node.Frame) link.Job {
	if !w.hasSpareCPU() {
		return nil
	}
	task := w.source.NewTask(frame)
	if task == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.waitingJobs) == maxWaitingJobs {
		task.Erase()
		return nil
	}
	started := &job{worker: w, task: task}
	w.waitingJobs = append(w.waitingJobs, started)
	select {
	case w.jobSignal <- struct{}{}:
	default:
	}
	return started
}

// Run runs tasks until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	for {
		erasure.ClearStack[taskFrame]()
		select {
		case <-w.jobSignal:
		case <-ctx.Done():
			return
		}
		if w.runJobs() {
			w.wakeLoop()
		}
	}
}

// runJobs reports whether there was a job. It returns after at most maxWaitingJobs, so that a flood cannot postpone the erasure of the stack.
func (w *Worker) runJobs() (hasRun bool) {
	for range maxWaitingJobs {
		newest := w.takeNewestJob()
		if newest == nil {
			break
		}
		newest.task.Run()
		if newest.hasOneOwner.Swap(true) {
			newest.task.Erase()
		}
		hasRun = true
	}
	return hasRun
}

func (w *Worker) takeNewestJob() (newest *job) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if count := len(w.waitingJobs); count > 0 {
		newest = w.waitingJobs[count-1]
		w.waitingJobs = slices.Delete(w.waitingJobs, count-1, count)
	}
	return newest
}

// removeJob reports whether cancelled was still waiting.
func (w *Worker) removeJob(cancelled *job) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(w.waitingJobs, cancelled)
	if index >= 0 {
		w.waitingJobs = slices.Delete(w.waitingJobs, index, index+1)
	}
	return index >= 0
}

// IsComplete implements link.Job.
func (j *job) IsComplete() bool { return j.hasOneOwner.Load() }

// TakeTask implements link.Job.
func (j *job) TakeTask() node.Task {
	if j.hasOneOwner.Swap(true) {
		return j.task
	}
	if j.worker.removeJob(j) {
		j.task.Erase()
	}
	return nil
}
