package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// failoverTarget is ringTarget less the time that one more lost packet would take.
const failoverTarget = ringTarget - 300*time.Millisecond

// startWideAreaPair returns an awake caller and a suspended callee of lighthouse group 1, on lossless wide-area links.
func startWideAreaPair(t *testing.T) (network *simnet.Network, caller, callee *simnet.Phone) {
	t.Helper()
	shape := simnet.DefaultShape
	shape.SpinesPerGroup, shape.SpineGroups, shape.Regions, shape.RelaysPerRegion = 3, 1, 1, 3
	network = simnet.Start(t, simnet.Config{Shape: shape})
	oracle.Attach(network)
	addWideAreaDelays(network)
	network.Run(10 * time.Second)
	caller, callee = network.AddPhoneInGroup("alice", 2), network.AddPhoneInGroup("bob", 1)
	network.Register(caller, callee)
	callee.PushDelay = time.Second
	suspendPhone(t, network, callee)
	network.Run(10 * time.Second)
	return network, caller, callee
}

func requireRingbackAfterPush(t *testing.T, network *simnet.Network, call *simnet.Call, callee *simnet.Phone) {
	t.Helper()
	network.WaitUntil(call.HasRingback)
	require.Less(t, network.GetTime()-call.StartTime-callee.PushDelay, failoverTarget)
}

func TestNextLeaderCommitsAWakeWithoutARetransmission(t *testing.T) {
	t.Parallel()
	for name, hop := range map[string]simnet.Hop{"before the request arrives": simnet.RelayToSpine, "before the commit": simnet.LighthouseToLighthouse} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, caller, callee := startWideAreaPair(t)
			requests := network.Copy(simnet.SentBy(callee), simnet.OfClass(wire.ClassRegister), simnet.AtHop(hop))
			call := caller.Call(callee)
			network.WaitUntil(requests.HasMatched)
			network.Drop(simnet.From(callee), simnet.OfClass(wire.ClassRegister))
			network.Drop(simnet.From(network.GetLeader(1)), simnet.OfClass(wire.ClassControl))
			network.Run(5 * time.Millisecond)
			network.GetLeader(1).Crash()
			requireRingbackAfterPush(t, network, call, callee)
		})
	}
}

func TestInviteSurvivesTheCrashOfBothEndsOfAnUplink(t *testing.T) {
	t.Parallel()
	for _, hop := range []simnet.Hop{simnet.RelayToSpine, simnet.SpineToRelay} {
		t.Run(hop.String(), func(t *testing.T) {
			t.Parallel()
			network, caller, callee := startWideAreaPair(t)
			callee.PushDelay = 1100 * time.Millisecond
			invites := network.Copy(simnet.OfClass(wire.ClassInvite), simnet.AtHop(hop))
			call := caller.Call(callee)
			network.WaitUntil(invites.HasMatched)
			network.Run(75 * time.Millisecond) // The previous hop has its acknowledgment, and the invite is still in flight.
			findRouter(network, invites.Messages[0].From).Crash()
			findRouter(network, invites.Messages[0].To).Crash()
			requireRingbackAfterPush(t, network, call, callee)
		})
	}
}

func TestCallerLeavesADeadPortalAtTheFirstTimeout(t *testing.T) {
	t.Parallel()
	network, caller, callee := startWideAreaPair(t)
	invites := network.Copy(simnet.From(caller), simnet.OfClass(wire.ClassInvite))
	call := caller.Call(callee)
	findRouter(network, invites.Messages[0].To).Crash()
	requireRingbackAfterPush(t, network, call, callee)
}

// A wake that registered with one portal would register again for the second, and depend on the first until then.
func TestWakeReplacesALostHandshakeBeforeItRegisters(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int{1, 2} {
		network, caller, callee := startWideAreaPair(t)
		version := callee.SavedVersion
		network.Drop(simnet.From(callee), simnet.OfClass(wire.ClassControl)).Limit(lostCount)
		requireRingbackAfterPush(t, network, caller.Call(callee), callee)
		if lostCount == 1 {
			network.Run(10 * time.Second)
			require.Equal(t, version+1, callee.Version)
		}
	}
}

func TestReleasedInviteTakesBothPortalsAndDrawsNoFurtherResponse(t *testing.T) {
	t.Parallel()
	network, caller, callee := startWideAreaPair(t)
	invites := network.Copy(simnet.To(callee), simnet.OfClass(wire.ClassInvite))
	responses := network.Copy(simnet.From(callee), simnet.OfClass(wire.ClassInCall))
	requireRingbackAfterPush(t, network, caller.Call(callee), callee)
	require.Len(t, invites.Messages, 2)
	require.NotSame(t, invites.Messages[0].From, invites.Messages[1].From)
	require.Len(t, responses.Messages, 1)
}

func TestRingingOfAWakeLeavesADeadPortalAtTheFirstTimeout(t *testing.T) {
	t.Parallel()
	network, caller, callee := startWideAreaPair(t)
	callee.PushDelay = 1500 * time.Millisecond // The caller's next transmission is too late.
	responses := network.Copy(simnet.From(callee), simnet.OfClass(wire.ClassInCall))
	call := caller.Call(callee)
	network.WaitUntil(responses.HasMatched)
	findRouter(network, responses.Messages[0].To).CutPower()
	requireRingbackAfterPush(t, network, call, callee)
}

func TestRingingOfAWakeTakesBothPortalsOfTheCaller(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		network, caller, callee := startWideAreaPair(t)
		callee.PushDelay = 1500 * time.Millisecond
		call := caller.Call(callee)
		network.WaitUntil(call.HasRung)
		caller.GetPortals()[index].CutPower()
		requireRingbackAfterPush(t, network, call, callee)
	}
}

func TestRefreshThatCrossesTheRingingOfAWakeDrawsNoResponse(t *testing.T) {
	t.Parallel()
	network, caller, callee := startWideAreaPair(t)
	callee.PushDelay = 400 * time.Millisecond
	invites := network.Copy(simnet.To(callee), simnet.OfClass(wire.ClassInvite))
	responses := network.Copy(simnet.From(callee), simnet.OfClass(wire.ClassInCall))
	requireRingbackAfterPush(t, network, caller.Call(callee), callee)
	network.Run(time.Second)
	require.Len(t, invites.Messages, 4, "the released invite and the refresh, through both portals")
	require.Len(t, responses.Messages, 1)
}

func TestInviteCrossesAnUplinkTwiceBeforeTheWake(t *testing.T) {
	t.Parallel()
	network, caller, callee := startWideAreaPair(t)
	invites := network.Copy(simnet.AtHop(simnet.RelayToSpine), simnet.OfClass(wire.ClassInvite))
	requireRingbackAfterPush(t, network, caller.Call(callee), callee)
	require.Len(t, invites.Messages, 2)
}
