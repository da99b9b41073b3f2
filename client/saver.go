package client

import (
	"errors"
	"log/slog"
	"maps"
	"math"
	"sync"
	"time"
)

const minSaveRetryInterval = time.Second

// saver writes records in the background, so that a slow storage delays no packet and no ring. Only the latest version of each
// record is written, and a failed write is repeated. See journal/background-profile-writes.md.
type saver struct {
	logger *slog.Logger
	timer  *time.Timer

	// writeMutex is held during each write, and guards isClosed and isFailing.
	writeMutex          sync.Mutex
	isClosed, isFailing bool

	// mutex guards pending, and is never held during a write.
	mutex sync.Mutex
	// pending holds the next write of each record, by name.
	pending map[string]func() error
}

func newSaver(logger *slog.Logger) *saver {
	s := &saver{logger: logger, pending: map[string]func() error{}}
	s.timer = time.AfterFunc(math.MaxInt64, func() { _ = s.flush() })
	return s
}

// scheduleWrite replaces any pending write of the record with name.
func (s *saver) scheduleWrite(name string, write func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending[name] = write
	s.timer.Reset(0)
}

// flush returns when each write that was scheduled before it has completed or failed. It returns the errors by record name.
func (s *saver) flush() map[string]error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.mutex.Lock()
	writes := s.pending
	s.pending = map[string]func() error{}
	s.mutex.Unlock()

	failures, startTime := map[string]error{}, time.Now()
	for name, write := range writes {
		err := write()
		if err == nil {
			delete(writes, name)
			continue
		}
		failures[name] = err
		if !s.isFailing && !errors.Is(err, ErrProfileChanged) {
			s.logger.Warn("cannot save the phone's state; the phone will try again", "record", name, "error", err)
		}
	}
	s.isFailing = len(failures) > 0
	if s.isFailing {
		s.scheduleRetry(writes, max(minSaveRetryInterval, time.Since(startTime)))
	}
	return failures
}

// scheduleRetry keeps each of failedWrites that no newer write has replaced.
func (s *saver) scheduleRetry(failedWrites map[string]func() error, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.Copy(failedWrites, s.pending)
	s.pending = failedWrites
	s.timer.Reset(delay)
}

// close tries the pending writes once more. No write starts after it has returned.
func (s *saver) close() {
	s.flush()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isClosed = true
	s.timer.Stop()
}
