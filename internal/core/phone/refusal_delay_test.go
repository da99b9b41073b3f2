package phone

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestRefusalOfALateRetransmissionIsReportedWithinTwoSeconds(t *testing.T) {
	const refusalTime = 1100 * time.Millisecond
	f, _ := newRegisteredFixture(t)
	f.callAlice()
	f.run(refusalTime)
	transmissions := slices.DeleteFunc(f.takeFrames(wire.ClassInvite), func(frame *sentFrame) bool { return frame.Tag == 0 })
	f.refuse(transmissions[len(transmissions)-1], wire.ReasonOverload, 0)
	f.run(timing.RefusalGrace / 2)
	require.Empty(t, f.takeEvents())
	f.run(2*time.Second - refusalTime - timing.RefusalGrace/2)
	require.Equal(t, []string{"busy overload"}, f.takeEvents())
}
