package console

import (
	"bytes"
	"io"
	"sync"
)

const controlC = 0x03

// interruptReader reads a raw terminal ahead of its consumer, so that Control-C acts although earlier lines wait.
type interruptReader struct {
	changed *sync.Cond
	unread  bytes.Buffer
	err     error
}

// newInterruptReader calls interrupt for Control-C, and preserves all bytes. Its goroutine ends with an error of input.
func newInterruptReader(input io.Reader, interrupt func()) io.Reader {
	r := &interruptReader{changed: sync.NewCond(&sync.Mutex{})}
	go func() {
		buffer := make([]byte, bytes.MinRead)
		for {
			size, err := input.Read(buffer)
			if bytes.IndexByte(buffer[:size], controlC) >= 0 {
				interrupt()
			}
			r.changed.L.Lock()
			r.unread.Write(buffer[:size])
			r.err = err
			r.changed.L.Unlock()
			r.changed.Signal()
			if err != nil {
				return
			}
		}
	}()
	return r
}

func (r *interruptReader) Read(buffer []byte) (int, error) {
	r.changed.L.Lock()
	defer r.changed.L.Unlock()
	for r.unread.Len() == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.changed.Wait()
	}
	return r.unread.Read(buffer)
}
