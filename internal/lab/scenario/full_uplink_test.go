package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// thinRegion is behind an uplink of thinUplinkRate, which carries about 55 calls a second.
const (
	thinRegion     topology.GroupID = 1
	thinUplinkRate float64          = 1_000_000
)

// callSurge describes calls between sleeping phones. All callers are in thinRegion, and half of the callees.
type callSurge struct {
	callsPerSecond int
	duration       time.Duration
	// hasRegionalCallers makes the callers members of the region's home. All callees are then elsewhere.
	hasRegionalCallers bool
}

func startThinRegion(hasHome bool) *simnet.Network {
	config := simnet.Config{Seed: simnet.SeedOffset, Shape: simnet.DefaultShape}
	config.Shape.LighthouseGroups, config.Shape.SpinesPerGroup = 3, 3
	if hasHome {
		config.Homes = []simnet.HomeShape{{Region: thinRegion}}
	}
	network := simnet.New(config)
	for region := range topology.GroupID(config.Shape.Regions) {
		network.SetUplinkDelay(region+1, 90*time.Millisecond)
	}
	network.Conditions.AccessDelay, network.Conditions.AccessJitter = 50*time.Millisecond, 40*time.Millisecond
	network.Run(15 * time.Second)
	return network
}

// suspendWhenIdle makes p decline each call, and suspend 5 s after its last event.
func suspendWhenIdle(network *simnet.Network, p *simnet.Phone) {
	p.HandleEvent = func(event *simnet.Event) {
		if event.Kind == phone.EventRing {
			network.Schedule(time.Second, func() { _ = event.Call.Reject() }) // Its caller may have left.
		}
		network.Schedule(5*time.Second, func() {
			if p.IsPowered() && p.Events[len(p.Events)-1] == event {
				_ = p.StartSuspension() // A phone that is in a call has a later event.
			}
		})
	}
}

// addSleepingPairs returns a network with a caller and a callee for each call.
func (s callSurge) addSleepingPairs() (*simnet.Network, [][2]*simnet.Phone) {
	network, random := startThinRegion(s.hasRegionalCallers), rand.New(rand.NewPCG(1, 2))
	var pairs [][2]*simnet.Phone
	for index := range s.callsPerSecond * int(s.duration/time.Second) {
		var caller *simnet.Phone
		if s.hasRegionalCallers {
			caller = network.AddRegionalPhone(fmt.Sprint("caller-", index), thinRegion)
		} else {
			caller = network.AddPhone(fmt.Sprint("caller-", index))
		}
		callee := network.AddPhone(fmt.Sprint("callee-", index))
		caller.Region, callee.Region = thinRegion, thinRegion
		if s.hasRegionalCallers || index%2 == 0 {
			callee.Region = thinRegion + 1
		}
		callee.PushDelay = 200*time.Millisecond + time.Duration(random.ExpFloat64()*float64(800*time.Millisecond))
		for _, p := range []*simnet.Phone{caller, callee} {
			suspendWhenIdle(network, p)
			p.Login()
		}
		pairs = append(pairs, [2]*simnet.Phone{caller, callee})
		network.Run(4 * time.Millisecond)
	}
	network.Run(25 * time.Second)
	return network, pairs
}

// run returns the network after every attempt has had its outcome, and the uplink.
func (s callSurge) run() (*simnet.Network, *simnet.Uplink) {
	network, pairs := s.addSleepingPairs()
	network.Conditions.Loss = 0.01
	uplink := network.LimitUplink(thinRegion, thinUplinkRate)
	for _, pair := range pairs {
		pair[0].WakeToCall()
		if _, err := pair[0].StartCall(pair[1].Identity, simnet.CallOptions{DescriptionSize: 220}); err != nil {
			panic(err)
		}
		network.Run(time.Second / time.Duration(s.callsPerSecond))
	}
	network.Run(simnet.DefaultCallTimeout + 10*time.Second)
	return network, uplink
}

func TestEveryAttemptOnAFullUplinkRingsOrIsRefused(t *testing.T) {
	t.Parallel()
	shorttest.SkipUnlessSelected(t)
	for name, surge := range map[string]callSurge{
		"slight excess": {callsPerSecond: 58, duration: 20 * time.Second},
		"surge":         {callsPerSecond: 110, duration: 10 * time.Second},
		"surge of home": {callsPerSecond: 220, duration: 6 * time.Second, hasRegionalCallers: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, uplink := surge.run()
			ringCount, refusalCount, reportedRefusalCount := 0, 0, 0
			for _, call := range network.Calls {
				switch {
				case call.HasRung():
					ringCount++
				case call.Reason != phone.ReasonOverload:
					t.Errorf("%s has the outcome %s %s after %s", call, call.Outcome, call.Reason, call.OutcomeTime-call.StartTime)
				case call.IsReported():
					reportedRefusalCount++
				default:
					refusalCount++
				}
			}
			t.Logf("%d attempts rang, %d were refused, and %d more after their push; the uplink lost %d of %d outbound bytes", ringCount, refusalCount,
				reportedRefusalCount, uplink.Outbound.LostBytes, uplink.Outbound.LostBytes+uplink.Outbound.CarriedBytes)
			require.Positive(t, refusalCount, "the uplink was not full")
			require.Greater(t, ringCount, 35*int(surge.duration/time.Second))
			require.Less(t, reportedRefusalCount, ringCount/10)
		})
	}
}
