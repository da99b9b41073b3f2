package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestLeaderLeavesABriefPeakToTheOtherLevels(t *testing.T) {
	const requestInterval = 5 * time.Millisecond
	f := newFixture(t)
	phone := f.newPhone(1)
	f.network.QueueDelay = 500 * time.Millisecond
	countRefusals := func(duration time.Duration) int {
		for range duration / requestInterval {
			envelope := signaling.Envelope{Kind: signaling.EnvelopeFull}
			f.Random.Fill(envelope.Encapsulation[:])
			f.sendEnvelope(phone, wire.ClassRegister, &envelope, []byte{0})
			f.run(requestInterval)
		}
		return f.Metrics.GetLossCount("lighthouse_overload")
	}
	require.Zero(t, countRefusals(2*timing.OverloadDetectionTime))
	require.Greater(t, countRefusals(2*time.Second), 100)
}
