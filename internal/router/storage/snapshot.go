package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// SnapshotFile is the production node.SnapshotStore: one file with one envelope. It reports a failed write, and repeats it.
type SnapshotFile struct {
	path   string
	logger *slog.Logger
	// queue holds the latest snapshot that the writer has not taken.
	queue chan []byte
	done  chan struct{}
	// failure is the error of the latest write, and writeStartTime is nil unless a write is in progress.
	failure        atomic.Pointer[error]
	writeStartTime atomic.Pointer[time.Time]
}

// OpenSnapshotFile starts the writer of the file at path. One goroutine calls all methods.
func OpenSnapshotFile(path string, logger *slog.Logger) *SnapshotFile {
	f := &SnapshotFile{path: path, logger: logger, queue: make(chan []byte, 1), done: make(chan struct{})}
	go f.runWriter()
	return f
}

// Load implements node.SnapshotStore.
func (f *SnapshotFile) Load() []byte {
	envelope, err := os.ReadFile(f.path)
	if err == nil && !isIntact(0, envelope) {
		err = errors.New(f.path + ": the checksum is wrong")
	}
	if err == nil {
		return envelope[envelopeSize:]
	}
	if !errors.Is(err, fs.ErrNotExist) {
		f.logger.Error("starting without a snapshot", logging.KeyCause, err.Error())
	}
	return nil
}

// Save implements node.SnapshotStore.
func (f *SnapshotFile) Save(snapshot []byte) {
	select {
	case <-f.queue:
	default:
	}
	f.queue <- snapshot
}

// Close writes the latest snapshot. No other method may follow it.
func (f *SnapshotFile) Close() {
	close(f.queue)
	<-f.done
}

// GetFailure tells why the file lacks the latest snapshot. It returns nil unless a write has failed or is blocked.
func (f *SnapshotFile) GetFailure() error {
	if startTime := f.writeStartTime.Load(); startTime != nil && time.Since(*startTime) >= timing.SnapshotStallTimeout {
		return fmt.Errorf("the write of %s has not finished within %s", f.path, timing.SnapshotStallTimeout)
	}
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (f *SnapshotFile) runWriter() {
	defer close(f.done)
	var unwritten []byte
	var retry <-chan time.Time
	for isOpen := true; isOpen; {
		var snapshot []byte
		select {
		case snapshot, isOpen = <-f.queue:
			if isOpen {
				unwritten = sealEnvelope(0, 0, snapshot)
			}
		case <-retry:
		}
		if unwritten == nil || f.writeEnvelope(unwritten) == nil {
			unwritten, retry = nil, nil
		} else {
			retry = time.After(timing.SnapshotRetryInterval)
		}
	}
}

// writeEnvelope logs only the first of consecutive failures.
func (f *SnapshotFile) writeEnvelope(envelope []byte) error {
	f.writeStartTime.Store(new(time.Now()))
	defer f.writeStartTime.Store(nil)
	err := os.MkdirAll(filepath.Dir(f.path), 0o700)
	if err == nil {
		err = textfile.WritePrivate(f.path, envelope)
	}
	if previous := f.failure.Swap(&err); err != nil && (previous == nil || *previous == nil) {
		f.logger.Error("saving a snapshot failed", logging.KeyCause, err.Error())
	}
	return err
}
