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

// waitForRefresh returns just after a binding refresh of p, which replaces a keepalive. On a thin link, either can delay a fragment until it expires.
func waitForRefresh(t *testing.T, network *simnet.Network, p *simnet.Phone) {
	t.Helper()
	refreshes := network.Copy(simnet.From(p), isRegistration)
	require.True(t, network.RunUntil(refreshes.HasMatched, timing.BindingRefreshInterval+timing.MaxKeepaliveInterval))
	refreshes.Remove()
	network.Run(3 * time.Second)
}

func TestLargeDescriptionsConnectOverAThinLink(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, test := range []struct{ size, bitRate int }{
		{5800, 10_000}, {phone.MaxDescriptionSize, 10_000},
		{5800, 20_000}, {phone.MaxDescriptionSize, 20_000}, {phone.MaxDescriptionSize, 100_000},
	} {
		for _, side := range sides {
			runCase(fmt.Sprintf("%d bytes, %s at %d bps", test.size, sideNames[side], test.bitRate), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				network.Conditions.LinkDelay = 50 * time.Millisecond
				[]*simnet.Phone{alice, bob}[side].BitRate = float64(test.bitRate)
				network.Run(5 * time.Minute) // The phone measures its new round trip.
				waitForRefresh(t, network, []*simnet.Phone{alice, bob}[side])
				// Three times the time that the description's own bytes take, and three round trips.
				timeout, startTime := time.Duration(3*8*test.size)*time.Second/time.Duration(test.bitRate)+2400*time.Millisecond, network.GetTime()
				call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: test.size, Timeout: 2 * time.Minute})
				require.True(t, network.RunUntil(isRinging(call), timeout))
				ringbackDelay := network.GetTime() - startTime
				network.Run(3 * time.Second) // The copies of the invite leave the link.
				require.NoError(t, call.Answer())
				require.True(t, network.RunUntil(call.IsConnected, timeout))
				t.Logf("ringback after %s, connected after %s", ringbackDelay, network.GetTime()-startTime)
			})
		}
	}
}

// The replies to keepalives wait behind the fragments.
func TestAnswerFillsAThinLinkAtAnyPhaseOfTheKeepalives(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range uint64(20) {
		runCase(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			network.Conditions.LinkDelay, alice.BitRate = 50*time.Millisecond, 10_000
			network.Run(5*time.Minute + time.Duration(seed)*1300*time.Millisecond)
			call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 5800, Timeout: 2 * time.Minute})
			network.WaitUntil(isRinging(call))
			require.NoError(t, call.Answer())
			require.True(t, network.RunUntil(call.IsConnected, 15*time.Second))
		})
	}
}

func TestTypicalOfferRingsInOneRoundTrip(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	network.Delay(500*time.Millisecond, isPastPortal, simnet.IsSignaling)
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 6 << 10})
	require.True(t, network.RunUntil(isRinging(call), 1500*time.Millisecond))
}

func TestSmallFragmentedOfferRingsInTimeAfterAnyLoss(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for size, fragmentCount := range map[int]int{1500: 2, 3000: 4} {
		for lostSet := 1; lostSet < 1<<fragmentCount; lostSet++ {
			runCase(fmt.Sprintf("%d bytes, lost fragments %b", size, lostSet), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				network.Conditions.AccessDelay, network.Conditions.LinkDelay = 70*time.Millisecond, 35*time.Millisecond
				network.Run(mappingSearchDuration)
				fragments := network.Copy(simnet.SentBy(alice), isPastPortal, isInvite)
				network.Drop(func(message *simnet.Message) bool {
					index := slices.Index(fragments.Messages, message)
					return index >= 0 && lostSet>>index&1 == 1
				})
				call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: size})
				require.True(t, network.RunUntil(isRinging(call), ringTarget))
			})
		}
	}
}

func TestOnlyTheLostFragmentIsRepeated(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	const size, fragmentCount = 5800, 7
	for lostIndex := range fragmentCount {
		runCase(fmt.Sprint("fragment ", lostIndex), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			var sent []*simnet.Rule
			for _, p := range []*simnet.Phone{alice, bob} {
				fragments := network.Copy(simnet.SentBy(p), isPastPortal, func(message *simnet.Message) bool { return len(message.Data) > 600 })
				network.Drop(func(message *simnet.Message) bool { return slices.Index(fragments.Messages, message) == lostIndex })
				sent = append(sent, fragments)
			}
			call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: size})
			require.True(t, network.RunUntil(isRinging(call), ringTarget))
			require.NoError(t, call.Answer())
			network.WaitUntil(call.IsConnected)
			for _, fragments := range sent {
				require.Len(t, fragments.Messages, fragmentCount+1)
			}
		})
	}
}

func TestSwitchedOffCalleeCostsOneWindowMoreThanASmallOffer(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.PowerOff()
	countFrames := func(size int) int {
		sent := network.Copy(simnet.SentBy(alice), isPastPortal, isInvite)
		network.WaitUntil(startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: size}).HasOutcome)
		return len(sent.Messages)
	}
	require.LessOrEqual(t, countFrames(phone.MaxDescriptionSize), countFrames(1)+8)
}

func TestLargeDescriptionsConnectBetweenTwoThinLinks(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 50 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{})
			alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
			alice.BitRate, alice.ExtraDelay, bob.BitRate, bob.ExtraDelay = 20_000, delay, 20_000, delay
			network.Register(alice, bob)
			for range 5 {
				network.Run(5 * time.Second)
				call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 5800})
				require.True(t, network.RunUntil(isRinging(call), 7*time.Second))
				ringbackDelay := network.GetTime() - call.StartTime
				require.NoError(t, call.Answer())
				require.True(t, network.RunUntil(call.IsConnected, 7*time.Second))
				t.Logf("ringback after %s, connected after %s", ringbackDelay, network.GetTime()-call.StartTime)
				requireHangup(t, network, call, phone.SideCaller)
			}
		})
	}
}
