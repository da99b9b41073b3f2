package client

import (
	"bytes"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// shownCallsRetention includes the timing.ReadLease for which an attempt can still start ringing at a displaced device.
const shownCallsRetention = timing.CallMemoryRetention + timing.ReadLease

// saveShownCalls keeps the record of phone.EventShownCalls, so that the next process reports none of them as missed.
func (p *Phone) saveShownCalls(now clock.Time, event *phone.Event) {
	p.store.state.ShownCalls = newSavedRecord(now, event.Data)
	p.store.state.BindingVersion = max(p.store.state.BindingVersion, event.Version)
	p.warnIfUnsaved(p.store.saveState())
}

// refreshShownCalls replaces the record before the process may exit, because the time at which saveShownCalls wrote it
// is the exact time of a call. It reports whether a record exists. The caller must then save the state.
func (p *Phone) refreshShownCalls(now clock.Time) bool {
	p.eraseShownCalls(now)
	if p.store.state.ShownCalls == nil {
		return false
	}
	p.store.state.ShownCalls = newSavedRecord(now, p.core.EncodeShownCalls(now))
	return true
}

func (p *Phone) restoreShownCalls(now clock.Time) {
	if saved := p.store.state.ShownCalls; saved != nil {
		_ = p.core.RestoreShownCalls(now, saved.Record, saved.getAge(now, time.Now())) // A damaged record can only repeat a notice.
	}
}

// listRecordsWithCalls returns the records that eraseShownCalls has yet to process.
func (s *deviceState) listRecordsWithCalls() (records []*savedRecord) {
	for _, saved := range []*savedRecord{s.ShownCalls, s.Suspension} {
		if saved != nil && saved.originalRecord == nil {
			records = append(records, saved)
		}
	}
	return records
}

// eraseShownCalls removes the attempts of a record from the profile once all have ended, because they show when the phone last rang.
func (p *Phone) eraseShownCalls(now clock.Time) {
	state, hasChanged := &p.store.state, false
	for _, saved := range state.listRecordsWithCalls() {
		switch {
		case saved.getAge(now, time.Now()) <= shownCallsRetention:
		case saved == state.ShownCalls:
			state.ShownCalls, hasChanged = nil, true
		default:
			saved.originalRecord, saved.Record = append([]byte{}, saved.Record...), phone.EraseSavedCalls(saved.Record)
			hasChanged = hasChanged || !bytes.Equal(saved.Record, saved.originalRecord)
		}
	}
	if hasChanged {
		p.warnIfUnsaved(p.store.saveState())
	}
}
