package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestIgnoredLongInviteCausesOnePush(t *testing.T) {
	for _, wakeDelay := range []time.Duration{0, 10 * time.Second} {
		t.Run(wakeDelay.String(), func(t *testing.T) {
			network, bob, _ := startHeldAttempt(t, 9000)
			bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
			network.Run(wakeDelay)
			bob.Wake()
			network.Run(timing.InviteHoldTime)
			require.Equal(t, 1, bob.PushCount)
		})
	}
}
