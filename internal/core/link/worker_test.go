package link

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// testWorker accepts the frames whose payload starts with "job", and runs nothing by itself.
type testWorker struct{ jobs []*testJob }

// testJob is its own node.Task.
type testJob struct{ isComplete, isTaken, isErased bool }

func (w *testWorker) StartJob(frame node.Frame) Job {
	if !bytes.HasPrefix(frame.Payload, []byte("job")) {
		return nil
	}
	w.jobs = append(w.jobs, new(testJob))
	return w.jobs[len(w.jobs)-1]
}

func (j *testJob) IsComplete() bool { return j.isComplete }
func (j *testJob) Run()             { j.isComplete = true }
func (j *testJob) Erase()           { j.isErased = true }

func (j *testJob) TakeTask() node.Task {
	j.isTaken = true
	if !j.isComplete {
		return nil
	}
	return j
}

func newWorkerNetwork(t *testing.T) (*testNetwork, *testRouter, *testWorker) {
	n, worker := newTestNetwork(t, 40*time.Millisecond), new(testWorker)
	n.spines[0].SetWorker(worker)
	return n, n.spines[0], worker
}

func (r *testRouter) listPayloads() (payloads []string) {
	for _, frame := range r.frames {
		payloads = append(payloads, string(frame.Payload))
	}
	return payloads
}

func TestFramesOfAClassKeepTheirOrderWhileATaskRuns(t *testing.T) {
	n, spine, worker := newWorkerNetwork(t)
	for _, payload := range []string{"job 1", "plain", "job 2"} {
		n.relay.send(spine, wire.ClassRegister, payload)
	}
	n.relay.send(spine, wire.ClassInvite, "other class")
	n.runUntil(func() bool { return len(worker.jobs) == 2 })
	worker.jobs[1].Run()
	_, _ = spine.Step(spine)
	require.Equal(t, []string{"other class"}, spine.listPayloads())

	worker.jobs[0].Run()
	_, _ = spine.Step(spine)
	require.Equal(t, []string{"other class", "job 1", "plain", "job 2"}, spine.listPayloads())
	require.Same(t, worker.jobs[0], spine.frames[1].Task)
	require.Nil(t, spine.frames[2].Task)
	require.Same(t, worker.jobs[1], spine.frames[3].Task)
	require.True(t, worker.jobs[0].isErased && worker.jobs[1].isErased)
}

func TestStalledWorkerDelaysFramesByOneWaitInAll(t *testing.T) {
	n, spine, worker := newWorkerNetwork(t)
	const frameCount = 50
	for range frameCount {
		n.relay.send(spine, wire.ClassRegister, "job")
	}
	n.runUntil(func() bool { return len(worker.jobs) == frameCount })
	previousStepCount := spine.stepCount
	require.Equal(t, timing.MaxWorkerWait, n.runUntil(func() bool { return len(spine.frames) == frameCount }))
	require.LessOrEqual(t, spine.stepCount, previousStepCount+2, "the mesh polls its worker")
	for index, job := range worker.jobs {
		require.True(t, job.isTaken && !job.isErased && spine.frames[index].Task == nil)
	}
}

func TestFrameThatExpiresDuringItsTaskIsDroppedAndErased(t *testing.T) {
	n, spine, worker := newWorkerNetwork(t)
	n.relay.send(spine, wire.ClassRegister, "job")
	n.runUntil(func() bool { return len(worker.jobs) == 1 })
	spine.isPaused = true
	n.run(timing.FrameLifetime)
	worker.jobs[0].Run()
	_, _ = spine.Step(spine)
	require.Empty(t, spine.frames)
	require.True(t, worker.jobs[0].isErased)
}

func TestOverloadShowsInTheQueueDelayBesideAWorker(t *testing.T) {
	n, spine, _ := newWorkerNetwork(t)
	spine.frameCost = 2 * time.Millisecond
	n.runEach(500*time.Millisecond, func() { n.relay.send(spine, wire.ClassRegister, "job") })
	require.Greater(t, spine.GetQueueDelay(), timing.InteriorAdmissionTarget)
}
