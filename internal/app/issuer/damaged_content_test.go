package issuer

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

func readDatabase(t *testing.T, i *Issuer) []byte {
	t.Helper()
	contents, err := os.ReadFile(string(i.database))
	require.NoError(t, err)
	return contents
}

// loseWrite calls spendCode, and then puts the earlier entries into the page of the invitations, as after a lost write to a reused page.
func loseWrite(t *testing.T, i *Issuer, spendCode func(enrollment.Code)) enrollment.Code {
	t.Helper()
	// So many entries have a page of their own.
	codes, err := i.CreateInvitations(slices.Repeat([]enrollment.Record{{DisplayName: "Alice"}}, os.Getpagesize()/400), testTime, testTime.Add(time.Hour))
	require.NoError(t, err)
	findPage := func() (contents, page []byte) {
		require.NoError(t, i.database.runTransaction(func(current *transaction) error {
			require.Equal(t, 1, current.invitations.Stats().LeafPageN)
			return nil
		}))
		contents = readDatabase(t, i)
		require.NoError(t, i.database.useFile(0, &bbolt.Options{ReadOnly: true}, func(file *bbolt.DB, _ *os.File) error {
			return file.View(func(underlying *bbolt.Tx) error {
				page = contents[int(underlying.Bucket(invitationsBucket).Root())*os.Getpagesize():][:os.Getpagesize()]
				return nil
			})
		}))
		return contents, page
	}
	_, earlierPage := findPage()
	spendCode(codes[0])
	contents, page := findPage()
	copy(page[pageIDSize:], earlierPage[pageIDSize:])
	require.NoError(t, os.WriteFile(string(i.database), contents, 0o600))
	require.NoError(t, i.database.checkSize())
	return codes[0]
}

func TestStalePageDoesNotRestoreACode(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		i := newIssuer(t)
		code := loseWrite(t, i, func(code enrollment.Code) {
			if isCanceled {
				require.NoError(t, i.database.CancelInvitations([]enrollment.Code{code}))
			} else {
				require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)
			}
		})
		require.NoError(t, i.database.commitUnchecked(func(*transaction) error { return nil }), "a running issuer keeps the evidence")
		_, err := i.database.Prepare()
		require.ErrorIs(t, err, ErrOutdatedDatabase)
		_, err = i.database.Recover(true, testTime)
		require.ErrorIs(t, err, ErrOutdatedDatabase)
		_, err = i.database.Recover(false, testTime)
		require.NoError(t, err)
		require.False(t, redeemCode(t, i, code, bob, testTime).IsGranted)
	}
}

func TestDamagedRosterIsReportedAndRecoveryKeepsTheRest(t *testing.T) {
	for _, damagesBucketName := range []bool{false, true} {
		i := newIssuer(t)
		require.True(t, redeemCode(t, i, inviteAlice(t, i, testTime), alice, testTime).IsGranted)
		require.True(t, redeemCode(t, i, inviteAlice(t, i, testTime), bob, testTime).IsGranted)
		entries, _, err := i.database.ReadRoster()
		require.NoError(t, err)
		intact := entries[0]
		if damagesBucketName {
			intact = []byte("members")
		}
		damaged := slices.Clone(intact)
		damaged[len(damaged)-1] ^= 1
		require.NoError(t, os.WriteFile(string(i.database), bytes.ReplaceAll(readDatabase(t, i), intact, damaged), 0o600))
		_, _, err = i.database.ReadRoster()
		require.ErrorIs(t, err, ErrOutdatedDatabase)
		_, err = i.database.Recover(false, testTime)
		require.NoError(t, err)
		remaining, recoveryDate, err := i.database.ReadRoster()
		require.NoError(t, err)
		require.NotEmpty(t, recoveryDate)
		if !damagesBucketName {
			require.Contains(t, remaining, entries[1])
		}
	}
}

func TestTransactionOfAnEarlierReleaseIsNoDamage(t *testing.T) {
	i := newIssuer(t)
	code := inviteAlice(t, i, testTime)
	require.NoError(t, i.database.lockFile(0, func(file *bbolt.DB) error {
		return file.Update(func(underlying *bbolt.Tx) error {
			return underlying.Bucket([]byte("members")).Put([]byte("member"), noRosterEntry)
		})
	}))
	require.NoError(t, i.database.commitUnchecked(func(*transaction) error { return nil }))
	_, err := i.database.Prepare()
	require.NoError(t, err)
	require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)
}

func TestRunningIssuerRefusesASpentCodeOfAStalePage(t *testing.T) {
	i, group := newIssuer(t), newTestGroup(nil)
	code := loseWrite(t, i, func(code enrollment.Code) {
		s := startServer(t, i, group)
		defer s.stopServer()
		require.True(t, s.isGranted(code, alice))
	})
	s := startServer(t, i, group) // Unlike Prepare, it does not verify the checksum.
	defer s.stopServer()
	require.False(t, s.isGranted(code, bob), "the code has admitted a second identity")
}
