package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func requireUnavailableInTime(t *testing.T, network *simnet.Network, call *simnet.Call) {
	t.Helper()
	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
	require.Less(t, call.OutcomeTime-call.StartTime, timing.ReceiptTimeout+time.Second)
}

// The pauses between the retries of a wake look like outages of the access link.
func TestBackoffOfAWakeDoesNotDelayBusy(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(60) {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			suspendPhone(t, network, bob)
			addWideAreaDelays(network)
			applyToAll(getLighthouses(network, bob), (*simnet.Router).Crash)
			network.Run(time.Second)
			bob.Wake()
			network.Run(time.Duration(seed%10) * time.Second)
			requireUnavailableInTime(t, network, bob.Call(alice))
		})
	}
}

func TestSlowWakeDoesNotDelayBusy(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSleepingCaller(t, false)
	applyToAll(getLighthouses(network, alice), (*simnet.Router).Crash)
	network.Schedule(5*time.Second, network.Drop(simnet.AtHop(simnet.SpineToLighthouse), isRegistration).Remove)
	bob.Wake()
	requireUnavailableInTime(t, network, bob.Call(alice))
}

func TestCallerThatRoamsDuringAnOutageOfItsGroupGetsBusy(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Crash)
	call := bob.Call(alice)
	network.Run(2 * time.Second)
	bob.Roam(1)
	requireUnavailableInTime(t, network, call)
}

// The transmissions on the slowest paths are 6 s apart, and the portals send nothing in between.
func TestCallerOnASlowPathGetsBusyBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	caller := network.AddPhone("carol")
	caller.ExtraDelay = timing.SlowRoundTrip * 3 / 4
	network.Register(caller)
	network.Run(time.Minute)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Crash)
	call := caller.Call(bob)
	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
	require.Less(t, call.OutcomeTime-call.StartTime, 22*time.Second)
}

// The portal status of an outage that ends just after its report reaches only some phones.
func TestEndArrivesSoonAfterAnOutageOfAnyDuration(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for downtime := 3 * time.Second; downtime < 14*time.Second; downtime += 100 * time.Millisecond {
		runCase(downtime.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, uint64(downtime))
			call := network.Connect(alice, bob)
			members := getLighthouses(network, bob)
			applyToAll(members, (*simnet.Router).Crash)
			network.Run(downtime / 3)
			require.NoError(t, call.Hangup(phone.SideCaller))
			network.Run(downtime - downtime/3)
			restartGroup(network, members)
			require.True(t, network.RunUntil(call.HasEnded, returnNoticeTime))
		})
	}
}

// The receipt precedes the record's commit by a second, so the caller must not rely on it once the receipts stop.
func TestCallerGetsBusyIfTheCalleesGroupFailsBeforeTheRecordCommits(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	require.NotEqual(t, alice.Identity.Group, bob.Identity.Group)
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.Run(timing.AwakePushDelay / 2)
	require.Zero(t, network.CountRecords(bob.Identity))
	applyToAll(getLighthouses(network, bob), (*simnet.Router).CutPower)
	requireUnavailableInTime(t, network, call)
}

func TestCallIsReportedIfTheCalleesGroupRestartsBeforeTheRecordCommits(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 20 * time.Second})
	network.Run(timing.AwakePushDelay / 2)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).CutPower)
	network.Run(5 * time.Second)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Restart)
	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeTimedOut, phone.ReasonTimeout)
	bob.Reboot()
	requireMissedOnce(t, network, call)
}
