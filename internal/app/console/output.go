package console

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// InterruptibleOutput keeps a blocked or closed output from preventing the hang-up at the end of a session.
type InterruptibleOutput struct {
	output      io.Writer
	interrupted <-chan struct{}
	interrupt   func()

	mutex sync.Mutex
	// isAbandoned is set after a write has failed or timed out.
	isAbandoned bool
	err         error
}

// NewInterruptibleOutput returns a writer that waits for output until ctx ends, and from then on for at most
// timing.LogFlushTimeout. It calls interrupt if a write fails. After a timeout or failure all writes fail.
func NewInterruptibleOutput(ctx context.Context, output io.Writer, interrupt func()) *InterruptibleOutput {
	return &InterruptibleOutput{output: output, interrupted: ctx.Done(), interrupt: interrupt}
}

// errOutputAbandoned is the result of a write that may not have reached the output.
var errOutputAbandoned = errors.New("the output has failed or timed out")

// Write fails with errOutputAbandoned. GetError reports the cause.
func (o *InterruptibleOutput) Write(data []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isAbandoned {
		return 0, errOutputAbandoned
	}
	result, copied := make(chan error, 1), bytes.Clone(data)
	go func() { // Nothing can interrupt a write to standard output.
		_, err := o.output.Write(copied)
		result <- err
	}()
	select {
	case err := <-result:
		if err != nil {
			o.isAbandoned, o.err = true, fmt.Errorf("write the output: %w", err)
			o.interrupt()
		}
	case <-o.interrupted:
		select {
		case err := <-result:
			o.isAbandoned = err != nil
		case <-time.After(timing.LogFlushTimeout):
			o.isAbandoned = true
		}
	}
	if o.isAbandoned {
		return 0, errOutputAbandoned
	}
	return len(data), nil
}

// GetError returns the error of the write that has ended the session, or nil.
func (o *InterruptibleOutput) GetError() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.err
}
