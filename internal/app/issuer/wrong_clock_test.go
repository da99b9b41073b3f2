package issuer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// runServiceTransaction commits one transaction of a Server at serviceTime, after a ping that states lighthouseTime.
func runServiceTransaction(t *testing.T, i *Issuer, serviceTime, lighthouseTime time.Time) {
	server := NewServer(i, slog.New(slog.DiscardHandler))
	server.readClock = func() time.Time { return serviceTime }
	require.NoError(t, server.refreshState())
	server.HandlePing(lighthouseTime)
	require.NoError(t, server.answerBatch(nil, nil))
}

func TestInvitationsWithAClockAheadKeepValidCodes(t *testing.T) {
	wrongTime := testTime.AddDate(1, 0, 0)
	for name, test := range map[string]struct{ serviceTime, lighthouseTime, commandTime time.Time }{
		"command, without a service":   {commandTime: wrongTime},
		"command":                      {testTime, testTime, wrongTime},
		"command and service":          {wrongTime, testTime, wrongTime},
		"command and lighthouse":       {testTime, wrongTime, wrongTime},
		"service and lighthouse":       {wrongTime, wrongTime, testTime},
		"lighthouse of an old release": {wrongTime, time.Unix(0, 0), wrongTime},
	} {
		t.Run(name, func(t *testing.T) {
			i := newIssuer(t)
			code := inviteAlice(t, i, testTime)
			for range 2 {
				if !test.serviceTime.IsZero() {
					runServiceTransaction(t, i, test.serviceTime, test.lighthouseTime)
				}
				inviteAlice(t, i, test.commandTime)
			}
			require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted, "the valid code was deleted")
		})
	}
}

func TestPingConfirmsTheExpiryOfACode(t *testing.T) {
	i := newIssuer(t)
	expired := inviteAlice(t, i, time.Now().Add(-2*confirmedTimeStep))
	s := startServer(t, i)
	defer s.stopServer()
	for deadline, isStored := time.Now().Add(time.Minute), true; isStored; time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the expired code was not deleted")
		s.sendPing()
		inviteAlice(t, i, time.Now())
		require.NoError(t, i.database.runTransaction(func(transaction *transaction) error {
			record, _ := transaction.getInvitation(&expired.Secret)
			isStored = record != nil
			return nil
		}))
	}
}

func TestCodeFromAClockAheadExpiresAfterItsLifetime(t *testing.T) {
	i := newIssuer(t)
	code := inviteAlice(t, i, testTime.AddDate(1, 0, 0))
	runServiceTransaction(t, i, testTime, testTime)
	require.False(t, redeemCode(t, i, code, alice, testTime.AddDate(0, 1, 0)).IsGranted, "the code outlived its lifetime")
}

func TestIdleServiceCorrectsOnlyTheExpiriesFromAClockAhead(t *testing.T) {
	i, now := newIssuer(t), testTime.AddDate(0, -1, 0)
	server := NewServer(i, slog.New(slog.DiscardHandler))
	server.readClock = func() time.Time { return now }
	require.NoError(t, server.refreshState())
	server.HandlePing(now) // This time is outdated when the codes are created.
	codes := []enrollment.Code{inviteAlice(t, i, testTime), inviteAlice(t, i, testTime.AddDate(1, 0, 0))}
	require.NoError(t, server.refreshState())
	for _, now = range []time.Time{testTime.AddDate(-1, 0, 0), testTime} {
		server.HandlePing(testTime)
		require.NoError(t, server.refreshState())
	}
	for _, code := range codes {
		require.False(t, redeemCode(t, i, code, alice, testTime.AddDate(0, 1, 0)).IsGranted)
		require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)
	}
}

func TestCodesAreValidAfterClocksThatWereBehindAreCorrected(t *testing.T) {
	i, wrongTime := newIssuer(t), testTime.AddDate(0, 0, -3)
	code, codeFromClockAhead := inviteAlice(t, i, testTime), inviteAlice(t, i, testTime.AddDate(1, 0, 0))
	runServiceTransaction(t, i, wrongTime, wrongTime)
	runServiceTransaction(t, i, testTime, wrongTime)
	require.False(t, redeemCode(t, i, code, alice, testTime.AddDate(0, 1, 0)).IsGranted)
	require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted, "the valid code has expired")
	require.False(t, redeemCode(t, i, codeFromClockAhead, alice, testTime).IsGranted)
}

func TestCorrectionIsFinalIfTheClockReachesTheCreationTimeWithoutAStep(t *testing.T) {
	i, now, creationTime := newIssuer(t), testTime, testTime.Add(3*time.Hour)
	codes, err := i.CreateInvitations([]enrollment.Record{{DisplayName: "Alice"}}, creationTime, creationTime.Add(24*time.Hour))
	require.NoError(t, err)
	server := NewServer(i, slog.New(slog.DiscardHandler))
	server.readClock = func() time.Time { return now }
	server.clocks.readUptime = func() (uint64, time.Duration) { return 1, now.Sub(testTime) }
	require.NoError(t, server.refreshState())
	for ; now.Before(creationTime.Add(time.Hour)); now = now.Add(10 * time.Minute) {
		server.HandlePing(now)
		require.NoError(t, server.refreshState())
	}
	require.False(t, redeemCode(t, i, codes[0], alice, testTime.Add(25*time.Hour)).IsGranted)
	require.True(t, redeemCode(t, i, codes[0], alice, testTime.Add(23*time.Hour)).IsGranted)
}

func TestCodeKeepsItsLifetimeIfClocksStayBehindForTheirWholeOffset(t *testing.T) {
	i := newIssuer(t)
	codes, err := i.CreateInvitations([]enrollment.Record{{DisplayName: "Alice"}}, testTime, testTime.Add(24*time.Hour))
	require.NoError(t, err)
	for _, offset := range []time.Duration{-3 * time.Hour, -time.Hour, 2 * time.Hour} {
		runServiceTransaction(t, i, testTime.Add(offset), testTime.Add(offset))
	}
	require.False(t, redeemCode(t, i, codes[0], alice, testTime.Add(25*time.Hour)).IsGranted)
	require.True(t, redeemCode(t, i, codes[0], alice, testTime.Add(23*time.Hour)).IsGranted, "the valid code has expired")
}

// isCorrectionReverted corrects a code by 3 hours at the start of boot 1, and runs the service 2 hours later. It then runs it with
// bootID and uptime, at a wall time that is another 3 hours later.
func isCorrectionReverted(t *testing.T, bootID uint64, uptime time.Duration) bool {
	i := newIssuer(t)
	codes, err := i.CreateInvitations([]enrollment.Record{{DisplayName: "Alice"}}, testTime, testTime.Add(24*time.Hour))
	require.NoError(t, err)
	for _, run := range []struct {
		bootID         uint64
		uptime, offset time.Duration
	}{{1, 0, -3 * time.Hour}, {1, 2 * time.Hour, -time.Hour}, {bootID, uptime, 2 * time.Hour}} {
		server := NewServer(i, slog.New(slog.DiscardHandler))
		server.readClock = func() time.Time { return testTime.Add(run.offset) }
		server.clocks.readUptime = func() (uint64, time.Duration) { return run.bootID, run.uptime }
		require.NoError(t, server.refreshState())
		server.HandlePing(server.readClock())
		require.NoError(t, server.refreshState())
	}
	return redeemCode(t, i, codes[0], alice, testTime.Add(23*time.Hour)).IsGranted
}

func TestCorrectionIsRevertedByAClockStepButNotByAStoppedService(t *testing.T) {
	require.True(t, isCorrectionReverted(t, 1, 2*time.Hour))
	require.False(t, isCorrectionReverted(t, 1, 5*time.Hour))
}

func TestCodeKeepsItsLifetimeIfARebootCorrectsClocksThatStayedBehind(t *testing.T) {
	knownissue.ExpectFailure(t, "the valid code has expired", func(t *testing.T) {
		require.True(t, isCorrectionReverted(t, 2, time.Minute), "the valid code has expired")
	})
}
