package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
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
