package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestCallsCrossTheBorderSoonAfterALongCutWithWaitingLogins(t *testing.T) {
	t.Parallel()
	const waitingLoginCount, callInterval = 800, 100 * time.Millisecond
	network := simnet.Start(t, simnet.Config{})
	for region := range topology.GroupID(simnet.DefaultShape.Regions) {
		network.SetUplinkDelay(region+1, 90*time.Millisecond)
	}
	pairs := registerPairs(network, 60)
	network.LimitUplink(thinRegion, thinUplinkRate/4)
	network.Run(30 * time.Second)
	cut := network.CutRegion(thinRegion)
	for index := range waitingLoginCount {
		network.AddPhone(fmt.Sprint("phone-", index)).Login()
		network.Run(50 * time.Millisecond)
	}
	network.Run(30 * time.Second)
	cut.Repair()
	countLateCalls(network, pairs, int((repairTarget-ringTarget)/callInterval), callInterval)
	lateCount := countLateCalls(network, pairs, len(pairs), callInterval)
	require.LessOrEqual(t, lateCount, len(pairs)/20, "calls across the border have not recovered")
	require.True(t, network.RunUntil(func() bool { return areAllRegistered(network.Phones) }, time.Minute), "logins do not get the spare capacity")
}

func areAllRegistered(phones []*simnet.Phone) bool {
	return !slices.ContainsFunc(phones, func(p *simnet.Phone) bool { return !p.IsRegistered() })
}

func TestPhonesWaitCheaplyDuringACutAndKeepTheirPortals(t *testing.T) {
	t.Parallel()
	const phoneCount, measuredDuration = 40, time.Minute
	network := startHomes(t, newHomesConfig())
	peer := globalOutside.register(network, "peer")
	var phones []*simnet.Phone
	for range phoneCount {
		p := globalInside.register(network, "phone")
		suspendPhone(t, network, p)
		phones = append(phones, p)
	}
	cut := network.CutRegion(homeRegion)
	network.Run(cutNoticeTime)
	for index, p := range phones {
		if index%2 == 0 {
			p.Reboot()
		} else {
			p.WakeToCall()
			p.Call(peer)
		}
		network.Run(500 * time.Millisecond)
	}
	network.Run(5 * time.Second)
	initiations, requests := network.Copy(hasPacketKind(access.PacketInitiation)), network.Copy(isUplink, isRegistration)
	network.Run(measuredDuration)
	require.LessOrEqual(t, len(requests.Messages), 3*phoneCount)
	cut.Repair()
	require.True(t, network.RunUntil(func() bool { return areAllRegistered(phones) }, time.Minute))
	require.Empty(t, initiations.Messages)
}

// The wakes of the failed attempts return last, but a call in either direction continues one at once.
func TestWakeThatWaitsAfterARepairRingsAndDials(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	var pairs [][2]*simnet.Phone
	for range 12 {
		pairs = append(pairs, [2]*simnet.Phone{globalInside.register(network, "phone"), globalOutside.register(network, "peer")})
		suspendPhone(t, network, pairs[len(pairs)-1][0])
	}
	cut := network.CutRegion(homeRegion)
	network.Run(cutNoticeTime)
	for _, pair := range pairs {
		pair[0].WakeToCall()
		pair[0].Call(pair[1])
	}
	network.Run(time.Minute)
	cut.Repair()
	network.Run(timing.RepairDetectionTime + timing.NoticePeriod)
	pairs = slices.DeleteFunc(pairs, func(pair [2]*simnet.Phone) bool { return pair[0].IsRegistered() })
	require.GreaterOrEqual(t, len(pairs), 2, "the wakes have returned together")
	var calls []*simnet.Call
	for index, pair := range pairs {
		calls = append(calls, pair[index%2].Call(pair[1-index%2]))
	}
	network.Run(ringTarget + pairs[0][0].PushDelay)
	for _, call := range calls {
		require.True(t, call.HasRingback(), "%s", call)
	}
}

func TestHangupsArriveAtTheNoticeOfARepair(t *testing.T) {
	t.Parallel()
	const callCount = 24
	for _, cutDuration := range []time.Duration{10 * time.Second, 70 * time.Second} {
		for _, kind := range []member{atHome, globalInside} {
			t.Run(fmt.Sprint(kind, " during ", cutDuration), func(t *testing.T) {
				t.Parallel()
				network := startHomes(t, newHomesConfig())
				var calls []*simnet.Call
				for range callCount {
					calls = append(calls, network.Connect(kind.register(network, "phone"), globalOutside.register(network, "peer")))
				}
				cut := network.CutRegion(homeRegion)
				network.Run(5 * time.Second)
				for _, call := range calls {
					require.NoError(t, call.Hangup(phone.SideCaller))
				}
				network.Run(cutDuration - 5*time.Second)
				cut.Repair()
				network.Run(timing.RepairDetectionTime + timing.NoticePeriod)
				for _, call := range calls {
					require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee], "%s", call)
				}
			})
		}
	}
}

func TestPhonesReturnAfterACutOfAnHour(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	alice, bob, carol := globalInside.register(network, "alice"), atHome.register(network, "bob"), globalInside.register(network, "carol")
	call := network.Connect(alice, bob)
	cut := network.CutRegion(homeRegion)
	require.NoError(t, call.Hangup(phone.SideCaller))
	carol.Reboot()
	network.Run(time.Minute)
	initiations, frames := network.Copy(hasPacketKind(access.PacketInitiation)), network.Copy(isUplink, simnet.IsSignaling)
	network.Run(time.Hour)
	require.Less(t, len(frames.Messages), len(network.Phones)*int(time.Hour/timing.CutRetryInterval))
	cut.Repair()
	require.True(t, network.RunUntil(carol.IsRegistered, repairTarget))
	require.True(t, network.RunUntil(call.HasEnded, time.Minute-repairTarget))
	require.Empty(t, initiations.Messages)
	requireRing(t, network, bob, carol)
}

// As background work, its registration would wait with the logins of a storm or a repair.
func TestPhoneThatAbandonsItsSuspensionForACallRegistersAsThatCall(t *testing.T) {
	t.Parallel()
	network := simnet.Start(t, simnet.Config{})
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	suspendPhone(t, network, bob)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	network.Run(5 * time.Second)
	replies := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), simnet.SentBy(bob))
	require.NoError(t, bob.StartSuspension())
	network.WaitUntil(replies.HasMatched)
	requests := network.Copy(simnet.AtHop(simnet.PortalToRelay), isRegistration, simnet.SentBy(bob))
	alice.Call(bob)
	network.WaitUntil(requests.HasMatched)
	var up wire.Up
	require.True(t, up.Parse(requests.Messages[0].Data, topology.Portal))
	require.Equal(t, wire.PriorityAdmittedCall, up.Priority)
}

func TestCallWithinAHomeKeepsItsRetransmissionsDuringACut(t *testing.T) {
	t.Parallel()
	for _, isWithheld := range []bool{false, true} {
		network := startHomes(t, newHomesConfig())
		alice, bob := atHome.register(network, "alice"), atHome.register(network, "bob")
		network.CutRegion(homeRegion)
		network.Run(cutNoticeTime)
		call, err := alice.StartCall(bob.Identity, simnet.CallOptions{WithholdCallerID: isWithheld})
		require.NoError(t, err)
		network.WaitUntil(call.HasRingback)
		requireDeliveryAfterLoss := func(send func() error, isDelivered func() bool) {
			loss := network.Drop(simnet.AtHop(simnet.PortalToRelay), simnet.SentBy(bob))
			require.NoError(t, send())
			network.Run(2 * time.Second)
			loss.Remove()
			require.True(t, network.RunUntil(isDelivered, 3*time.Second), "withheld: %t", isWithheld)
		}
		requireDeliveryAfterLoss(call.Answer, call.IsConnected)
		requireDeliveryAfterLoss(func() error { return call.Hangup(phone.SideCallee) }, call.HasEnded)
	}
}

func TestFailedAttemptAcrossACutDoesNotDelayASuspension(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	alice, bob := atHome.register(network, "alice"), globalOutside.register(network, "bob")
	suspendPhone(t, network, alice)
	network.CutRegion(homeRegion)
	network.Run(cutNoticeTime)
	alice.WakeToCall()
	network.WaitUntil(alice.Call(bob).HasOutcome)
	require.NoError(t, alice.StartSuspension())
	require.True(t, network.RunUntil(alice.IsSuspended, 2*time.Second))
}

func TestPhoneThatCouldNotSuspendDuringACutRingsAfterTheRepair(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	alice, bob, carol := globalInside.register(network, "alice"), globalOutside.register(network, "bob"), globalOutside.register(network, "carol")
	suspendPhone(t, network, alice)
	alice.Wake()
	network.WaitUntil(alice.IsRegistered)
	call := network.Connect(alice, bob)
	cut := network.CutRegion(homeRegion)
	network.Run(cutNoticeTime)
	require.NoError(t, call.Hangup(phone.SideCaller))
	require.NoError(t, alice.StartSuspension())
	requests := network.Copy(isUplink, isRegistration)
	network.Run(2 * timing.HangupTimeout)
	require.LessOrEqual(t, len(requests.Messages), 1, "the phone has sent more than the periodic refresh of its binding")
	cut.Repair()
	network.Run(timing.RepairDetectionTime)
	requireRing(t, network, carol, alice)
	require.True(t, network.RunUntil(call.HasEnded, time.Minute-timing.RepairDetectionTime))
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[phone.SideCallee])
}

func TestMessagesOfAConnectedCallAreNotDelayedAfterAShortCut(t *testing.T) {
	t.Parallel()
	for _, kind := range []member{atHome, globalInside} {
		network := startHomes(t, newHomesConfig())
		var calls []*simnet.Call
		for range 6 {
			calls = append(calls, network.Connect(kind.register(network, "phone"), globalOutside.register(network, "peer")))
		}
		network.Run(20 * time.Second)
		cut := network.CutRegion(homeRegion)
		network.Run(8 * time.Second)
		for _, call := range calls {
			require.NoError(t, call.OfferUpdate(phone.SideCaller))
			require.NoError(t, call.SendMessage(phone.SideCaller, []byte("message")))
		}
		network.Run(4 * time.Second)
		cut.Repair()
		network.Run(timing.RepairDetectionTime + timing.NoticePeriod)
		for _, call := range calls {
			require.NoError(t, call.AnswerUpdate(phone.SideCallee), "%s", kind)
			require.Len(t, call.TakeMessages(phone.SideCallee), 1, "%s", kind)
		}
	}
}

// The minute of a hang-up counts from the repair only if the call crosses a cut.
func TestHangupsArriveWithinAMinuteDespiteAnIsolationOfTheRelays(t *testing.T) {
	t.Parallel()
	const outageDuration = 45 * time.Second
	for _, pair := range [][2]member{{globalOutside, atOtherHome}, {atHome, atHome}} {
		network := startHomes(t, newHomesConfig())
		var calls []*simnet.Call
		for range 16 {
			calls = append(calls, network.Connect(pair[0].register(network, "caller"), pair[1].register(network, "callee")))
		}
		network.Drop(hasPacketKind(access.PacketProbe)) // The phones must find no other region.
		outage := network.Separate(simnet.ToNodes(network.GetGroup(topology.Relay, pair[0].region)...), simnet.ToNodes(network.GetLevel(topology.Spine)...))
		for index, call := range calls {
			require.NoError(t, call.Hangup(sides[index%2]))
		}
		network.Run(outageDuration)
		outage.Heal()
		network.Run(time.Minute - outageDuration)
		for _, call := range calls {
			require.True(t, call.HasEnded(), "%s of %s", call, pair[0])
		}
	}
}
