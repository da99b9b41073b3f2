package link

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// recordingWorker accepts every frame, and records its payload.
type recordingWorker struct {
	jobs     []*testJob
	payloads []string
}

func (w *recordingWorker) StartJob(frame node.Frame) Job {
	job := &testJob{isComplete: true}
	w.jobs, w.payloads = append(w.jobs, job), append(w.payloads, string(frame.Payload))
	return job
}

func TestFragmentedFramesLeaveNoJobUnerased(t *testing.T) {
	n, spine, _ := newWorkerNetwork(t)
	worker := new(recordingWorker)
	spine.SetWorker(worker)
	signalingPayload := strings.Repeat("s", node.MaxSignalingPayload)
	require.Greater(t, len(signalingPayload), MaxPacketSize)
	require.True(t, n.relay.send(spine, wire.ClassRegister, signalingPayload))
	require.True(t, n.relay.send(spine, wire.ClassControl, strings.Repeat("c", 3*maxFragmentSize)))
	n.runUntil(func() bool { return len(spine.frames) == 2 })
	require.Equal(t, []string{signalingPayload}, worker.payloads)
	require.True(t, worker.jobs[0].isTaken && worker.jobs[0].isErased)
}
