package phone

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestRenewalTimeoutStartsAtTheAcknowledgment(t *testing.T) {
	t.Parallel()
	for _, queueDelay := range []time.Duration{0, 2 * time.Second, 4 * time.Second} {
		t.Run(fmt.Sprint(queueDelay), func(t *testing.T) {
			t.Parallel()
			f, _ := newRegisteredFixture(t)
			require.NoError(t, f.phone.StartRenewal(f.now))
			f.now = f.now.Add(queueDelay) // The request stays in f.outbox meanwhile.
			f.run(timing.RenewalTimeout - time.Millisecond)
			require.True(t, f.phone.IsRenewing())
			f.run(time.Millisecond)
			require.False(t, f.phone.IsRenewing())
		})
	}
}
