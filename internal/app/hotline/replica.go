package hotline

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Two instances replicate in a call, in which they send batches of records in turn. Each first sends its whole table, so one that
// was active earlier returns what only it has stored. A batch confirms that the previous one is durable.

// The values of a batch's first byte besides zero. The records follow it.
const (
	// batchFollowsTable means that the sender has now sent its whole table.
	batchFollowsTable = iota + 1
	// batchEndsCall confirms nothing, and makes its receiver hang up.
	batchEndsCall
)

// replica is this instance's end of such a call.
type replica struct {
	// urgent holds the records for which a phone waits, and bulk the others.
	urgent, bulk []queue.Record
	// addedCount, sentCount and storedCount number the urgent records.
	addedCount, sentCount, storedCount uint64
	// tableCount is the number of records of the initial table that are still in bulk.
	tableCount int
	// isSynchronized is set once each instance has stored the other's table.
	isSynchronized bool
	// added receives a value after each new record.
	added chan struct{}
}

func newReplica(table *queue.Table) *replica {
	records := table.ListRecords()
	return &replica{bulk: records, tableCount: len(records), added: make(chan struct{}, 1)}
}

func (r *replica) addRecords(records []queue.Record) {
	for _, record := range records {
		if record.IsConfirmed() {
			r.urgent, r.addedCount = append(r.urgent, record), r.addedCount+1
		} else {
			r.bulk = append(r.bulk, record)
		}
	}
	signalOnce(r.added)
}

// takeBatch removes the records that fit in one message.
func (r *replica) takeBatch() (batch []byte) {
	batch = []byte{0}
	bulkCount := len(r.bulk)
	for _, records := range []*[]queue.Record{&r.urgent, &r.bulk} {
		for len(*records) > 0 {
			extended := appendRecord(batch, (*records)[0])
			if len(extended) > client.MaxMessageSize {
				signalOnce(r.added)
				break
			}
			batch, *records = extended, (*records)[1:]
		}
	}
	r.sentCount, r.tableCount = r.addedCount-uint64(len(r.urgent)), max(r.tableCount-(bulkCount-len(r.bulk)), 0)
	if r.tableCount == 0 {
		batch[0] = batchFollowsTable
	}
	return batch
}

func parseBatch(batch []byte) (records []queue.Record, followsTable bool, err error) {
	if len(batch) == 0 || batch[0] > batchFollowsTable {
		return nil, false, errors.New("the batch has an unknown format; run the same version on both machines")
	}
	records, err = parseRecords(batch[1:])
	return records, batch[0] == batchFollowsTable, err
}

// replicate runs until the call fails or ctx ends. merge applies the other instance's records. The active instance sends the first
// batch, and paces the exchange. exchangeTime is that of the call's setup, and the result is that of the last batch. The error is
// context.DeadlineExceeded if a batch is overdue.
func (h *Hotline) replicate(ctx context.Context, call *client.Call, isActive bool, exchangeTime time.Duration, merge func([]queue.Record)) (time.Duration, error) {
	h.mutex.Lock()
	r := newReplica(h.table)
	h.replicas = append(h.replicas, r)
	h.mutex.Unlock()
	defer func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.replicas = slices.DeleteFunc(h.replicas, func(other *replica) bool { return other == r })
		h.signalProgress()
	}()
	for mustSend, hasSentTable := isActive, false; ; mustSend = true {
		if mustSend {
			h.mutex.Lock()
			batch := r.takeBatch()
			h.mutex.Unlock()
			if err := call.SendMessage(batch); err != nil {
				return exchangeTime, err
			}
			hasSentTable = batch[0] == batchFollowsTable
		}
		startTime := time.Now()
		receiveCtx, cancel := context.WithTimeout(ctx, timing.GetStandbyTimeout(exchangeTime))
		batch, err := call.ReceiveMessage(receiveCtx)
		if cancel(); err != nil {
			return exchangeTime, err
		}
		if mustSend {
			exchangeTime = time.Since(startTime)
		}
		recordCount, err := h.storeBatch(ctx, r, batch, hasSentTable, merge)
		if err != nil {
			return exchangeTime, err
		}
		if isActive {
			r.waitForTurn(ctx, startTime.Add(timing.ReplicationInterval), recordCount > 0)
		}
	}
}

// storeBatch returns when batch is durable. hasSentTable means that it confirms the last record of this instance's table.
func (h *Hotline) storeBatch(ctx context.Context, r *replica, batch []byte, hasSentTable bool, merge func([]queue.Record)) (recordCount int, _ error) {
	if bytes.Equal(batch, []byte{batchEndsCall}) {
		return 0, client.ErrCallEnded
	}
	records, followsTable, err := parseBatch(batch)
	if err != nil {
		h.config.Logger.Error("cannot read the records of the other instance", "error", err)
		return 0, err
	}
	h.mutex.Lock()
	r.storedCount = r.sentCount
	h.signalProgress()
	h.mutex.Unlock()
	if len(records) > 0 {
		others, err := h.mergeSettings(records)
		if err != nil {
			h.config.Logger.Error("cannot store the blocks of the other instance in the profile's contacts file")
			return 0, err
		}
		merge(others)
		if err := h.waitUntilWritten(ctx); err != nil {
			return 0, err
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	r.isSynchronized = followsTable && hasSentTable
	return len(records), nil
}

// hangUp does not wait for the peer.
func hangUp(call *client.Call) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = call.HangUp(ended) // Its only error is that of the context.
}

// waitForTurn waits until nextTime, and then for a record or the heartbeat unless the other instance may have more.
func (r *replica) waitForTurn(ctx context.Context, nextTime time.Time, hasMore bool) {
	sleep(ctx, time.Until(nextTime))
	if !hasMore {
		select {
		case <-r.added:
		case <-time.After(timing.ReplicationHeartbeat):
		case <-ctx.Done():
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

func (t *term) serveStandby(call *client.Call) {
	t.lastStandby.Store(new(call.GetPeer().Address))
	answer, startTime := hotline.Message{Kind: hotline.KindVerdict, Verdict: hotline.VerdictAccepted}, time.Now()
	if profile := t.config.StandbyProfile; profile != nil {
		answer.Data = []byte(profile.GetAddress().String())
	}
	t.answerCall(call, answer)
	defer hangUp(call)
	_, _ = t.replicate(t.ctx, call, true, time.Since(startTime), func(records []queue.Record) {
		t.updateQueue(func(now time.Time) {
			for _, record := range records {
				t.queue.Merge(now, record)
			}
		})
	})
}
