package issuer

import (
	"cmp"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// pingClients models lighthouses, which keep their checkpoints across restarts of the issuer.
type pingClients struct {
	t               *testing.T
	witnesses       *witnesses
	now             time.Time
	lighthouseCount uint32
	held            map[uint32]enrollment.Checkpoint
}

func newPingClients(t *testing.T, w *witnesses, lighthouseCount uint32) *pingClients {
	return &pingClients{t, w, testTime, lighthouseCount, map[uint32]enrollment.Checkpoint{}}
}

// startFirstGroup returns a new network of three lighthouses with an unused code.
func startFirstGroup(t *testing.T) *pingClients {
	c := newPingClients(t, loadWitnesses(t, newIssuer(t)), 3)
	c.runRounds(0, 1, 2)
	inviteAlice(t, c.witnesses.issuer, testTime)
	return c
}

// runRounds lets the lighthouses with indexes ping for 30 s, or until the issuer stops.
func (c *pingClients) runRounds(indexes ...uint32) {
	for range 10 {
		c.now = c.now.Add(timing.ServiceCheckInterval)
		for _, index := range indexes {
			witness := enrollment.Witness{RouterID: index + 1, LighthouseCount: c.lighthouseCount}
			c.held[index] = cmp.Or(c.witnesses.exchangeCheckpoint(c.now, c.held[index], witness), c.held[index])
			if err := c.witnesses.refreshHistory(); err != nil {
				require.ErrorIs(c.t, err, errMissingCheckpoint)
				return
			}
		}
	}
}

func (c *pingClients) restartIssuer() { c.witnesses = loadWitnesses(c.t, c.witnesses.issuer) }

// tryRedemption reports whether the issuer answers the redemption of a new code while the lighthouses with indexes run.
func (c *pingClients) tryRedemption(indexes ...uint32) bool {
	c.runRounds(indexes...)
	if !c.witnesses.mayRedeem(c.now) {
		return false
	}
	i := c.witnesses.issuer
	require.True(c.t, redeemCode(c.t, i, inviteAlice(c.t, i, testTime), alice, testTime).IsGranted)
	c.runRounds(indexes...)
	return c.witnesses.hasQuorum(c.witnesses.getLatestSequence())
}

func (c *pingClients) requireRedemption(indexes ...uint32) {
	c.t.Helper()
	require.True(c.t, c.tryRedemption(indexes...), "no code is redeemed with lighthouses %v", indexes)
	require.False(c.t, c.witnesses.isAwaitingQuorum(c.now))
}

func TestRestartedIssuerDoesNotWaitForAddedLighthouses(t *testing.T) {
	for _, indexes := range [][]uint32{{0, 1, 2}, {0, 1, 2, 3, 4}} {
		c := startFirstGroup(t)
		c.lighthouseCount = 6
		c.restartIssuer()
		c.requireRedemption(indexes...)
	}
}

func TestEitherGroupConfirmsRedemptionsAfterAnAddition(t *testing.T) {
	c := startFirstGroup(t)
	c.lighthouseCount = 6
	c.requireRedemption(0, 1, 2)
	c.runRounds(0, 1, 2, 3, 4, 5)
	c.requireRedemption(3, 4, 5)
	c.requireRedemption(0, 1, 2)
}

func TestLighthousesThatReplaceTheWholeStartingSetConfirmRedemptions(t *testing.T) {
	c := startFirstGroup(t)
	c.restartIssuer()
	c.requireRedemption(3, 4, 5)
	c.requireRedemption(3, 4)
}

// Each case is a set of the first group that runs during the addition, and the time of the snapshot.
func TestStartingSetRevealsEveryAnsweredRedemptionOfAnAddedGroup(t *testing.T) {
	for firstGroupCount := range 4 {
		for _, isSnapshotEarly := range []bool{true, false} {
			c := startFirstGroup(t)
			database := c.witnesses.issuer.database
			restoreSnapshot := takeSnapshot(t, database)
			c.lighthouseCount = 6
			c.runRounds(append([]uint32{3, 4, 5}, []uint32{0, 1, 2}[:firstGroupCount]...)...)
			if !isSnapshotEarly {
				restoreSnapshot = takeSnapshot(t, database)
			}
			isAnswered := c.tryRedemption(3, 4, 5)
			require.Equal(t, !isAnswered, c.witnesses.isAwaitingQuorum(c.now))
			restoreSnapshot()
			c.restartIssuer()
			delete(c.held, 3)
			delete(c.held, 4)
			c.runRounds(0, 1, 2, 3, 4)
			require.False(t, isAnswered && c.witnesses.mayRedeem(c.now), "the spent code is valid: firstGroupCount %d, isSnapshotEarly %t", firstGroupCount, isSnapshotEarly)
			require.Equal(t, firstGroupCount > 0, isAnswered)
		}
	}
}

func TestIssuerReportsThatALegacyLighthouseConfirmsNoRedemption(t *testing.T) {
	var output strings.Builder
	server := NewServer(newIssuer(t), slog.New(slog.NewTextHandler(&output, nil)))
	require.NoError(t, server.witnesses.refreshHistory())
	c := newPingClients(t, server.witnesses, 3)
	server.readClock = func() time.Time { return c.now }
	c.requireRedemption(0, 1)
	require.False(t, c.tryRedemption(0))
	_, faults := server.ExchangeCheckpoint(enrollment.Checkpoint{}, enrollment.Witness{}, c.now)
	require.True(t, faults.IsAwaitingQuorum)
	require.True(t, server.logQuorumChange(server.logQuorumChange(false)))
	require.Regexp(t, `^.*WARN.*half of the lighthouses.*earlier release.*lighthouse_count=3 running_count=1.*\n$`, output.String())
	c.requireRedemption(0, 2)
}

func TestRestartedIssuerRedeemsWhileOneOfTwoGroupsIsDown(t *testing.T) {
	c := startFirstGroup(t)
	c.lighthouseCount = 6
	c.requireRedemption(0, 1, 2, 3, 4, 5)
	c.restartIssuer()
	knownissue.ExpectFailure(t, "no code is redeemed", func(t *testing.T) {
		c.t = t
		c.requireRedemption(0, 1, 2)
	})
}

func TestIssuerWithCodesButNoFirstQuorumRedeemsWhileALighthouseIsDown(t *testing.T) {
	knownissue.ExpectFailure(t, "no code is redeemed", func(t *testing.T) {
		i := newIssuer(t)
		inviteAlice(t, i, testTime)
		newPingClients(t, loadWitnesses(t, i), 3).requireRedemption(0, 1)
	})
}
