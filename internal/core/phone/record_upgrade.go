package phone

import "github.com/vanterra/mist/internal/protocol/codec"

// UpgradeRecord returns a record for Wake in the current format, which erases the calls and times that earlier formats held.
// A damaged record of an earlier format becomes empty, which Wake refuses too.
func UpgradeRecord(record []byte) []byte {
	if len(record) == 0 || record[0] >= savedStateFormat {
		return record
	}
	var saved savedState
	if !saved.parse(record) {
		return nil
	}
	saved.format = savedStateFormat
	return codec.Append(nil, saved.transcode)
}
