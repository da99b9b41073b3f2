package lighthouse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// selectSuspectingFollower makes the fixture stand for a follower whose link to its leader is suspected, and returns that leader.
func (f *fixture) selectSuspectingFollower(isStalling bool) topology.RouterID {
	leaderID := f.view.Self.ID
	f.selectMember(false)
	peer := f.network.Peers[leaderID]
	peer.Healthy, peer.Stalling = false, isStalling
	f.network.Peers[leaderID] = peer
	return leaderID
}

func TestFollowerPassesAnInviteToTheSuspectedLeaderThatItFollows(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	leaderID := f.selectSuspectingFollower(false)
	f.submit(caller, wire.ClassInvite, f.newInvite(callee))
	require.Equal(t, leaderID, f.network.TakeOne(t).To)
	require.Zero(t, f.network.GetCount(t, "no_leader"))
}

func TestFollowerSharesAWakeWithASuspectedLeaderThatStalls(t *testing.T) {
	f := newFixture(t)
	phone := f.register(f.newPhone(1), full)
	leaderID := f.selectSuspectingFollower(true)
	f.startRegistration(phone, signaling.EnvelopeResume)
	var receivers []topology.RouterID
	for _, sent := range f.network.TakeSent() {
		receivers = append(receivers, sent.To)
	}
	require.Contains(t, receivers, leaderID)
}
