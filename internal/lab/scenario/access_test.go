package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// mappingSearchDuration covers a phone's search for its NAT's timeout.
const mappingSearchDuration = 3 * time.Minute

func TestAccessLinkRepairsItsOwnLosses(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		delay time.Duration
		loss  float64
	}{
		"mobile":    {50 * time.Millisecond, 0.02},
		"satellite": {300 * time.Millisecond, 0.05},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{})
			network.Conditions.AccessDelay, network.Conditions.LinkDelay = test.delay, 20*time.Millisecond
			alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
			network.Register(alice, bob)
			network.Conditions.Loss = test.loss
			forwarded := network.Copy(simnet.AtHop(simnet.PortalToRelay), isInvite)
			const callCount = 300
			for range callCount {
				requireRing(t, network, alice, bob)
			}
			// End-to-end repair would add four times the loss rate.
			require.InDelta(t, callCount, len(forwarded.Messages), callCount*test.loss)
		})
	}
}

func TestCallsConnectOverASlowAccessLink(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for name, test := range map[string]struct {
		roundTrip       time.Duration
		bitRate         float64
		descriptionSize int
	}{
		"long": {3 * time.Second, 0, 2000},
		"thin": {100 * time.Millisecond, 20_000, 5800},
	} {
		for _, side := range sides {
			runCase(name+" at the "+sideNames[side], func(t *testing.T) {
				t.Parallel()
				network := simnet.Start(t, simnet.Config{})
				oracle.Attach(network)
				network.Conditions.LinkDelay = 50 * time.Millisecond
				parties := []*simnet.Phone{network.AddPhone("alice"), network.AddPhone("bob")}
				parties[side].ExtraDelay, parties[side].BitRate = test.roundTrip/2, test.bitRate
				network.Register(parties...)
				for range 5 {
					network.Run(10 * time.Second)
					call := startCall(t, parties[0], parties[1], simnet.CallOptions{DescriptionSize: test.descriptionSize})
					require.True(t, network.RunUntil(call.HasRingback, 6*time.Second))
					require.True(t, network.RunUntil(call.HasRung, test.roundTrip/2+time.Second), "the grant takes one way over the link")
					require.NoError(t, call.Answer())
					require.True(t, network.RunUntil(call.IsConnected, 6*time.Second))
					requireHangup(t, network, call, side)
				}
				require.False(t, parties[side].IsLinkTooSlow())
			})
		}
	}
}

func TestPhoneReportsALinkThatIsTooSlow(t *testing.T) {
	t.Parallel()
	for name, degrade := range map[string]func(*simnet.Phone){
		"long": func(p *simnet.Phone) { p.ExtraDelay = 3 * time.Second },
		"thin": func(p *simnet.Phone) { p.BitRate = 2400 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, _ := startPair(t)
			degrade(alice)
			network.WaitUntil(alice.IsLinkTooSlow)
			alice.ExtraDelay, alice.BitRate = 0, 0
			network.WaitUntil(func() bool { return !alice.IsLinkTooSlow() })
		})
	}
}

func TestSwitchedOffCalleeCostsFewFrames(t *testing.T) {
	t.Parallel()
	network := simnet.Start(t, simnet.Config{})
	network.Conditions.AccessDelay, network.Conditions.LinkDelay = 70*time.Millisecond, 30*time.Millisecond
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice)
	invites := network.Copy(simnet.AtHop(simnet.RelayToSpine), isInvite)
	network.WaitUntil(startCall(t, alice, bob, simnet.CallOptions{Timeout: 30 * time.Second}).HasEnded)
	// The caller refreshes the attempt, so that a late wake can ring. Only the first transmission has the whole invite.
	require.InDelta(t, 3+30*time.Second/timing.MaxRefreshInterval, len(invites.Messages), 2)
	for _, refresh := range invites.Messages[1:] {
		require.Less(t, len(refresh.Data), len(invites.Messages[0].Data)/2)
	}
}

func TestPhoneStaysReachableWhileItLearnsTheNATTimeout(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	const checkPacketCount = 4.0 // A check runs in every first, second or third keepalive round.
	for natTimeout, expectedPacketRate := range map[time.Duration]float64{
		10 * time.Second: 7 / 24.5, 20 * time.Second: (5 + checkPacketCount/3) / 24.5, 30 * time.Second: (3 + checkPacketCount/3) / 24.5,
		50 * time.Second: (4 + checkPacketCount/2) / 39.5, 2 * time.Minute: (4 + checkPacketCount) / 63.5,
	} {
		runCase(natTimeout.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			network.Conditions.NATTimeout = natTimeout
			bob.Roam(2)
			for range 20 {
				network.Run(natTimeout * 3 / 4)
				requireRing(t, network, alice, bob)
			}
			bob.PacketCount = 0
			network.Run(time.Hour)
			require.InEpsilon(t, expectedPacketRate, float64(bob.PacketCount)/time.Hour.Seconds(), 0.2)
		})
	}
}

// maxMappingCheckDelay covers a check that has just passed, the longest time between checks, and the retransmissions of a test.
const maxMappingCheckDelay = 2*timing.MaxKeepaliveInterval + 5*time.Second

func TestEveryCallRingsSoonAfterTheNATShortensItsTimeout(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, timeouts := range [][2]int{{120, 30}, {120, 50}, {120, 12}, {50, 30}, {30, 20}, {20, 12}} {
		offsets := []int{0, 25, 50} // They cover the phases of the checks.
		if timeouts[1] == 30 && timeouts[0] == 120 {
			offsets = append(offsets, 1700, 1760, 1820) // A repeated search would be in progress.
		}
		for _, offset := range offsets {
			runCase(fmt.Sprintf("%d s to %d s at %d s", timeouts[0], timeouts[1], offset), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				network.Conditions.NATTimeout = time.Duration(timeouts[0]) * time.Second
				bob.Roam(2)
				network.Run(4*time.Minute + time.Duration(offset)*time.Second)
				network.Conditions.NATTimeout = time.Duration(timeouts[1]) * time.Second
				network.Run(maxMappingCheckDelay)
				for range 6 {
					requireRing(t, network, alice, bob)
					network.Run(network.Conditions.NATTimeout + 3*time.Second)
				}
			})
		}
	}
}

func TestPhoneNoticesThatTheNATTimeoutHasShrunk(t *testing.T) {
	t.Parallel()
	for keepsPort, delay := range map[bool]time.Duration{true: maxMappingCheckDelay, false: timing.KeepaliveInterval} {
		t.Run(fmt.Sprint("the NAT keeps the port: ", keepsPort), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			network.Run(mappingSearchDuration)
			network.Conditions.NATTimeout = 12 * time.Second
			if !keepsPort {
				bob.RebindNAT()
			}
			network.Run(delay)
			for range 10 {
				network.Run(17 * time.Second)
				requireRing(t, network, alice, bob)
			}
		})
	}
}

func TestCallRingsAtOnceAfterTheNATShortensItsTimeout(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "has no ringback", func(t *testing.T) {
		network, alice, bob := startPair(t)
		network.Conditions.NATTimeout = 120 * time.Second
		bob.Roam(2)
		network.Run(4 * time.Minute)
		network.Conditions.NATTimeout = 12 * time.Second
		for range 6 {
			network.Run(network.Conditions.NATTimeout + 3*time.Second)
			requireRing(t, network, alice, bob)
		}
	})
}
