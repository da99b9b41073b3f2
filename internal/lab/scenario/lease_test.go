package scenario

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// addPhones returns count registered phones of region 1.
func addPhones(network *simnet.Network, prefix string, count int) (phones []*simnet.Phone) {
	for index := range count {
		phones = append(phones, network.AddPhone(fmt.Sprint(prefix, index)))
	}
	network.Register(phones...)
	return phones
}

// readLeases returns what the portals retain of the leases of phones.
func readLeases(t *testing.T, phones []*simnet.Phone) (seconds []float64, policies map[access.RepairPolicy]int) {
	policies = map[access.RepairPolicy]int{}
	for _, p := range phones {
		require.Len(t, p.GetPortals(), 2)
		for _, portal := range p.GetPortals() {
			lease := portal.GetLease(p)
			seconds = append(seconds, float64(lease.Seconds))
			policies[lease.Policy]++
		}
	}
	return seconds, policies
}

// getDistributionDistance returns the Kolmogorov-Smirnov statistic of two samples.
func getDistributionDistance(left, right []float64) (distance float64) {
	slices.Sort(left)
	slices.Sort(right)
	for _, value := range slices.Concat(left, right) {
		leftCount, _ := slices.BinarySearch(left, value)
		rightCount, _ := slices.BinarySearch(right, value)
		distance = max(distance, math.Abs(float64(leftCount)/float64(len(left))-float64(rightCount)/float64(len(right))))
	}
	return distance
}

// A new visit is what a portal sees of a wake. The settled phones have the longest keepalive interval that the NAT
// allows, and have measured their links for ten minutes.
func TestLeaseDoesNotShowThatAVisitIsNew(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ natTimeout, accessDelay time.Duration }{
		{30 * time.Second, 10 * time.Millisecond}, {50 * time.Second, 150 * time.Millisecond}, {2 * time.Minute, 300 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.natTimeout), func(t *testing.T) {
			t.Parallel()
			const phoneCount = 200
			network := simnet.Start(t, simnet.Config{})
			network.Conditions.NATTimeout, network.Conditions.AccessDelay = test.natTimeout, test.accessDelay
			settled := addPhones(network, "settled", phoneCount)
			network.Run(10 * time.Minute)
			start := network.GetTime()
			arrived := addPhones(network, "arrived", phoneCount)
			for _, age := range []time.Duration{10 * time.Second, 20 * time.Second, time.Minute, 2 * time.Minute} {
				network.Run(start + age - network.GetTime())
				settledSeconds, settledPolicies := readLeases(t, settled)
				arrivedSeconds, arrivedPolicies := readLeases(t, arrived)
				require.Equal(t, settledPolicies, arrivedPolicies, age)
				// Equal distributions exceed this distance with a probability below 0.001.
				require.Less(t, getDistributionDistance(settledSeconds, arrivedSeconds), 0.17, age)
			}
		})
	}
}

// Half of the sleeping phones wake on a slower link than they were suspended on, and all answer a call.
func TestLeaseDoesNotShowThatAPhoneWasWoken(t *testing.T) {
	t.Parallel()
	const phoneCount = 200
	network := simnet.Start(t, simnet.Config{})
	settled, woken := addPhones(network, "settled", phoneCount), addPhones(network, "woken", phoneCount)
	for index := range phoneCount {
		require.NoError(t, woken[index].StartSuspension())
		settled[index].ExtraDelay = time.Duration(index%2) * 40 * time.Millisecond
	}
	network.Run(3 * time.Minute)
	callers := addPhones(network, "caller", phoneCount)
	var calls []*simnet.Call
	for index, p := range woken {
		p.ExtraDelay = settled[index].ExtraDelay
		calls = append(calls, callers[index].Call(p))
	}
	network.Run(time.Second)
	for _, call := range calls {
		require.NoError(t, call.Answer())
	}
	start := network.GetTime()
	for _, age := range []time.Duration{10 * time.Second, 20 * time.Second, time.Minute} {
		network.Run(start + age - network.GetTime())
		settledSeconds, settledPolicies := readLeases(t, settled)
		wokenSeconds, wokenPolicies := readLeases(t, woken)
		require.Equal(t, settledPolicies, wokenPolicies, age)
		require.Less(t, getDistributionDistance(settledSeconds, wokenSeconds), 0.17, age)
	}
}

// A handshake takes longer than a keepalive, by its larger packets, its key exchange and the start of the radio. Here that moves its round
// trip into the next class, by less than the factor of two that jitter may cause.
func TestSlowHandshakeDoesNotMarkTheRepairPolicy(t *testing.T) {
	t.Parallel()
	for _, shouldWake := range []bool{false, true} {
		t.Run(fmt.Sprint("wake: ", shouldWake), func(t *testing.T) {
			t.Parallel()
			const phoneCount, handshakeDelay = 32, 40 * time.Millisecond
			network := simnet.Start(t, simnet.Config{})
			network.Conditions.AccessDelay = 10 * time.Millisecond
			settled, arrived := addPhones(network, "settled", phoneCount), addPhones(network, "arrived", phoneCount)
			for _, p := range arrived {
				if shouldWake {
					require.NoError(t, p.StartSuspension())
				}
			}
			network.Run(3 * time.Minute)
			var calls []*simnet.Call
			for index, caller := range addPhones(network, "caller", phoneCount) {
				arrived[index].ExtraDelay = handshakeDelay
				if shouldWake {
					calls = append(calls, caller.Call(arrived[index]))
				} else {
					arrived[index].Roam(1)
				}
			}
			network.Run(time.Second)
			for _, p := range arrived {
				p.ExtraDelay = 0
			}
			for _, call := range calls {
				require.True(t, call.HasRung())
				require.NoError(t, call.Cancel())
			}
			for _, step := range []time.Duration{9 * time.Second, 10 * time.Second, 20 * time.Second} {
				network.Run(step)
				_, settledPolicies := readLeases(t, settled)
				_, arrivedPolicies := readLeases(t, arrived)
				require.Equal(t, settledPolicies, arrivedPolicies)
			}
		})
	}
}

// A radio that has been idle delays a keepalive, and a call's frames do not, so any measurement would mark a callee.
func TestPortalRetainsNoRepairPolicy(t *testing.T) {
	t.Parallel()
	const phoneCount = 16
	network := simnet.Start(t, simnet.Config{})
	network.Conditions.AccessDelay = 150 * time.Millisecond
	callers, controls, callees := addPhones(network, "caller", phoneCount), addPhones(network, "control", phoneCount), addPhones(network, "callee", phoneCount)
	for range 4 * 60 {
		for index, caller := range callers {
			if call, err := caller.StartCall(callees[index].Identity, simnet.CallOptions{}); err == nil {
				require.NoError(t, call.Cancel())
			}
		}
		network.Run(time.Second / 4)
	}
	_, policies := readLeases(t, callers)
	require.Less(t, policies[access.RepairPolicy{}], 2*phoneCount, "a portal has the policy during a call")
	network.Run(10 * time.Second)
	for range 60 {
		_, policies = readLeases(t, slices.Concat(callers, controls, callees))
		require.Equal(t, map[access.RepairPolicy]int{{}: 6 * phoneCount}, policies)
		network.Run(time.Second)
	}
}
