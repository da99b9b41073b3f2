package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// The uplink has 9 kbit/s for each of its 380 links, which is a third of what a large country has.
func TestIdleLinksDoNotKeepAnUplinkFull(t *testing.T) {
	t.Parallel()
	shorttest.SkipUnlessSelected(t)
	const region, bitRate = 1, 3.5e6
	network := simnet.Start(t, simnet.Config{
		Shape: topologyfile.Shape{LighthouseGroups: 10, SpineGroups: 6, SpinesPerGroup: 3, Regions: 1, RelaysPerRegion: 2, PortalsPerRegion: 2},
		Homes: []simnet.HomeShape{{Region: region, LighthouseGroups: 2, SpineGroups: 1}},
	})
	network.SetUplinkDelay(region, 80*time.Millisecond)
	site := network.GetSite(0)
	for _, router := range site {
		router.Crash()
	}
	network.Run(15 * time.Second)
	uplink := network.LimitUplink(region, bitRate)
	for index, router := range site {
		network.Schedule(time.Duration(index)*50*time.Millisecond, router.Restart)
	}
	network.Run(5 * time.Second)
	require.Zero(t, uplink.Outbound.LostBytes, "the return of a site has overflowed the uplink")

	network.LimitUplink(region, bitRate/50)
	network.Run(6 * time.Second)
	uplink = network.LimitUplink(region, bitRate)
	network.Run(5 * time.Second)
	before := uplink.Outbound.CarriedBytes
	network.Run(3 * time.Second)
	require.Less(t, float64(uplink.Outbound.CarriedBytes-before)*8/3, bitRate/10, "the traffic has outlasted the overflow")
}
