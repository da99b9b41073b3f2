package issuer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// runServiceTransaction commits one transaction of a Server at serviceTime, after a ping that states lighthouseTime.
func runServiceTransaction(t *testing.T, i *Issuer, serviceTime, lighthouseTime time.Time) {
	server := NewServer(i, slog.New(slog.DiscardHandler))
	server.readClock = func() time.Time { return serviceTime }
	require.NoError(t, server.witnesses.refreshHistory())
	server.ExchangeCheckpoint(enrollment.Checkpoint{}, lighthouseTime)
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
		s.sendPing(enrollment.Checkpoint{})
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
	require.NoError(t, server.witnesses.refreshHistory())
	server.ExchangeCheckpoint(enrollment.Checkpoint{}, now) // This time is outdated when the codes are created.
	codes := []enrollment.Code{inviteAlice(t, i, testTime), inviteAlice(t, i, testTime.AddDate(1, 0, 0))}
	require.NoError(t, server.witnesses.refreshHistory())
	for _, now = range []time.Time{testTime.AddDate(-1, 0, 0), testTime} {
		server.ExchangeCheckpoint(enrollment.Checkpoint{}, testTime)
		require.NoError(t, server.witnesses.refreshHistory())
	}
	for _, code := range codes {
		require.False(t, redeemCode(t, i, code, alice, testTime.AddDate(0, 1, 0)).IsGranted)
		require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)
	}
}
