package issuer

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestDamagedDatabaseGivesAnError(t *testing.T) {
	metadataSize := 2 * os.Getpagesize()
	for name, damageFile := range map[string]func([]byte) []byte{
		"truncated": func(intact []byte) []byte { return intact[:metadataSize] },
		"zeroed pages": func(intact []byte) []byte {
			return slices.Concat(intact[:metadataSize], make([]byte, len(intact)-metadataSize))
		},
		"zeroed metadata": func(intact []byte) []byte { return make([]byte, len(intact)) },
	} {
		t.Run(name, func(t *testing.T) {
			i := newIssuer(t)
			code := inviteAlice(t, i, testTime)
			intact, err := os.ReadFile(string(i.database))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(string(i.database), damageFile(intact), 0o600))
			_, err = i.database.Prepare()
			require.ErrorContains(t, err, "issuer.db: the file is damaged")
			_, err = i.database.Recover(false, testTime)
			require.ErrorContains(t, err, "issuer.db: the file is damaged")

			require.NoError(t, os.Remove(string(i.database)))
			_, err = i.database.Recover(false, testTime)
			require.NoError(t, err)
			require.False(t, redeemCode(t, i, code, alice, testTime).IsGranted)
		})
	}
}

func TestFailedCreationCanBeRepeated(t *testing.T) {
	// RLIMIT_FSIZE would also apply to the log file of go test, so a child process sets it.
	const childVariable = "MIST_LIMITED_FILE_SIZE"
	if os.Getenv(childVariable) == "" {
		t.Setenv(childVariable, "1")
		output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	database := Database(filepath.Join(t.TempDir(), "issuer.db"))
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: uint64(2 * os.Getpagesize()), Max: original.Max}))
	_, err := database.Prepare()
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original))
	require.ErrorIs(t, err, unix.EFBIG)
	isNew, err := database.Prepare()
	require.NoError(t, err)
	require.True(t, isNew)
}

func TestRestoredDiskSnapshotAcceptsNoSpentCode(t *testing.T) {
	knownissue.ExpectFailure(t, "a second identity redeemed the code", func(t *testing.T) {
		i := newIssuer(t)
		code := inviteAlice(t, i, testTime)
		snapshot, err := os.ReadFile(string(i.database))
		require.NoError(t, err)
		snapshotMarkers, err := i.database.listMarkers()
		require.NoError(t, err)
		require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)

		// A block-level snapshot also restores the marker's name, inode and birth time.
		markers, err := i.database.listMarkers()
		require.NoError(t, err)
		require.NoError(t, os.Rename(markers[0].path, snapshotMarkers[0].path))
		require.NoError(t, os.WriteFile(string(i.database), snapshot, 0o600))
		if _, err := i.database.Prepare(); err == nil {
			require.False(t, redeemCode(t, i, code, bob, testTime).IsGranted, "a second identity redeemed the code")
		}
	})
}
