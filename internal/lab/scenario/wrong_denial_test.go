package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestPhoneRecoversFromADenialByWrongClocks(t *testing.T) {
	knownissue.ExpectFailure(t, "the phone of a valid member stays offline", func(t *testing.T) {
		network, _, bob := startPair(t)
		setClockOffset := func(offset time.Duration) {
			applyToAll(getLighthouses(network, bob), func(member *simnet.Router) { member.WallClockOffset = offset })
		}
		setClockOffset(simnet.MembershipLifetime + time.Hour)
		bob.Roam(bob.Region)
		network.Run(10 * time.Second)
		setClockOffset(0)
		require.True(t, network.RunUntil(bob.IsRegistered, 5*time.Minute), "the phone of a valid member stays offline")
	})
}
