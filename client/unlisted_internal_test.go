package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ExpediteListedCheck makes the phone probe the listed portals at its next step online, also after a restart.
func (p *Phone) ExpediteListedCheck() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.store.state.Block.CheckUnix = time.Now().Unix()
	p.store.saveState()
}

func TestListedCheckIntervalDoublesUntilListedPortalsHaveWorkedForAnHour(t *testing.T) {
	block, now := savedBlock{}, time.Unix(1e9, 0)
	for _, expectedMinutes := range []float64{1, 2, 4, 8, 16, 32, 60, 60} {
		block.scheduleCheck(now) // Set is zero, as after each return to listed portals that fail again.
		require.InDelta(t, expectedMinutes, block.CheckInterval.Minutes(), 0)
		require.False(t, block.isCheckDue(now.Add(block.CheckInterval/2)))
		require.True(t, block.isCheckDue(now.Add(-block.CheckInterval)), "the clock was set back")
		now = now.Add(block.CheckInterval)
		require.True(t, block.isCheckDue(now))
	}
	block.scheduleCheck(now.Add(61 * time.Minute))
	require.Equal(t, time.Minute, block.CheckInterval)
}

func TestDirectoryWithoutItsKeysStillRevokesPortals(t *testing.T) {
	link := new(portallink.Link)
	link.Portals = []portallink.Portal{{ID: 1, PublicKey: [32]byte{1}}, {ID: 2, PublicKey: [32]byte{2}}}
	known := knownDirectory{directory: &topology.Directory{RevokedPortals: []topology.PortalKeyDigest{topology.HashPortalKey([32]byte{1})}}}
	known.removeKeys()
	require.Equal(t, []topology.PortalEntry{link.Portals[1].GetEntry()}, getLinkRegion(link, known.directory).Portals)
}
