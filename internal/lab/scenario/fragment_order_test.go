package scenario

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// fragmentedAttempt is an attempt to a suspended callee, whose fragments are dropped before the callee's group until a test admits them.
type fragmentedAttempt struct {
	network *simnet.Network
	callee  *simnet.Phone
	call    *simnet.Call
	// rules is indexed by fragment.
	rules []*simnet.Rule
}

func startFragmentedAttempt(t *testing.T) *fragmentedAttempt {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	require.NotEqual(t, alice.Identity.Group, bob.Identity.Group)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	a := &fragmentedAttempt{network: network, callee: bob}
	a.call = startCall(t, alice, bob, simnet.CallOptions{Timeout: timing.MaxAttempt, DescriptionSize: 2200})
	id := a.call.GetID()
	for index := range byte(3) {
		a.rules = append(a.rules, network.Drop(simnet.AtHop(simnet.LighthouseToLighthouse), simnet.OfClass(wire.ClassInvite), func(m *simnet.Message) bool {
			return m.From.Group != m.To.Group && bytes.Contains(m.Data, append(id[:], index, 3))
		}))
	}
	network.WaitUntil(func() bool { return a.rules[0].HasMatched() && a.rules[1].HasMatched() && a.rules[2].HasMatched() })
	return a
}

// admitFragment delivers the latest transmission of the fragment with index, and all later ones.
func (a *fragmentedAttempt) admitFragment(index int) {
	rule := a.rules[index]
	rule.Remove()
	rule.Messages[len(rule.Messages)-1].Send()
}

func (a *fragmentedAttempt) requireRingAndNoFurtherPush(t *testing.T) {
	t.Helper()
	require.True(t, a.network.RunUntil(a.call.HasRung, 20*time.Second), "the attempt did not ring")
	pushCount := a.callee.PushCount
	require.NoError(t, a.call.Cancel())
	a.network.Run(timing.MaxAttempt)
	require.Equal(t, pushCount, a.callee.PushCount)
	require.Empty(t, a.call.Misses)
}

// The seed selects the delays, and what follows each fragment that precedes the first: nothing, the crash of a member, or
// a wake without a push and another suspension.
func TestAnyOrderOfFragmentsCausesAPushAndRings(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	const wakeEvent, crashEvent = 0, 1
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for seed := range uint64(8) {
			runCase(fmt.Sprint(order, seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, uint64(3*order[0]+order[1])))
				a := startFragmentedAttempt(t)
				network, hasCrashed := a.network, false
				for _, index := range order {
					isBeforeFirstFragment := a.callee.PushCount == 0 && index != 0
					a.admitFragment(index)
					network.Run(500*time.Millisecond + time.Duration(random.IntN(1500))*time.Millisecond)
					if !isBeforeFirstFragment {
						network.WaitUntil(func() bool { return a.callee.PushCount > 0 })
						continue
					}
					switch event := seed % 3; {
					case event == wakeEvent:
						a.callee.Wake()
					case event == crashEvent && !hasCrashed:
						network.GetGroup(topology.Lighthouse, a.callee.Identity.Group)[random.IntN(3)].Crash()
						hasCrashed = true
					}
					network.Run(time.Duration(1+random.IntN(6)) * time.Second)
					require.Zero(t, a.callee.PushCount, "a push was sent before the first fragment")
					if a.callee.IsPowered() {
						suspendPhone(t, network, a.callee)
					}
				}
				a.requireRingAndNoFurtherPush(t)
			})
		}
	}
}

func TestRingAfterALateFirstFragmentEndsThePushes(t *testing.T) {
	t.Parallel()
	for _, wakeDuration := range []time.Duration{500 * time.Millisecond, 2 * timing.CoreLifetime} {
		t.Run(wakeDuration.String(), func(t *testing.T) {
			t.Parallel()
			a := startFragmentedAttempt(t)
			a.callee.IgnoresPush = true
			a.admitFragment(1)
			a.admitFragment(2)
			a.network.Run(200 * time.Millisecond)
			a.callee.Wake()
			a.network.Run(wakeDuration)
			a.admitFragment(0)
			require.True(t, a.network.RunUntil(a.call.HasRung, 20*time.Second), "the attempt did not ring")
			require.NoError(t, a.call.Cancel())
			a.network.Run(5 * time.Second)
			pushCount := a.callee.PushCount
			a.network.Run(timing.MaxAttempt)
			require.Equal(t, pushCount, a.callee.PushCount, "a push followed the ring")
		})
	}
}

func TestInviteWithoutItsFirstFragmentCausesNoPush(t *testing.T) {
	t.Parallel()
	a := startFragmentedAttempt(t)
	a.admitFragment(1)
	a.network.Run(time.Second)
	a.callee.Wake()
	a.network.Run(timing.MaxAttempt)
	require.Zero(t, a.callee.PushCount)
}
