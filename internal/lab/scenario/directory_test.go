package scenario

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

var directoryRegionCount = flag.Int("directory-regions", 4, "regions of 25 portals in TestDifferenceCovers32Publications; 40 selects the topology full")

func TestOnlyMembersCountAsRegisteredWhileTheirGroupIsDown(t *testing.T) {
	t.Parallel()
	// A spine refuses for a group without a ready member, and a follower while there is no leader.
	for name, test := range map[string]struct {
		crashCount int
		delay      time.Duration
	}{"no member": {3, 5 * time.Second}, "no leader": {2, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{})
			member, outsider := network.AddPhoneInGroup("member", 1), network.AddPhoneInGroup("outsider", 1)
			outsider.RemoveMemberPass()
			group := slices.DeleteFunc(slices.Clone(network.GetGroup(topology.Lighthouse, 1)), func(router *simnet.Router) bool { return router == network.GetLeader(1) })
			applyToAll(append([]*simnet.Router{network.GetLeader(1)}, group[:test.crashCount-1]...), (*simnet.Router).Crash)
			network.Run(test.delay)
			member.Login()
			outsider.Login()
			network.Run(3 * time.Second)
			for _, p := range []*simnet.Phone{member, outsider} {
				require.Len(t, p.GetPortals(), 2)
				for _, portal := range p.GetPortals() {
					require.Equal(t, p == member, portal.HasRegisteredAttachment(p), "%s at %s", p, portal)
				}
			}
		})
	}
}

func startLargeNetwork(t *testing.T, regionCount int) *simnet.Network {
	shape := topologyfile.Shape{LighthouseGroups: 2, SpineGroups: 1, SpinesPerGroup: 2, Regions: regionCount, RelaysPerRegion: 2, PortalsPerRegion: 25}
	if shape.Regions == 40 {
		shape.LighthouseGroups, shape.SpineGroups, shape.SpinesPerGroup, shape.RelaysPerRegion = 25, 8, 3, 3
	}
	return simnet.Start(t, simnet.Config{Shape: shape})
}

// movePortal publishes another address of the portal at index, and makes all routers serve that version.
func movePortal(network *simnet.Network, index int) {
	network.MovePortal(network.GetLevel(topology.Portal)[index])
	for _, level := range topology.Levels {
		applyToAll(network.GetLevel(level), (*simnet.Router).Reload)
	}
}

// measureDownload returns the bytes of the directory's packets on the access link of p, in both directions, until p has the current directory.
func measureDownload(t *testing.T, network *simnet.Network, p *simnet.Phone, start func()) (size int) {
	isChunk := func(message *simnet.Message) bool { return len(message.Data) > access.DirectoryChunkSize }
	up := network.Copy(simnet.From(p), isChunk)
	start()
	isCurrent := func() bool {
		return p.GetDirectory().Version == network.GetDirectory().Version && !p.GetDirectory().NeedsKey
	}
	require.True(t, network.RunUntil(isCurrent, timing.MaxLeaseDuration+timing.MoveRefreshWindow))
	require.Equal(t, network.GetDirectory(), p.GetDirectory())
	up.Remove()
	return len(up.Messages) * 2 * len(up.Messages[0].Data) // No reply is longer than its request.
}

func TestPhonesFetchTheSameSmallDifferenceHoweverLongTheySlept(t *testing.T) {
	t.Parallel()
	network := startLargeNetwork(t, 4)
	const publicationCount = 12
	var phones []*simnet.Phone
	for index := range publicationCount {
		phones = append(phones, network.AddPhone(fmt.Sprint("sleeper-", index)))
		movePortal(network, index*7)
	}
	var sizes []int
	for _, p := range phones {
		sizes = append(sizes, measureDownload(t, network, p, p.Login))
		network.WaitUntil(p.IsRegistered)
		network.Run(timing.KeyRefreshWindow)
		require.Equal(t, 1, p.CountEvents(phone.EventRegistered), "the login has brought the key")
	}
	require.Len(t, slices.Compact(sizes), 1)
	require.Less(t, sizes[0], 5000)
}

func TestAwakePhoneFollowsAMovedPortalWithOneChunk(t *testing.T) {
	t.Parallel()
	network := startLargeNetwork(t, 4)
	alice := network.AddPhone("alice")
	network.Register(alice)
	size := measureDownload(t, network, alice, func() { movePortal(network, 30) })
	require.Less(t, size, 2*access.MaxPacketSize)
}

func TestDifferenceCovers32Publications(t *testing.T) {
	t.Parallel()
	network := startLargeNetwork(t, *directoryRegionCount)
	phones := map[int]*simnet.Phone{}
	for _, missedCount := range []int{1, 12, 32, 64} {
		phones[missedCount] = network.AddPhone(fmt.Sprint("missed-", missedCount))
	}
	for index := range 64 {
		p := phones[index+1]
		if p == nil {
			network.MovePortal(network.GetLevel(topology.Portal)[index])
			continue
		}
		if index == 63 { // The key is in the cleartext record, and the phone needs it to register.
			network.ReplaceGroupKey(topology.Lighthouse, p.Identity.Group)
		}
		movePortal(network, index)
		size := measureDownload(t, network, p, p.Login)
		t.Logf("%d missed changes: %d bytes", index+1, size)
		require.Equal(t, index == 63, size > 3*2*access.MaxPacketSize)
		network.WaitUntil(p.IsRegistered)
	}
}
