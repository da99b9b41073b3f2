package eventloop

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/node"
)

// testTask is its own node.TaskSource.
type testTask struct {
	run func()
	// isErased is no atomic, so that the race detector sees an erasure during Run.
	isErased     bool
	erasureCount atomic.Int32
}

func (t *testTask) NewTask(node.Frame) node.Task { return t }

func (t *testTask) Run() {
	if t.run != nil {
		t.run()
	}
	if t.isErased {
		panic("the task was erased before the end of Run")
	}
}

func (t *testTask) Erase() {
	t.isErased = true
	t.erasureCount.Add(1)
}

// startWorker returns a running Worker, and the number of times that it has woken the loop.
func startWorker(t *testing.T) (*Worker, *atomic.Int32) {
	var wakeCount atomic.Int32
	var running sync.WaitGroup
	worker := newWorker(nil, func() bool { return true }, func() { wakeCount.Add(1) })
	running.Go(func() { worker.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return worker, &wakeCount
}

func startTask(worker *Worker, task *testTask) link.Job {
	worker.source = task
	return worker.StartJob(node.Frame{})
}

func TestWorkerWakesTheLoopForACompleteTask(t *testing.T) {
	worker, wakeCount := startWorker(t)
	task := new(testTask)
	job := startTask(worker, task)
	waitUntil(t, func() bool { return wakeCount.Load() == 1 })
	require.True(t, job.IsComplete())
	require.Same(t, task, job.TakeTask())
	require.Zero(t, task.erasureCount.Load())
}

func TestWorkerWithoutASpareCPUCreatesNoTask(t *testing.T) {
	require.Nil(t, newWorker(nil, func() bool { return false }, nil).StartJob(node.Frame{}))
}

func TestWorkerErasesTheTasksThatTheLoopDoesNotGet(t *testing.T) {
	worker, _ := startWorker(t)
	started, release := make(chan struct{}), make(chan struct{})
	running := &testTask{run: func() { close(started); <-release }}
	runningJob := startTask(worker, running)
	<-started
	var waiting [maxWaitingJobs + 1]testTask
	var jobs []link.Job
	for index := range waiting {
		jobs = append(jobs, startTask(worker, &waiting[index]))
	}
	require.Nil(t, jobs[maxWaitingJobs])
	require.Nil(t, jobs[0].TakeTask())
	require.Nil(t, runningJob.TakeTask())
	require.True(t, waiting[0].isErased && waiting[maxWaitingJobs].isErased && !waiting[1].isErased && !running.isErased)
	close(release)
	waitUntil(t, func() bool { return running.erasureCount.Load() == 1 && jobs[1].IsComplete() })
}

func TestEachTaskIsErasedOnceWhenTheLoopRacesTheWorker(t *testing.T) {
	worker, _ := startWorker(t)
	tasks := make([]testTask, 5000)
	for index := range tasks {
		tasks[index].run = runtime.Gosched
		job := startTask(worker, &tasks[index])
		for range index % 4 {
			runtime.Gosched()
		}
		if task := job.TakeTask(); task != nil {
			task.Erase()
		}
	}
	waitUntil(t, func() bool {
		for index := range tasks {
			if tasks[index].erasureCount.Load() != 1 {
				return false
			}
		}
		return true
	})
}

// markTaskStack is markStack for the depth of a task.
//
//go:noinline
func markTaskStack() int64 {
	var frame [24 << 10]byte
	return copyMarker(frame[:])
}

func TestWorkerErasesItsStack(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // Unlike a router, this process may shrink stacks.
	memory, err := os.Open("/proc/self/mem")
	require.NoError(t, err)
	defer memory.Close()
	var address int64
	isMarked := func() bool {
		contents := make([]byte, len(stackMarker))
		_, _ = memory.ReadAt(contents, address)
		return bytes.Equal(contents, []byte(stackMarker))
	}
	worker, _ := startWorker(t)
	wasMarked := false
	job := startTask(worker, &testTask{run: func() { address = markTaskStack(); wasMarked = isMarked() }})
	waitUntil(t, job.IsComplete)
	require.True(t, wasMarked)
	waitUntil(t, func() bool { return !isMarked() })
}
