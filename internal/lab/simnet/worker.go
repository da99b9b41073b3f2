package simnet

import (
	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/node"
)

// inlineWorker implements link.Worker. It runs each task when its frame arrives, in no virtual time.
type inlineWorker struct{ source node.TaskSource }

func (w inlineWorker) StartJob(frame node.Frame) link.Job {
	task := w.source.NewTask(frame)
	if task == nil {
		return nil
	}
	task.Run()
	return completeJob{task}
}

type completeJob struct{ task node.Task }

func (completeJob) IsComplete() bool { return true }

func (j completeJob) TakeTask() node.Task { return j.task }
