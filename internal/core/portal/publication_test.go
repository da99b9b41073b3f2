package portal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestLimitOutlastsAPublication(t *testing.T) {
	f := newFixture(t)
	f.network.QueueDelay = time.Second
	countAdmitted := func(callCount int) (admittedCount int) {
		for range callCount {
			f.advance(time.Millisecond)
			if f.admit(f.now, phoneEndpoint, admission.Request{Priority: wire.PriorityNewCall, Cost: 1}, 0) {
				admittedCount++
			}
		}
		return admittedCount
	}
	countAdmitted(2000)
	f.SetView(f.now, f.network.View)
	require.Less(t, countAdmitted(100), 10)
}
