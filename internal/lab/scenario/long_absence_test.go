package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const day = 24 * time.Hour

// wallClockOrigin is the wall time at which simnet creates a network.
var wallClockOrigin = time.Date(2030, time.January, 1, 12, 0, 0, 0, time.UTC)

// skipTime cuts the power of all routers for duration, and runs them until they have swept every inbox. No phone may be powered.
func skipTime(network *simnet.Network, duration time.Duration) {
	for _, router := range network.Routers {
		router.CutPower()
		router.WallClockOffset += duration
	}
	for _, p := range network.Phones {
		p.WallClockOffset += duration
	}
	applyToAll(network.Routers, (*simnet.Router).Restart)
	network.WaitUntil(network.IsReady)
	network.Run(2*timing.InboxSweepPeriod + time.Second)
}

// placeMissedCall returns an attempt of caller, who is powered only for it, and a lower bound on its wall time.
func placeMissedCall(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone) (*simnet.Call, time.Time) {
	caller.Reboot()
	network.WaitUntil(caller.IsRegistered)
	startTime := wallClockOrigin.Add(network.GetTime() + caller.WallClockOffset)
	call := startCall(t, caller, callee, simnet.CallOptions{Timeout: 5 * time.Second})
	network.WaitUntil(call.HasOutcome)
	network.Run(time.Second)
	caller.PowerOff()
	return call, startTime
}

func TestReportsSurviveSixDaysRestartsAKeyRotationAndAMove(t *testing.T) {
	t.Parallel()
	for _, isSuspended := range []bool{false, true} {
		t.Run(fmt.Sprint("suspended ", isSuspended), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			carol := network.AddPhone("carol")
			network.Register(carol)
			carol.PowerOff()
			alice.PowerOff()
			bob.PushLossCount = 1000
			if isSuspended {
				suspendPhone(t, network, bob)
			} else {
				bob.PowerOff()
			}
			var calls []*simnet.Call
			var startTimes []time.Time
			callBob := func(caller *simnet.Phone) {
				call, startTime := placeMissedCall(t, network, caller, bob)
				calls, startTimes = append(calls, call), append(startTimes, startTime)
			}

			callBob(alice)
			skipTime(network, 2*day)
			for _, member := range getLighthouses(network, bob) {
				member.WipeDisk()
				member.Restart()
				network.WaitUntil(network.IsReady)
			}
			callBob(carol)
			skipTime(network, 2*day)
			startMove(network, bob)
			reloadLevels(network, topology.Spine, topology.Relay, topology.Portal)
			network.WaitUntil(network.HasFinishedMoves)
			for _, group := range []topology.GroupID{1, 2} {
				network.ReplaceGroupKey(topology.Lighthouse, group)
			}
			applyToAll(network.Routers, (*simnet.Router).Install)
			for _, stage := range []topology.Stage{topology.StageActive, topology.StageComplete} {
				applyToAll(network.Routers, func(router *simnet.Router) { router.ApplyStage(stage) })
			}
			callBob(alice)
			skipTime(network, 2*day)

			if isSuspended {
				bob.Wake()
			} else {
				bob.Reboot()
			}
			network.WaitUntil(bob.IsRegistered, hasEmptyInbox(network, bob))
			for index, call := range calls {
				require.Equal(t, []string{"missed"}, getReportStates(call))
				require.Equal(t, call.Caller.Identity.ID, call.Reports[0].Caller.ID)
				require.WithinDuration(t, startTimes[index], call.Reports[0].Event.Time, time.Minute)
			}
			require.Zero(t, bob.CountEvents(phone.EventDroppedReports))
		})
	}
}

func TestExpiredRecordIsCountedAsDropped(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	alice.PowerOff()
	bob.PowerOff()
	expired, _ := placeMissedCall(t, network, alice, bob)
	skipTime(network, 2*day)
	kept, _ := placeMissedCall(t, network, alice, bob)
	skipTime(network, timing.DefaultRecordRetention-day)
	bob.Reboot()
	network.WaitUntil(kept.IsReported, hasEvent(bob, phone.EventDroppedReports))
	require.False(t, expired.IsReported())
}
