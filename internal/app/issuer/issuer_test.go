package issuer

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

var (
	testTime                 = time.Unix(2_000_000_000, 0)
	authorityKey, earlierKey = pki.GenerateKey(), pki.GenerateKey()
	rosterKey                = crypt.NewPrivateKey(crypt.Key{1})
	alice, bob               = identity.ID(pki.GenerateKey()[32:]), identity.ID(pki.GenerateKey()[32:])
)

func newIssuer(t *testing.T) *Issuer {
	database := Database(filepath.Join(t.TempDir(), "issuer.db"))
	isNew, err := database.Prepare()
	require.NoError(t, err)
	require.True(t, isNew)
	return New(&servicefile.Issuer{
		Seed: make([]byte, crypt.KeySize), Lifetime: timing.DefaultMembershipLifetime, RosterKey: rosterKey.Public[:],
		Authorities: []ed25519.PublicKey{ed25519.PublicKey(authorityKey[32:])}, EarlierKeys: []ed25519.PublicKey{ed25519.PublicKey(earlierKey[32:])},
	}, database)
}

func inviteAlice(t *testing.T, i *Issuer, now time.Time) enrollment.Code {
	codes, err := i.CreateInvitations([]enrollment.Record{{DisplayName: "Alice Example", Note: "second floor"}}, now, now.Add(time.Hour))
	require.NoError(t, err)
	return codes[0]
}

func submitRequest(t *testing.T, i *Issuer, request *enrollment.Request, now time.Time) (reply enrollment.Reply) {
	require.NoError(t, i.database.runTransaction(func(transaction *transaction) (err error) {
		reply, err = i.decideRequest(transaction, request, now)
		return err
	}))
	return reply
}

func redeemCode(t *testing.T, i *Issuer, code enrollment.Code, id identity.ID, now time.Time) enrollment.Reply {
	sealed, err := code.Secret.Seal(i.keys.Exchange.Public, identity.Address{ID: id}, i.random)
	require.NoError(t, err)
	return submitRequest(t, i, &enrollment.Request{NewMember: identity.Address{ID: id}, Secret: sealed}, now)
}

func TestCodeAdmitsOneIdentityHoweverOftenItAsks(t *testing.T) {
	i := newIssuer(t)
	code := inviteAlice(t, i, testTime)
	require.False(t, redeemCode(t, i, code, identity.ID{}, testTime).IsGranted)
	first := redeemCode(t, i, code, alice, testTime)
	require.Equal(t, "Alice Example", first.Certificate.GetDisplayName())
	require.Zero(t, first.Certificate.GetExpiry().Unix()%(24*60*60))
	restarted := New(i.file, i.database)
	require.False(t, redeemCode(t, restarted, code, bob, testTime).IsGranted)
	require.Equal(t, first, redeemCode(t, restarted, code, alice, testTime))
}

func TestCodeEndsByExpiryOrCancellation(t *testing.T) {
	i := newIssuer(t)
	expired, canceled, redeemed := inviteAlice(t, i, testTime), inviteAlice(t, i, testTime), inviteAlice(t, i, testTime)
	redeemCode(t, i, redeemed, bob, testTime)
	require.ErrorContains(t, i.database.CancelInvitations([]enrollment.Code{canceled, redeemed}), "already redeemed by "+bob.String())
	require.NoError(t, i.database.CancelInvitations([]enrollment.Code{canceled}))
	require.False(t, redeemCode(t, i, canceled, alice, testTime).IsGranted)
	require.False(t, redeemCode(t, i, expired, alice, testTime.Add(time.Hour)).IsGranted)
	runServiceTransaction(t, i, testTime.Add(confirmedTimeStep), testTime.Add(confirmedTimeStep))
	inviteAlice(t, i, testTime.Add(time.Hour))
	require.ErrorContains(t, i.database.CancelInvitations([]enrollment.Code{expired}), "unknown")
}

func TestRenewalChecksTheCertificate(t *testing.T) {
	i := newIssuer(t)
	isRenewed := func(signer ed25519.PrivateKey, id identity.ID, name string, remaining time.Duration) bool {
		certificate, err := identity.IssueCertificate(signer, id, name, testTime.Add(remaining))
		require.NoError(t, err)
		return submitRequest(t, i, &enrollment.Request{IsRenewal: true, Certificate: certificate}, testTime).IsGranted
	}
	require.True(t, isRenewed(authorityKey, alice, "Alice", time.Hour))
	require.True(t, isRenewed(earlierKey, alice, "Alice", time.Hour))
	require.False(t, isRenewed(earlierKey, alice, "Bob", time.Hour))
	require.False(t, isRenewed(earlierKey, bob, "Bob", time.Hour))
	require.False(t, isRenewed(pki.GenerateKey(), alice, "Alice", time.Hour))
	require.False(t, isRenewed(i.keys.Signing, bob, "Bob", 0))
	require.True(t, isRenewed(i.keys.Signing, bob, "Bob", time.Hour))
}

func TestOnlyTheAuthorityReadsTheDatabase(t *testing.T) {
	i := newIssuer(t)
	used, unused := inviteAlice(t, i, testTime), inviteAlice(t, i, testTime)
	renewal := enrollment.Request{IsRenewal: true, Certificate: redeemCode(t, i, used, alice, testTime).Certificate}
	require.True(t, submitRequest(t, i, &renewal, testTime).IsGranted)
	contents, err := os.ReadFile(string(i.database))
	require.NoError(t, err)
	for _, secret := range [][]byte{alice[:8], used.Secret[:], unused.Secret[:], []byte("Alice"), []byte("floor")} {
		require.False(t, bytes.Contains(contents, secret))
	}
	entries, _, err := i.database.ReadRoster()
	require.NoError(t, err)
	require.Len(t, entries, 1)
	var record enrollment.Record
	require.True(t, record.OpenRosterEntry(rosterKey, entries[0]))
	require.Equal(t, enrollment.Record{ID: alice, DisplayName: "Alice Example", Note: "second floor"}, record)
}

func TestRestoredOrLostDatabaseIsRefusedUntilRecovery(t *testing.T) {
	for name, script := range map[string]string{
		"file overwritten":      `cp "$1/issuer.db" .`,
		"file replaced":         `mv "$1/issuer.db" .`,
		"file truncated":        `: > issuer.db`,
		"file lost":             `rm issuer.db`,
		"directory overwritten": `cp -a "$1/." .`,
		"directory replaced":    `rm ./* && cp -a "$1/." .`,
		"file on a new host":    `rm ./* && cp "$1/issuer.db" .`,
	} {
		t.Run(name, func(t *testing.T) {
			i, backupDirectory := newIssuer(t), t.TempDir()
			spent, canceled := inviteAlice(t, i, testTime), inviteAlice(t, i, testTime)
			runScript(t, i.database, `cp -a . "$1"`, backupDirectory)
			require.True(t, redeemCode(t, i, spent, alice, testTime).IsGranted)
			require.NoError(t, i.database.CancelInvitations([]enrollment.Code{canceled}))
			runScript(t, i.database, script, backupDirectory)

			for range 5 { // Refused transactions must not let the file catch up with its marker.
				_, err := i.database.Prepare()
				require.ErrorIs(t, err, ErrOutdatedDatabase)
			}
			_, _, err := i.database.ReadRoster()
			require.ErrorIs(t, err, ErrOutdatedDatabase)

			_, err = i.database.Recover(false, testTime)
			require.NoError(t, err)
			require.False(t, redeemCode(t, i, spent, bob, testTime).IsGranted)
			require.False(t, redeemCode(t, i, canceled, bob, testTime).IsGranted)
			require.True(t, redeemCode(t, i, inviteAlice(t, i, testTime), bob, testTime).IsGranted)
			_, recoveryDate, err := i.database.ReadRoster()
			require.NoError(t, err)
			require.Equal(t, "2033-05-18", recoveryDate)
		})
	}
}

func runScript(t *testing.T, database Database, script, argument string) {
	command := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", argument)
	command.Dir = filepath.Dir(string(database))
	require.NoError(t, command.Run())
}

func TestMovedDatabaseKeepsItsCodes(t *testing.T) {
	i, directory := newIssuer(t), t.TempDir()
	code := inviteAlice(t, i, testTime)
	runScript(t, i.database, `cp issuer.db "$1"`, directory)
	i.database = Database(filepath.Join(directory, "issuer.db"))
	_, err := i.database.Recover(true, testTime)
	require.NoError(t, err)
	require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)
}

func TestRestoredDatabaseIsNotAcceptedAsMoved(t *testing.T) {
	i, backupDirectory := newIssuer(t), t.TempDir()
	spent := inviteAlice(t, i, testTime)
	runScript(t, i.database, `cp issuer.db "$1"`, backupDirectory)
	require.True(t, redeemCode(t, i, spent, alice, testTime).IsGranted)
	runScript(t, i.database, `cp "$1/issuer.db" .`, backupDirectory)
	_, err := i.database.Recover(true, testTime)
	require.ErrorIs(t, err, ErrOutdatedDatabase)
	_, err = i.database.Prepare()
	require.ErrorIs(t, err, ErrOutdatedDatabase)
}

func TestCrashBeforeTheMarkerAdvancesNeedsNoRecovery(t *testing.T) {
	i := newIssuer(t)
	code := inviteAlice(t, i, testTime)
	runScript(t, i.database, `mv issuer.db.commit-* issuer.db.commit-"$1"`, "2")
	require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)
}
