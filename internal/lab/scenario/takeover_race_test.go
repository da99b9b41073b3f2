package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// holdNextRequest keeps the next registration of device, and its retransmissions, above the portal until the rule is removed.
func holdNextRequest(network *simnet.Network, device *simnet.Phone) *simnet.Rule {
	request := network.Hold(simnet.SentBy(device), simnet.AtHop(simnet.PortalToRelay), isRegistration)
	network.WaitUntil(request.HasMatched)
	return request
}

// holdTakeover starts a login of a new device, which learns the version from a conflict, and holds its second request.
func holdTakeover(network *simnet.Network, device *simnet.Phone) *simnet.Rule {
	device.Login()
	network.WaitUntil(network.Copy(simnet.To(device), isInCall).HasMatched)
	return holdNextRequest(network, device)
}

func TestLoginWinsAgainstRestartsOfTheOldDevice(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	tablet := bob.AddDevice()
	network.Delay(700*time.Millisecond, simnet.SentBy(tablet), simnet.AtHop(simnet.PortalToRelay), isRegistration)
	tablet.Login()
	for range 20 {
		if !bob.IsOffline() {
			bob.Reboot()
		}
		network.Run(300 * time.Millisecond)
	}
	require.True(t, bob.IsOffline(), "the old device is displaced while it still restarts")
	network.WaitUntil(tablet.IsRegistered)
	network.Run(time.Second)
	requireRing(t, network, alice, tablet)
}

func TestDelayedTakeoverDoesNotUndoALaterLoginOfTheHolder(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	tablet := bob.AddDevice()
	takeover := holdTakeover(network, tablet)
	tablet.PowerOff()
	bob.Login()
	network.Run(300 * time.Millisecond)
	arrived := network.Copy(simnet.SentBy(tablet), simnet.AtHop(simnet.SpineToLighthouse))
	takeover.Release()
	network.Run(2 * timing.MaxFrameLifetime)
	require.True(t, arrived.HasMatched())
	requireRing(t, network, alice, bob)
}

func TestLoginRetriesAfterLoginsOfTheOldDevice(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	tablet := bob.AddDevice()
	request := holdTakeover(network, tablet)
	for range 3 {
		bob.Reboot()
		bob.Login()
		network.Run(500 * time.Millisecond) // The login commits, so the held request has an outdated version.
		request.Release()
		conflict := network.Copy(simnet.To(tablet), isInCall)
		network.WaitUntil(conflict.HasMatched)
		request = network.Hold(simnet.SentBy(tablet), simnet.AtHop(simnet.PortalToRelay), isRegistration)
		network.Run(100 * time.Millisecond)
		require.Zero(t, tablet.CountEvents(phone.EventSuperseded))
		require.False(t, tablet.IsRegistered(), "the request met no conflict, so the test shows nothing")
	}
	request.Release()
	network.WaitUntil(tablet.IsRegistered, bob.IsOffline)
	network.Run(time.Second)
	requireRing(t, network, alice, tablet)
}

func TestCancelledTakeoverThatCommitsLateLeavesOneDeviceOnline(t *testing.T) {
	t.Parallel()
	for _, commits := range []bool{true, false} {
		t.Run(fmt.Sprint("the takeover commits: ", commits), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			tablet := bob.AddDevice()
			takeover := holdTakeover(network, tablet)
			takeover.Remove()
			tablet.CancelTakeover()
			network.WaitUntil(network.Copy(simnet.To(tablet), isInCall).HasMatched) // The next request is refused.
			network.Run(100 * time.Millisecond)
			holder, other := bob, tablet
			if commits {
				takeover.Release()
				holder, other = tablet, bob
			}
			network.Run(2 * timing.MaxFrameLifetime)
			require.True(t, holder.IsRegistered(), "the holder is registered")
			require.Equal(t, 1, other.CountEvents(phone.EventSuperseded))
			requireRing(t, network, alice, holder)
		})
	}
}

func TestProxyCannotDelayACancelledTakeoverBeyondItsDeadline(t *testing.T) {
	t.Parallel()
	const maxUplinkDelay = timing.MaxFrameLifetime - timing.CoreLifetime
	for delay, commits := range map[time.Duration]bool{time.Second: true, maxUplinkDelay: false, timing.MaxFrameLifetime: false} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			tablet := bob.AddDevice()
			tablet.Login()
			network.WaitUntil(network.Copy(simnet.To(tablet), isInCall).HasMatched) // The conflict tells it the version.
			proxy := network.Hold(simnet.SentBy(tablet), isUplink, isRegistration)
			network.WaitUntil(proxy.HasMatched)
			proxy.Remove() // Later requests pass, so that the phone keeps the attachment.
			tablet.CancelTakeover()
			network.Run(delay)
			proxy.Release()
			network.Run(3 * timing.MaxFrameLifetime)
			holder, other := bob, tablet
			if commits {
				holder, other = tablet, bob
			}
			require.True(t, holder.IsRegistered(), "the holder is registered")
			require.Equal(t, 1, other.CountEvents(phone.EventSuperseded))
			requireRing(t, network, alice, holder)
		})
	}
}

func TestDisplacedDeviceGoesOfflineSoonAfterAnOutage(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, outageSeconds := range []int{4, 12, 30, 55, 80, 200} {
		runCase(fmt.Sprintf("%d s", outageSeconds), func(t *testing.T) {
			t.Parallel()
			network, _, bob := startPair(t)
			network.Conditions.NATTimeout = 5 * time.Minute // The phone sends its keepalives as rarely as it can.
			bob.Roam(2)
			network.Run(mappingSearchDuration + time.Minute)
			outage := network.Drop(simnet.To(bob))
			bob.AddDevice().Login()
			network.Run(time.Duration(outageSeconds) * time.Second)
			outage.Remove()
			network.RunUntil(func() bool { return bob.IsOffline() || !bob.IsCallable() }, 6*time.Second)
			require.True(t, bob.IsOffline() || !bob.IsCallable(), "the displaced device still reports that it is callable")
			network.WaitUntil(hasEvent(bob, phone.EventSuperseded))
		})
	}
}

func TestNoticeOfATakeoverSurvivesALeaderCrash(t *testing.T) {
	t.Parallel()
	for name, addPhone := range map[string]func(*simnet.Phone) *simnet.Phone{"device": (*simnet.Phone).AddDevice, "copied profile": (*simnet.Phone).AddProcess} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, _, bob := startPair(t)
			notices := network.Drop(simnet.To(bob), isInCall)
			addPhone(bob).Login()
			network.WaitUntil(notices.HasMatched)
			network.GetLeader(bob.Identity.Group).Crash()
			network.Run(12 * time.Second)
			notices.Remove()
			require.True(t, network.RunUntil(bob.IsOffline, 6*time.Second))
		})
	}
}

// restartMembersInTurn restarts the lighthouses of p twice, because the first restart can replay the takeover from the log.
func restartMembersInTurn(network *simnet.Network, p *simnet.Phone) {
	for range 2 {
		for _, member := range getLighthouses(network, p) {
			member.Crash()
			member.Restart()
			network.WaitUntil(network.IsReady)
			network.Run(time.Second)
		}
	}
}

// The number of takeovers exceeds one batch of copies.
func TestNoticeOfATakeoverSurvivesARollingRestart(t *testing.T) {
	t.Parallel()
	shape := simnet.DefaultShape
	shape.LighthouseGroups = 1
	network := simnet.Start(t, simnet.Config{Shape: shape})
	phones := addPhones(network, "holder", 25)
	var losses []*simnet.Rule
	for _, p := range phones {
		losses = append(losses, network.Drop(simnet.To(p), isInCall))
		p.AddDevice().Login()
	}
	for _, loss := range losses {
		network.WaitUntil(loss.HasMatched)
	}
	restartMembersInTurn(network, phones[0])
	for index, loss := range losses {
		require.False(t, phones[index].IsOffline())
		loss.Remove()
	}
	network.Run(timing.DisplacementNoticeInterval + time.Second)
	for _, p := range phones {
		require.True(t, p.IsOffline(), "%s is still online", p)
	}
}

func TestNoticeOfATakeoverSurvivesTheRestartOfAllMembersAtOnce(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the displaced device is still online", func(t *testing.T) {
		network, _, bob := startPair(t)
		notices := network.Drop(simnet.To(bob), isInCall)
		bob.AddDevice().Login()
		network.WaitUntil(notices.HasMatched)
		restartMembersInTurn(network, bob) // Their checkpoints remove the takeover from the log.
		members := getLighthouses(network, bob)
		applyToAll(members, (*simnet.Router).Crash)
		applyToAll(members, (*simnet.Router).Restart)
		network.WaitUntil(network.IsReady)
		notices.Remove()
		require.True(t, network.RunUntil(bob.IsOffline, timing.DisplacementNoticePeriod), "the displaced device is still online")
	})
}

func TestCopiesOfADisplacementCauseNoAdditionalNotice(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	notices := network.Drop(simnet.To(bob), isInCall)
	bob.AddDevice().Login()
	network.WaitUntil(notices.HasMatched)
	endTime := network.GetTime() + timing.DisplacementNoticePeriod + timing.DisplacementNoticeInterval/2 // A copy that waits for a link delays the schedule.
	noticeSize := len(notices.Messages[0].Cause.Cause.Cause.Data)                                        // The frame from the lighthouse.
	restartMembersInTurn(network, bob)
	isNotice := func(message *simnet.Message) bool { return len(message.Data) == noticeSize }
	frames := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInCall, isNotice)
	network.Run(4 * timing.DisplacementNoticeInterval)
	require.Len(t, frames.Messages, 4)

	follower := getLighthouses(network, bob)[0]
	if follower == network.GetLeader(bob.Identity.Group) {
		follower = getLighthouses(network, bob)[1]
	}
	follower.Pause()
	network.Run(endTime - network.GetTime())
	frames = network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInCall, isNotice)
	follower.Resume()
	network.Run(20 * time.Second)
	require.Empty(t, frames.Messages)
}

// A caller can cause the restart of a killed phone, so late frames would mark its previous attachments.
func TestRestartCausesNoRepeatedNotice(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	bob.Reboot()
	network.WaitUntil(bob.IsRegistered)
	network.Run(time.Second)
	frames := network.Copy(simnet.AtHop(simnet.LighthouseToSpine), isInCall)
	network.Run(time.Minute)
	require.Empty(t, frames.Messages)
}
