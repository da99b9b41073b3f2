// Package logqueue keeps a program from waiting for the reader of its log.
package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxQueuedWrites bounds the memory that a blocked output takes.
const maxQueuedWrites = 1024

// Writer passes each write to its output from another goroutine. While its queue is full it drops
// writes, and it later reports their number.
type Writer struct {
	mutex        sync.Mutex
	queue        chan []byte
	droppedCount int
	isClosed     bool
	done         chan struct{}
}

// New starts a Writer, which the caller must close.
func New(output io.Writer) *Writer {
	w := &Writer{queue: make(chan []byte, maxQueuedWrites), done: make(chan struct{})}
	go w.copyQueue(output)
	return w
}

func (w *Writer) copyQueue(output io.Writer) {
	defer close(w.done)
	for data := range w.queue {
		_, _ = output.Write(data) // There is no other log for the error.
		if count := w.takeDroppedCount(); count > 0 {
			_, _ = fmt.Fprintf(output, `{"level":"WARN","msg":"the log was blocked","dropped":%d}`+"\n", count)
		}
	}
}

// takeDroppedCount returns zero until the queue is empty, so that the report follows the writes before the gap.
func (w *Writer) takeDroppedCount() (count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) == 0 {
		count, w.droppedCount = w.droppedCount, 0
	}
	return count
}

// Write never blocks or fails.
func (w *Writer) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed {
		select {
		case w.queue <- bytes.Clone(data):
		default:
			w.droppedCount++
		}
	}
	return len(data), nil
}

// Close waits for the queued writes, for at most timing.LogFlushTimeout. Call it once.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.isClosed = true
	close(w.queue)
	w.mutex.Unlock()
	select {
	case <-w.done:
	case <-time.After(timing.LogFlushTimeout):
	}
}
