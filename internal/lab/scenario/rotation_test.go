package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A phone replaces its handles once, when its directory names a new key. If the group still sealed under
// the old key then, retiring that key would leave the phone unreachable until its next periodic refresh.
func TestPhoneLearnsOfANewKeyBeforeItsGroupDoes(t *testing.T) {
	t.Parallel()
	for _, level := range []topology.Level{topology.Relay, topology.Spine, topology.Lighthouse} {
		t.Run(level.String(), func(t *testing.T) {
			t.Parallel()
			shape := simnet.DefaultShape
			shape.LighthouseGroups, shape.SpineGroups = 1, 1
			network := simnet.Start(t, simnet.Config{Shape: shape})
			alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
			network.Register(alice, bob)
			applyStage := func(routers []*simnet.Router, stage topology.Stage) {
				applyToAll(routers, func(router *simnet.Router) { router.ApplyStage(stage) })
				network.Run(2 * (timing.KeepaliveInterval + timing.KeyRefreshWindow))
			}

			network.ReplaceGroupKey(level, 1)
			applyToAll(network.Routers, (*simnet.Router).Install)
			applyStage(network.GetLevel(topology.Portal), topology.StageActive)
			require.Equal(t, 2, countVersions(bob, bob.Version))
			applyStage(network.Routers, topology.StageActive)
			applyStage(network.Routers, topology.StageComplete)

			require.True(t, network.RunUntil(alice.Call(bob).HasRingback, report.RingDeadline))
		})
	}
}

// The phones of one region would otherwise be the only ones with new rows at the lighthouses.
func TestAllPhonesRegisterAlikeAfterOneRegionsKeyRotation(t *testing.T) {
	t.Parallel()
	const phoneCount = 48
	network := simnet.Start(t, simnet.Config{DistributesUpdates: true})
	for index := range phoneCount {
		network.AddPhone(fmt.Sprint("phone-", index)).Region = topology.GroupID(1 + index/2%2)
	}
	network.Register(network.Phones...)
	requests := network.Copy(simnet.AtHop(simnet.SpineToLighthouse), isRegistration)
	network.ReplaceGroupKey(topology.Relay, 1)
	network.Routers[0].Submit()
	network.WaitUntil(network.HasCompletedUpdates)

	require.Len(t, requests.Messages, phoneCount)
	var meanTimes [2]time.Duration
	for _, request := range requests.Messages {
		require.Equal(t, 2, countVersions(request.Origin, request.Origin.Version), "%s in region %d", request.Origin, request.Origin.Region)
		require.Len(t, request.Data, len(requests.Messages[0].Data))
		meanTimes[request.Origin.Region-1] += request.Time / (phoneCount / 2)
	}
	// The standard deviation of the difference is 3.3 s.
	require.InDelta(t, meanTimes[0], meanTimes[1], float64(12*time.Second))
	requireAllRing(t, network, network.Phones[0], network.Phones[1:9])
}

// If a wake's first request were refused for the region's retired key, the number of versions would show who is there.
func TestSuspendedPhonesRegisterAlikeAfterOneRegionsKeyRotation(t *testing.T) {
	t.Parallel()
	network := simnet.Start(t, simnet.Config{DistributesUpdates: true})
	for index := range 16 {
		network.AddPhone(fmt.Sprint("phone-", index)).Region = topology.GroupID(1 + index/2%2)
	}
	network.Register(network.Phones...)
	var suspendedVersions []uint64
	for _, phone := range network.Phones {
		require.NoError(t, phone.StartSuspension())
		network.WaitUntil(phone.IsSuspended)
		suspendedVersions = append(suspendedVersions, phone.Version)
	}
	network.ReplaceGroupKey(topology.Relay, 1)
	network.Routers[0].Submit()
	network.WaitUntil(network.HasCompletedUpdates)

	for _, phone := range network.Phones {
		phone.Wake()
	}
	network.Run(2 * timing.KeyRefreshWindow)
	for index, phone := range network.Phones {
		require.Equal(t, suspendedVersions[index]+2, phone.Version, "%s in region %d", phone, phone.Region)
	}
}
