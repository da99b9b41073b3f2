package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestReceiptsOfARushOfCallbackRequestsTakeFewCalls(t *testing.T) {
	const requestInterval, requestCount, maxCallsPerSecond = 125 * time.Millisecond, 5000, 6
	var callCounts [60]int // One for each minute.
	for index := range requestCount {
		p, now := new(Phone), clock.Time(0).Add(time.Duration(index)*requestInterval)
		p.keepReceipt(now, new(callbackRequest), hotline.Receipt{Interval: timing.GetReceiptInterval(index + 1)}.Encode())
		for r := p.hotline.receipts[Address{}]; r.sendTime.Sub(0) < time.Hour; r.scheduleSend(r.sendTime) {
			callCounts[r.sendTime.Sub(0)/time.Minute]++
			r.Interval = timing.GetReceiptInterval(min(int(r.sendTime.Sub(0)/requestInterval), requestCount))
		}
	}
	for minute, count := range callCounts {
		require.LessOrEqual(t, count, 60*maxCallsPerSecond, "minute %d", minute)
	}
}

func TestOnlyARejectionOfACallbackErasesItsReceipt(t *testing.T) {
	for _, keepsRequest := range []bool{false, true} {
		p := &Phone{calls: map[phone.CallID]*Call{}}
		p.keepReceipt(0, new(callbackRequest), nil)
		call := p.addCall(phone.CallID{}, Peer{})
		call.isCallback, call.keepsCallbackRequest = true, keepsRequest
		call.setResult(Result{OutcomeRejected, ReasonDeclined})
		require.Equal(t, keepsRequest, len(p.hotline.receipts) == 1)
	}
}
