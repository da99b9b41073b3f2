package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// An idle phone sends no frame during a cut, so a repair would show the wake.
func TestRepeatedRegistrationInACutCreatesNoRepair(t *testing.T) {
	t.Parallel()
	for _, hasHome := range []bool{false, true} {
		for _, link := range []struct {
			roundTrip time.Duration
			bitRate   float64
		}{{100 * time.Millisecond, 0}, {600 * time.Millisecond, 0}, {300 * time.Millisecond, 20_000}} {
			t.Run(fmt.Sprintf("home %t, round trip %s, bit rate %.0f", hasHome, link.roundTrip, link.bitRate), func(t *testing.T) {
				t.Parallel()
				var config simnet.Config
				if hasHome {
					config = newHomesConfig()
				}
				network := simnet.Start(t, config)
				p := network.AddPhone("bob")
				p.Region, p.ExtraDelay, p.BitRate = homeRegion, link.roundTrip/2, link.bitRate
				network.Register(p)
				network.Run(30 * time.Second)
				suspendPhone(t, network, p)
				network.CutRegion(homeRegion)
				network.Run(cutNoticeTime)
				p.Wake()
				network.Run(traceLifetime)
				requests, startTime := network.Copy(simnet.From(p), isRegistration), network.GetTime()
				hasRepair := network.RunUntil(func() bool {
					for _, portal := range network.GetLevel(topology.Portal) {
						if portal.GetRepairCount() > 0 {
							return true
						}
					}
					return false
				}, 2*time.Minute)
				require.False(t, hasRepair, "a repair marks the phone %s after its wake", traceLifetime+network.GetTime()-startTime)
				require.True(t, requests.HasMatched())
			})
		}
	}
}
