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

func TestLostRefusalOfTheSecondTryDelaysNoOutcomeBeyondTwoSeconds(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.phone.visit.estimate.roundTrip, f.phone.visit.estimate.registrationTime = 140*time.Millisecond, 0
	require.Equal(t, time.Second, f.phone.visit.estimate.getPathTimeout())
	f.callAlice()
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	f.run(timing.RefusalRetryDelay)
	f.takeFrame(wire.ClassInvite)
	f.run(time.Second)
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	f.run(time.Second - timing.RefusalRetryDelay)
	require.Equal(t, []string{"busy overload"}, f.takeEvents())
}
