package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestPhoneOfAStoppedGroupSendsNoMoreFramesThanOthers(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	group := network.GetGroup(topology.Lighthouse, bob.Identity.Group)
	applyToAll(group, (*simnet.Router).Crash)
	t.Cleanup(func() { applyToAll(group, (*simnet.Router).Restart) })
	alice.Roam(1)
	bob.Roam(1)
	network.Run(30 * time.Second)
	affected, other := network.Copy(simnet.From(bob), isRegistration), network.Copy(simnet.From(alice), isRegistration)
	network.Run(time.Minute)
	require.LessOrEqual(t, len(affected.Messages), len(other.Messages)+1, "retries mark the stopped group's phone")
}

// A lighthouse's log lists the identities that have registered in the last minute.
func TestRecentRegistrationsDoNotSingleOutAStoppedPortal(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the log marks the stopped portal's phones", func(t *testing.T) {
		const phoneCount, roamCount = 400, 20
		network := startLargeRegion(t, phoneCount)
		portal, versions, wasAttached := network.GetLevel(topology.Portal)[0], map[*simnet.Phone]uint64{}, map[*simnet.Phone]bool{}
		for _, p := range network.Phones {
			versions[p], wasAttached[p] = p.Version, slices.Contains(p.GetPortals(), portal)
		}
		drain(t, portal)
		for _, p := range network.Phones[:roamCount] {
			p.Roam(1)
			network.Run(time.Minute / roamCount)
		}
		registered := slices.DeleteFunc(slices.Clone(network.Phones), func(p *simnet.Phone) bool { return p.Version == versions[p] })
		getShare := func(phones []*simnet.Phone) float64 {
			return float64(len(slices.DeleteFunc(slices.Clone(phones), func(p *simnet.Phone) bool { return !wasAttached[p] }))) / float64(len(phones))
		}
		require.Less(t, getShare(registered), 2*getShare(network.Phones), "the log marks the stopped portal's phones")
	})
}
