package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

func TestFullOutboxKeepsARestoredHangupBeforeARejection(t *testing.T) {
	sealed := savedEnd{body: signaling.PadBody([]byte{byte(formResponse)})}
	restored, rejection, hangup := &outgoingEnd{savedEnd: sealed}, &outgoingEnd{savedEnd: sealed, kind: recordReject}, &outgoingEnd{savedEnd: sealed, kind: recordHangup}
	var box outbox
	for _, entry := range []*outgoingEnd{restored, rejection, hangup} {
		box.insert(entry, 2)
	}
	require.Equal(t, []*outgoingEnd{restored, hangup}, box.entries)
}
