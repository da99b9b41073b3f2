package issuer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// newFormat2Issuer returns an unconverted database with one code, and with the checkpoints 5 and 6.
func newFormat2Issuer(t *testing.T) (*Issuer, enrollment.Code) {
	i := newIssuer(t)
	code := inviteAlice(t, i, testTime)
	require.NoError(t, i.database.runTransaction(func(t *transaction) error { return t.putNumbers(historyKey, 5, 50, 60) }))
	markAsFormat2(t, i.database)
	return i, code
}

func TestCheckpointOfALighthouseRefutesASnapshotAtTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, missing := range [][2]uint64{{7, 70}, {6, 61}} {
		i, code := newFormat2Issuer(t)
		group := newTestGroup(nil)
		s := startServer(t, i, group)
		s.sendRedemption(code, bob)
		_, isAnswered := s.readReply(shortTimeout)
		require.False(t, isAnswered)
		s.checkpoint = i.keys.NewCheckpoint(missing[0], missing[1])
		s.sendPing()
		select {
		case err := <-s.result:
			require.ErrorIs(t, err, errRefutedDatabase)
		case <-time.After(time.Minute):
			require.Fail(t, "the server has ignored the checkpoint")
		}
		group.mutex.Lock()
		require.Empty(t, group.rows, "the baseline of the snapshot would refute the newest file")
		group.mutex.Unlock()
		_, err := i.database.Recover(true, testTime)
		require.ErrorIs(t, err, ErrOutdatedDatabase)
		_, err = i.database.Recover(false, testTime)
		require.NoError(t, err)

		recovered := startServer(t, i, group)
		recovered.checkpoint = s.checkpoint
		require.Empty(t, recovered.sendPing())
		require.False(t, recovered.isGranted(code, bob))
		require.Never(t, func() bool { return len(recovered.result) > 0 }, shortTimeout, testPollInterval)
		recovered.stopServer()
	}
}

func TestKnownAndForgedCheckpointsDoNotStopTheUpgrade(t *testing.T) {
	t.Parallel()
	i, code := newFormat2Issuer(t)
	s := startServer(t, i, newTestGroup(nil))
	defer s.stopServer()
	for _, s.checkpoint = range []enrollment.Checkpoint{i.keys.NewCheckpoint(4, 1), i.keys.NewCheckpoint(5, 50), i.keys.NewCheckpoint(6, 60), {7: 7}} {
		require.Empty(t, s.sendPing())
	}
	s.waitForBaseline()
	require.True(t, s.isGranted(code, alice))
}
