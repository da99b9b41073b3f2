package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A phone that was off knows no lost portal, so half of all logins draw one here.
func TestLoginReplacesALostPortalSoonAfterTheOtherHasAnswered(t *testing.T) {
	t.Parallel()
	const phoneCount = 200
	network := startCrisisNetwork(0)
	applyToAll(listSixPortals(network), (*simnet.Router).Crash)
	network.Run(10 * time.Second)
	var durations []time.Duration
	for index := range phoneCount {
		added, startTime := network.AddPhone(fmt.Sprint("phone-", index)), network.GetTime()
		added.HandleEvent = func(event *simnet.Event) {
			if event.Kind == phone.EventRegistered {
				durations, added.HandleEvent = append(durations, event.Time-startTime), nil
			}
		}
		added.Login()
		network.Run(5 * time.Millisecond)
	}
	network.Run(20 * time.Second)
	require.Len(t, durations, phoneCount)
	slices.Sort(durations)
	t.Logf("p25 %s, p50 %s, p75 %s, p90 %s, p99 %s", durations[phoneCount/4], durations[phoneCount/2], durations[phoneCount*3/4], durations[phoneCount*9/10], durations[phoneCount*99/100])
	require.Less(t, durations[phoneCount*3/4], durations[0]+timing.HandshakeSchedule[0]*3/4)
}
