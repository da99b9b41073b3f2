package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestRefusedRequestKeepsItsQueuePositionUntilTheAcknowledgment(t *testing.T) {
	const queueWait = 10 * time.Second
	f := newFixture(t)
	// refuseRequest refuses the latest transmission, and returns the time until the next.
	refuseRequest := func(retryAfter time.Duration) time.Duration {
		refusalTime := f.now
		f.refuse(f.takeFrame(wire.ClassRegister), wire.ReasonOverload, retryAfter)
		delay := f.phone.registration.request.timer.Sub(refusalTime)
		f.run(delay + time.Millisecond)
		return delay
	}
	f.login()
	startTime := f.now
	require.GreaterOrEqual(t, refuseRequest(queueWait), queueWait/2)
	require.Less(t, refuseRequest(f.now.Sub(startTime)), 2*timing.MinRetryAfter, "its turn has come")
	require.GreaterOrEqual(t, refuseRequest(f.now.Sub(startTime)+queueWait), queueWait/2, "the queue has grown")

	f.acknowledge(f.takeRequest(), 1)
	f.phone.RefreshRegistration(f.now)
	f.run(0)
	require.GreaterOrEqual(t, refuseRequest(queueWait), queueWait/2)
}
