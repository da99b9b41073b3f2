package hotline

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The table is the profile's client.ApplicationRecord, so it is encrypted and wiped with the profile. It holds fileHeader, the
// records as a CBOR sequence, and the SHA-256 of both.
const fileHeader = "mist hotline 2\n"

var errWriteTimeout = fmt.Errorf("the write has not completed within %s", timing.HotlineWriteTimeout)

// store is the progress of the writes of the table.
type store struct {
	// revision counts the changes of the table, and storedRevision those that are durable.
	revision, storedRevision uint64
	// err is that of the latest write.
	err           error
	writeRequests chan struct{}
	// presences holds that of each operator in the file.
	presences map[string]hotline.Presence
}

func (s *store) recordPresences(records []queue.Record) {
	s.presences = map[string]hotline.Presence{}
	for _, record := range records {
		if record.Operator != nil {
			s.presences[record.Operator.Address] = record.Operator.Presence
		}
	}
}

// hasStoredPresence reports whether a restart would give the operator with address that presence.
func (h *Hotline) hasStoredPresence(address string, presence hotline.Presence) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.store.presences[address] == presence
}

func appendRecord(destination []byte, record queue.Record) []byte {
	encoded, _ := cbor.Marshal(record) // Every field has an encoding.
	return append(destination, encoded...)
}

func parseRecords(data []byte) (records []queue.Record, err error) {
	for len(data) > 0 {
		var record queue.Record
		if data, err = cbor.UnmarshalFirst(data, &record); err != nil {
			return nil, err
		}
		if !record.IsValid() {
			return nil, fmt.Errorf("record %d is not exactly one of a wait, a callback and an operator", len(records)+1)
		}
		records = append(records, record)
	}
	return records, nil
}

func encodeFile(records []queue.Record) []byte {
	contents := []byte(fileHeader)
	for _, record := range records {
		contents = appendRecord(contents, record)
	}
	checksum := sha256.Sum256(contents)
	return append(contents, checksum[:]...)
}

func parseFile(contents []byte) ([]queue.Record, error) {
	size := len(contents) - sha256.Size
	switch isVersion1 := bytes.HasPrefix(contents, []byte(version1Header)); {
	case !isVersion1 && !bytes.HasPrefix(contents, []byte(fileHeader)):
		return nil, errors.New("file is corrupt, or belongs to another program or a newer version")
	case size < len(fileHeader) || sha256.Sum256(contents[:size]) != [sha256.Size]byte(contents[size:]):
		return nil, errors.New("file is corrupt")
	case isVersion1:
		return parseVersion1Records(contents[len(version1Header):size])
	default:
		return parseRecords(contents[len(fileHeader):size])
	}
}

func readTable(profile *client.Profile) (*queue.Table, error) {
	table := queue.NewTable()
	contents, err := profile.GetStorage().Read(client.ApplicationRecord)
	if errors.Is(err, fs.ErrNotExist) {
		return table, nil
	} else if err != nil {
		return nil, err
	}
	records, err := parseFile(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; without it the hotline has only the callback requests of its standby", filepath.Join(profile.GetDirectory(), client.ApplicationRecord), err)
	}
	for _, record := range records {
		table.Merge(record)
	}
	return table, nil
}

// publishChanges passes changes of the table to the store and the replicas. It needs the mutex.
func (h *Hotline) publishChanges(changes []queue.Record) {
	if len(changes) == 0 {
		return
	}
	h.store.revision++
	signalOnce(h.store.writeRequests)
	for _, r := range h.replicas {
		r.addRecords(changes)
	}
}

func signalOnce(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// signalProgress needs the mutex.
func (h *Hotline) signalProgress() {
	close(h.progress)
	h.progress = make(chan struct{})
}

// writeContinuously writes the whole table after its changes, so one write serves all that arrived during the previous one.
// It also writes every minute, which erases expired records and repeats a failed write.
func (h *Hotline) writeContinuously(ctx context.Context) {
	ticker := time.NewTicker(time.Minute)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-h.store.writeRequests:
		case <-ticker.C:
		case <-ctx.Done():
		}
		h.writeTable()
		select {
		case <-time.After(timing.HotlineTick):
		case <-ctx.Done():
		}
	}
	h.writeTable()
}

func (h *Hotline) writeTable() {
	h.mutex.Lock()
	h.table.RemoveExpired(time.Now())
	revision, records := h.store.revision, h.table.ListRecords()
	h.mutex.Unlock()
	result := make(chan error, 1)
	go func() { result <- h.config.Profile.GetStorage().Write(client.ApplicationRecord, encodeFile(records)) }()
	select {
	case err := <-result:
		h.recordWrite(revision, records, err)
	case <-time.After(timing.HotlineWriteTimeout):
		h.recordWrite(revision, records, errWriteTimeout)
		h.recordWrite(revision, records, <-result)
	}
}

func (h *Hotline) recordWrite(revision uint64, records []queue.Record, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil {
		h.store.storedRevision = revision
		h.store.recordPresences(records)
	} else if h.store.err == nil {
		h.config.Logger.Error("cannot store the queue, so callback requests and sign-ins are not confirmed", "error", err)
	}
	h.store.err = err
	h.signalProgress()
}

// waitUntilStored waits until the table's present state is durable here, and its confirmed records at each standby that stays connected.
func (h *Hotline) waitUntilStored(ctx context.Context) error {
	h.mutex.Lock()
	targets := map[*replica]uint64{}
	for _, r := range h.replicas {
		targets[r] = r.addedCount
	}
	h.mutex.Unlock()
	if err := h.waitUntilWritten(ctx); err != nil {
		return err
	}
	return h.waitUntil(ctx, func() bool {
		return !slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.storedCount < targets[r] })
	})
}

// waitUntilWritten waits until the table's present state is durable here.
func (h *Hotline) waitUntilWritten(ctx context.Context) (writeErr error) {
	h.mutex.Lock()
	revision := h.store.revision
	if h.store.err != nil {
		signalOnce(h.store.writeRequests)
	}
	h.mutex.Unlock()
	err := h.waitUntil(ctx, func() bool {
		if h.store.storedRevision >= revision {
			return true
		}
		writeErr = h.store.err
		return writeErr != nil
	})
	return errors.Join(err, writeErr)
}

// waitUntil evaluates condition with the mutex held, after each signalProgress.
func (h *Hotline) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		h.mutex.Lock()
		isTrue, progress := condition(), h.progress
		h.mutex.Unlock()
		if isTrue {
			return nil
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
