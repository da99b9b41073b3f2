package issuer

import (
	"cmp"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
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

// restoreEarlySnapshot returns an issuer whose database lacks both the first quorum and the redemption of code.
func restoreEarlySnapshot(t *testing.T) (i *Issuer, code enrollment.Code) {
	i = newIssuer(t)
	code = inviteAlice(t, i, testTime)
	restoreSnapshot := takeSnapshot(t, i.database)
	require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)
	restoreSnapshot()
	return i, code
}

func TestSnapshotFromBeforeTheFirstQuorumAcceptsNoSpentCode(t *testing.T) {
	i, code := restoreEarlySnapshot(t)
	w := loadWitnesses(t, i)
	presentCheckpoints(w, enrollment.Checkpoint{}, enrollment.Checkpoint{})
	require.False(t, w.mayRedeem(testTime.Add(time.Minute)) && redeemCode(t, i, code, bob, testTime).IsGranted, "the spent code is valid")
	c := newPingClients(t, w, 3)
	c.runRounds(0, 1)
	require.False(t, w.mayRedeem(c.now), "the lighthouses got checkpoints with which they count")
}

func TestSnapshotFromBeforeTheFirstQuorumAcceptsNoSpentCodeBesideALegacyLighthouse(t *testing.T) {
	knownissue.ExpectFailure(t, "the spent code is valid", func(t *testing.T) {
		i, code := restoreEarlySnapshot(t)
		w := loadWitnesses(t, i)
		w.exchangeCheckpoint(testTime, enrollment.Checkpoint{}, enrollment.Witness{})
		require.False(t, w.mayRedeem(testTime.Add(time.Minute)) && redeemCode(t, i, code, bob, testTime).IsGranted, "the spent code is valid")
	})
}

func TestCodeOfANewChannelKeyNeedsAllLighthousesWithoutCheckpoints(t *testing.T) {
	i, _ := establishQuorum(t)
	i.keys.Channel[0] ^= 1
	inviteAlice(t, i, testTime)
	c := newPingClients(t, loadWitnesses(t, i), 3)
	c.runRounds(0, 1)
	require.False(t, c.witnesses.mayRedeem(c.now))
	c.runRounds(0, 1, 2)
	c.requireRedemption(0, 1)
}

func TestOfflineCancellationIsConfirmedByHalfOfTheLighthouses(t *testing.T) {
	i := newIssuer(t)
	c := newPingClients(t, loadWitnesses(t, i), 6)
	c.runRounds(0, 1, 2, 3, 4, 5)
	inviteAlice(t, i, testTime) // An issuer without codes does not wait.
	initial, code := c.held[0], inviteAlice(t, i, testTime)
	restoreSnapshot := takeSnapshot(t, i.database)
	require.NoError(t, i.database.CancelInvitations([]enrollment.Code{code}))
	w, held := loadWitnesses(t, i), []enrollment.Checkpoint{initial, initial, initial}
	for round := range 3 {
		for index := range held {
			held[index] = cmp.Or(w.exchangeCheckpoint(testTime.Add(time.Duration(round)*timing.MaxServiceCheckPeriod), held[index], enrollment.Witness{RouterID: uint32(index + 1), LighthouseCount: 6}), held[index])
		}
	}
	require.NoError(t, w.refreshHistory())
	require.Zero(t, w.unconfirmedSequence)
	require.False(t, w.mayRedeem(testTime.Add(time.Minute)))

	restoreSnapshot()
	w = loadWitnesses(t, i)
	presentCheckpoints(w, held[0])
	require.ErrorIs(t, w.refreshHistory(), errMissingCheckpoint)
}

// The added lighthouses must get no checkpoint either, with which their next pings would count.
func TestAddedLighthousesAreNoStartingQuorum(t *testing.T) {
	i, _ := establishQuorum(t)
	w, held := loadWitnesses(t, i), make([]enrollment.Checkpoint, 6)
	for round := range 3 {
		for index := range held {
			held[index] = cmp.Or(w.exchangeCheckpoint(testTime.Add(time.Duration(round)*timing.MaxServiceCheckPeriod), held[index], enrollment.Witness{RouterID: uint32(index + 4), LighthouseCount: 9}), held[index])
		}
	}
	require.False(t, w.mayRedeem(testTime.Add(time.Minute)))
}

func TestPingReportsAnIssuerThatAwaitsItsQuorum(t *testing.T) {
	i, held := establishQuorum(t)
	s := startServer(t, i)
	defer s.stopServer()
	listFailures := func(routerID uint32) []reachability.Failure {
		return reachability.ListFailures(t.Context(), []reachability.Endpoint{reachability.NewIssuerEndpoint(netip.Addr{},
			netip.MustParseAddrPort(s.connection.RemoteAddr().String()), i.keys.Channel, time.Now, held,
			enrollment.Witness{RouterID: routerID, LighthouseCount: 3}, func(enrollment.Checkpoint) {})})
	}
	require.Empty(t, listFailures(1))
	s.elapsed.Add(int64(timing.MaxServiceCheckPeriod))
	failures := listFailures(1)
	require.Len(t, failures, 1)
	require.Equal(t, reachability.CauseNoQuorum, failures[0].Cause)
	require.Empty(t, listFailures(2))
}

func TestIssuerLogsTheStartAndEndOfItsWaitForAQuorumOnce(t *testing.T) {
	i, held := establishQuorum(t)
	var output strings.Builder
	server := NewServer(i, slog.New(slog.NewTextHandler(&output, nil)))
	server.readClock = func() time.Time { return testTime.Add(time.Minute) }
	require.NoError(t, server.witnesses.refreshHistory())
	presentCheckpoints(server.witnesses, held)
	require.True(t, server.logQuorumChange(server.logQuorumChange(false)))
	presentCheckpoints(server.witnesses, held, held)
	require.False(t, server.logQuorumChange(server.logQuorumChange(true)))
	require.Regexp(t, `^.*WARN.*no code is redeemed.*\n.*INFO.*codes are redeemed.*\n$`, output.String())
}
