package hotline

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
)

// version1Header starts a file that has one record for each key, which is a wait or a callback.
const version1Header = "mist hotline 1\n"

// The states of a version1Record besides those of a wait.
const (
	version1Callback = queue.StateEnded + 1 + iota
	version1CallbackEnded
)

type version1Record struct {
	_       struct{} `cbor:",toarray"`
	Request *struct {
		_            struct{} `cbor:",toarray"`
		Key          hotline.Key
		State        queue.RequestState
		AttemptCount uint8
		Address      string
	}
	Operator *struct {
		_           struct{} `cbor:",toarray"`
		Address     string
		Revision    int64
		Presence    hotline.Presence
		IsBusy      bool
		IdleTime    int64
		AnsweredKey hotline.Key
	}
}

// convert gives a callback the term zero, so both instances derive the same record, and its answer key stays the same.
func (v *version1Record) convert() (record queue.Record) {
	if o := v.Operator; o != nil {
		record.Operator = &queue.OperatorRecord{Address: o.Address, Revision: o.Revision, Presence: o.Presence, IsBusy: o.IsBusy, IdleTime: o.IdleTime, AnsweredKey: o.AnsweredKey}
	}
	switch r := v.Request; {
	case r == nil:
	case r.State == version1CallbackEnded:
		record.Callback = &queue.CallbackRecord{Key: r.Key, Serial: int64(r.Key)}
	case r.State == version1Callback:
		record.Callback = &queue.CallbackRecord{Key: r.Key, Serial: int64(r.Key), AttemptCount: r.AttemptCount, Address: r.Address}
	default:
		record.Request = &queue.RequestRecord{Key: r.Key, State: r.State, JoinCount: 1}
	}
	return record
}

func parseVersion1Records(data []byte) (records []queue.Record, err error) {
	for len(data) > 0 {
		var stored version1Record
		if data, err = cbor.UnmarshalFirst(data, &stored); err != nil {
			return nil, err
		}
		record := stored.convert()
		if !record.IsValid() {
			return nil, fmt.Errorf("record %d is neither a request nor an operator", len(records)+1)
		}
		records = append(records, record)
	}
	return records, nil
}
