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
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestRecordOfAKilledPhoneSurvivesAFastRollingRestart(t *testing.T) {
	t.Parallel()
	network, bob, call := startSingleGroupAttempt(t, true)
	members := getLighthouses(network, bob)
	members[0].Crash()
	network.Run(10 * time.Second)
	for _, member := range members[1:] {
		member.Crash()
		member.Restart()
		network.Run(2 * time.Second)
	}
	network.Run(call.StartTime + timing.MaxAttempt - 3*time.Second - network.GetTime())
	bob.Wake()
	network.Run(time.Minute)
	require.Len(t, call.Misses, 1, "the call was not shown as missed")
}

func TestReportFollowsItsSlot(t *testing.T) {
	t.Parallel()
	network, bob, call := startCancelledAttempt(t)
	startMove(network, bob)
	network.WaitUntil(network.HasFinishedMoves)
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestRecordSurvivesARollingRestart(t *testing.T) {
	t.Parallel()
	for _, level := range []topology.Level{topology.Lighthouse, topology.Spine} {
		t.Run(level.String(), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startCancelledAttempt(t)
			for _, router := range network.GetLevel(level) {
				router.Crash()
				router.Restart()
				network.WaitUntil(network.IsReady)
				network.Run(time.Second)
			}
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

func TestRecordSurvivesARollingRestartWithLateSpineLinks(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, linkDelay := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		runCase(linkDelay.String(), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startCancelledAttempt(t)
			var spines []simnet.Node
			for _, spine := range network.GetLevel(topology.Spine) {
				spines = append(spines, spine)
			}
			for _, member := range network.GetGroup(topology.Lighthouse, bob.Identity.Group) {
				member.Crash()
				network.Schedule(linkDelay, network.Block(spines, []simnet.Node{member}).Heal)
				member.Restart()
				network.WaitUntil(network.IsReady)
			}
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
	}
}

// interruptGroup applies stop to the callee's lighthouses and start 20 s later, and requires the missed call.
func interruptGroup(t *testing.T, stop, start func(*simnet.Router)) {
	t.Helper()
	network, bob, call := startCancelledAttempt(t)
	members := network.GetGroup(topology.Lighthouse, bob.Identity.Group)
	applyToAll(members, stop)
	network.Run(20 * time.Second)
	applyToAll(members, start)
	network.WaitUntil(network.IsReady)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	network.Run(timing.SilenceTimeout)
	require.Len(t, call.Misses, 1, "the call has not been shown as missed")
}

func TestRecordSurvivesARestartOfItsGroup(t *testing.T) {
	t.Parallel()
	interruptGroup(t, (*simnet.Router).Crash, (*simnet.Router).Restart)
}

func TestWaitingCallerRingsAfterARestartOfTheCalleesGroup(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, 3 * time.Second, 6 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startHeldAttempt(t, 64)
			applyToAll(getLighthouses(network, bob), (*simnet.Router).Crash)
			network.Run(outage)
			bob.IgnoresPush = false
			applyToAll(getLighthouses(network, bob), (*simnet.Router).Restart)
			network.WaitUntil(func() bool { return network.GetLeader(bob.Identity.Group) != nil })
			require.True(t, network.RunUntil(call.HasRingback, 3*time.Second+ringTarget), "the next refresh must cause a push")
		})
	}
}

func TestCallerOfAGroupThatStaysDownGetsBusyAndIsReported(t *testing.T) {
	t.Parallel()
	network, bob, call := startHeldAttempt(t, 64)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Crash)
	network.Run(20 * time.Second)
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Restart)
	network.Run(timing.SilenceTimeout)
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestManyRecordsSurviveARollingRestartWithoutADrain(t *testing.T) {
	t.Parallel()
	const calleeCount, callsPerCallee = 80, 15
	network := simnet.Start(t, simnet.Config{})
	var callers, callees []*simnet.Phone
	for index := range calleeCount {
		callers = append(callers, network.AddPhone(fmt.Sprint("caller ", index)))
		callees = append(callees, network.AddPhoneInGroup(fmt.Sprint("callee ", index), 1))
	}
	network.Register(slices.Concat(callers, callees)...)
	for _, callee := range callees {
		callee.IgnoresPush = true
		suspendPhone(t, network, callee)
	}
	var calls []*simnet.Call
	for range callsPerCallee {
		for index, caller := range callers {
			calls = append(calls, startCall(t, caller, callees[index], simnet.CallOptions{DescriptionSize: 1000}))
		}
		network.Run(150 * time.Millisecond)
		for _, call := range calls[len(calls)-calleeCount:] {
			require.NoError(t, call.Cancel())
		}
		network.Run(time.Second)
	}
	for _, member := range network.GetGroup(topology.Lighthouse, 1) {
		member.Crash()
		member.Restart()
		network.WaitUntil(network.IsReady)
	}
	for _, callee := range callees {
		callee.Wake()
	}
	network.Run(30 * time.Second)
	lostCount := len(slices.DeleteFunc(calls, func(call *simnet.Call) bool { return len(call.Misses) > 0 }))
	require.Zero(t, lostCount, "%d calls were not shown as missed", lostCount)
}

func TestRecordSurvivesRestartsWhileAMemberOfTheOnlyGroupIsDown(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isKilled        bool
		restartInterval time.Duration
	}{
		"suspended":       {false, 15 * time.Second},
		"suspended, fast": {false, 2 * time.Second},
		"killed":          {true, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, bob, call := startSingleGroupAttempt(t, test.isKilled)
			members := getLighthouses(network, bob)
			members[0].Crash()
			network.Run(10 * time.Second)
			for _, member := range members[1:] {
				member.Crash()
				member.Restart()
				network.Run(test.restartInterval)
			}
			bob.Wake()
			network.WaitUntil(bob.IsRegistered)
			requireMissedOnce(t, network, call)
		})
	}
}

func TestRecordSurvivesTwoCrashesAtEachLevelOfTheOnlyGroup(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed ", isKilled), func(t *testing.T) {
			t.Parallel()
			network, bob, call := startSingleGroupAttempt(t, isKilled)
			members, spines := getLighthouses(network, bob), network.GetLevel(topology.Spine)
			applyToAll([]*simnet.Router{members[0], spines[0]}, (*simnet.Router).Crash)
			network.Run(25 * time.Second)
			applyToAll([]*simnet.Router{members[0], spines[0]}, (*simnet.Router).Restart)
			network.Run(20 * time.Second)
			applyToAll([]*simnet.Router{members[1], spines[1]}, (*simnet.Router).Crash)
			network.Run(5 * time.Second)
			bob.Wake()
			network.WaitUntil(bob.IsRegistered)
			requireMissedOnce(t, network, call)
		})
	}
}
