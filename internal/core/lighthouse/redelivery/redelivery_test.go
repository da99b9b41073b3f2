package redelivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func listRedelivered(log *Log, recipient identity.ID, version, tenure uint64) (bodies string) {
	log.Redeliver(&recipient, version, tenure, func(_ *Message, body []byte) { bodies += string(body) })
	return bodies
}

func TestMessagesFollowARoamOnceWithinTheirWindow(t *testing.T) {
	var log Log
	now := clock.Time(time.Hour)
	for index, body := range []string{"a", "b", "c", "d"} {
		log.Add(now.Add(time.Duration(index/2)*time.Second), &identity.ID{byte(index % 2)}, Message{Version: 1, Tenure: 1}, []byte(body))
	}
	next := log.Advance(now.Add(timing.RedeliveryWindow))
	require.Empty(t, listRedelivered(&log, identity.ID{0}, 2, 2), "another tenure")
	require.Equal(t, "ac", listRedelivered(&log, identity.ID{0}, 2, 1))
	require.Empty(t, listRedelivered(&log, identity.ID{0}, 2, 1), "the same version")
	next = log.Advance(next)
	require.Equal(t, "d", listRedelivered(&log, identity.ID{1}, 2, 1))
	require.Equal(t, clock.Never, log.Advance(next))
	require.Zero(t, log.byRecipient.Len())
	for free := log.free; free != nil; free = free.next {
		require.Equal(t, entry{next: free.next}, *free)
	}
}

func TestFloodToOneRecipientLeavesRoomForOthers(t *testing.T) {
	var log Log
	for range maxMessageCount {
		log.Add(0, &identity.ID{0}, Message{}, []byte("a"))
	}
	log.Add(0, &identity.ID{1}, Message{}, []byte("b"))
	require.Len(t, listRedelivered(&log, identity.ID{0}, 1, 0), maxMessagesPerRecipient)
	require.Equal(t, "b", listRedelivered(&log, identity.ID{1}, 1, 0))
}
