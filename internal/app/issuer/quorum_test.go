package issuer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// presentCheckpoints sends one ping for each element of held, from the first lighthouses of three.
func presentCheckpoints(w *witnesses, held ...enrollment.Checkpoint) {
	for index, checkpoint := range held {
		w.exchangeCheckpoint(testTime, checkpoint, enrollment.Witness{RouterID: uint32(index + 1), LighthouseCount: 3})
	}
}

// establishQuorum returns an issuer with a code, and the checkpoint that two of its three lighthouses have presented.
func establishQuorum(t *testing.T) (*Issuer, enrollment.Checkpoint) {
	i := newIssuer(t)
	w := loadWitnesses(t, i)
	held := w.getCheckpoint(testTime)
	presentCheckpoints(w, held, held)
	require.NoError(t, w.refreshHistory())
	inviteAlice(t, i, testTime)
	return i, held
}

func TestLighthouseWithoutItsCheckpointCountsOnlyWhenAllHavePinged(t *testing.T) {
	i, held := establishQuorum(t)
	for name, test := range map[string]struct {
		checkpoints []enrollment.Checkpoint
		mayRedeem   bool
	}{
		"one lost, one down": {[]enrollment.Checkpoint{held, {}}, false},
		"two lost, one down": {[]enrollment.Checkpoint{{}, {}}, false},
		"one down":           {[]enrollment.Checkpoint{held, held}, true},
		"all lost":           {[]enrollment.Checkpoint{{}, {}, {}}, true},
	} {
		w := loadWitnesses(t, i)
		presentCheckpoints(w, test.checkpoints...)
		require.Equal(t, test.mayRedeem, w.mayRedeem(testTime.Add(time.Minute)), name)
	}
}

func TestLegacyPingDoesNotWaiveAnEstablishedQuorum(t *testing.T) {
	i, held := establishQuorum(t)
	w := loadWitnesses(t, i)
	w.exchangeCheckpoint(testTime, enrollment.Checkpoint{}, enrollment.Witness{})
	require.False(t, w.mayRedeem(testTime.Add(time.Minute)))
	require.False(t, w.hasQuorum(held.GetSequence()))
	presentCheckpoints(w, held, held)
	require.True(t, w.mayRedeem(testTime.Add(time.Minute)))
	require.True(t, w.hasQuorum(held.GetSequence()))
}

func TestMajorityWithoutCheckpointsSufficesAfterANewChannelKey(t *testing.T) {
	i, _ := establishQuorum(t)
	i.keys.Channel[0] ^= 1
	w := loadWitnesses(t, i)
	presentCheckpoints(w, enrollment.Checkpoint{}, enrollment.Checkpoint{})
	require.True(t, w.mayRedeem(testTime.Add(time.Minute)))
}

func TestSnapshotFromBeforeTheFirstQuorumAcceptsNoSpentCode(t *testing.T) {
	knownissue.ExpectFailure(t, "the spent code is valid", func(t *testing.T) {
		i := newIssuer(t)
		code := inviteAlice(t, i, testTime)
		restoreSnapshot := takeSnapshot(t, i.database)
		require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)
		restoreSnapshot()
		w := loadWitnesses(t, i)
		presentCheckpoints(w, enrollment.Checkpoint{}, enrollment.Checkpoint{})
		require.False(t, w.mayRedeem(testTime.Add(time.Minute)) && redeemCode(t, i, code, bob, testTime).IsGranted, "the spent code is valid")
	})
}
