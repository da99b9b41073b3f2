package enrollment

import (
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
)

const issueTimeOptionType, issueTimeSize = codec.OptionBit | 0x13, 8

// AppendIssueTime appends the time by which the issuer has decided, as an optional field of a Reply.
func AppendIssueTime(destination []byte, issueTime time.Time) []byte {
	return codec.AppendOption(destination, issueTimeOptionType, binary.BigEndian.AppendUint64(nil, uint64(issueTime.Unix())))
}

// GetIssueTime returns the time among the optional fields of message, or the zero time if it has none.
func GetIssueTime(message []byte) time.Time {
	value, _ := codec.FindOption(message, issueTimeOptionType)
	if len(value) != issueTimeSize {
		return time.Time{}
	}
	return time.Unix(int64(binary.BigEndian.Uint64(value)), 0)
}
