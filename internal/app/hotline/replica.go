package hotline

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Two instances replicate in a call, in which they send batches of records in turn. Each first sends its whole table, so one that
// was active earlier returns what only it has stored. A batch confirms that the previous one is durable.

// replica is this instance's end of such a call.
type replica struct {
	// urgent holds the records for which a phone waits, and bulk the others.
	urgent, bulk []queue.Record
	// addedCount, sentCount and storedCount number the urgent records.
	addedCount, sentCount, storedCount uint64
	// added receives a value after each new record.
	added chan struct{}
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
	r.sentCount = r.addedCount - uint64(len(r.urgent))
	return batch
}

// replicate runs until the call fails or ctx ends, and then hangs up. merge applies the other instance's records. The active
// instance sends the first batch, and paces the exchange.
func (h *Hotline) replicate(ctx context.Context, call *client.Call, isActive bool, merge func([]queue.Record)) {
	r := &replica{added: make(chan struct{}, 1)}
	h.mutex.Lock()
	r.bulk, h.replicas = h.table.ListRecords(), append(h.replicas, r)
	h.mutex.Unlock()
	defer func() {
		h.mutex.Lock()
		h.replicas = slices.DeleteFunc(h.replicas, func(other *replica) bool { return other == r })
		h.signalProgress()
		h.mutex.Unlock()
		ended, cancel := context.WithCancel(ctx)
		cancel()
		_ = call.HangUp(ended) // Its only error is that of the context.
	}()
	for mustSend := isActive; ; mustSend = true {
		if mustSend {
			h.mutex.Lock()
			batch := r.takeBatch()
			h.mutex.Unlock()
			if call.SendMessage(batch) != nil {
				return
			}
		}
		nextTime := time.Now().Add(timing.ReplicationInterval)
		recordCount, err := h.receiveBatch(ctx, call, r, merge)
		if err != nil {
			return
		}
		if isActive {
			r.waitForTurn(ctx, nextTime, recordCount > 0)
		}
	}
}

// receiveBatch returns when the next batch is durable.
func (h *Hotline) receiveBatch(ctx context.Context, call *client.Call, r *replica, merge func([]queue.Record)) (recordCount int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timing.StandbyTimeout)
	defer cancel()
	batch, err := call.ReceiveMessage(ctx)
	if err != nil {
		return 0, err
	}
	records, err := parseRecords(batch)
	if err != nil {
		h.config.Logger.Error("cannot read the records of the other instance", "error", err)
		return 0, err
	}
	h.mutex.Lock()
	r.storedCount = r.sentCount
	h.signalProgress()
	h.mutex.Unlock()
	if len(records) == 0 {
		return 0, nil
	}
	merge(records)
	return len(records), h.waitUntilWritten(ctx)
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
	t.answerCall(call, hotline.Message{Kind: hotline.KindVerdict, Verdict: hotline.VerdictAccepted})
	t.replicate(t.ctx, call, true, func(records []queue.Record) {
		t.updateQueue(func(now time.Time) {
			for _, record := range records {
				t.queue.Merge(now, record)
			}
		})
	})
}
