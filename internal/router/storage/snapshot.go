package storage

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/core/logging"
)

// SnapshotFile is the production node.SnapshotStore: one file with one envelope. It logs every failure and continues.
type SnapshotFile struct {
	path   string
	logger *slog.Logger
	// queue holds the latest snapshot that the writer has not taken.
	queue chan []byte
	done  chan struct{}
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

func (f *SnapshotFile) runWriter() {
	defer close(f.done)
	for snapshot := range f.queue {
		err := os.MkdirAll(filepath.Dir(f.path), 0o700)
		if err == nil {
			err = textfile.WritePrivate(f.path, sealEnvelope(0, 0, snapshot))
		}
		if err != nil {
			f.logger.Error("saving a snapshot failed", logging.KeyCause, err.Error())
		}
	}
}
