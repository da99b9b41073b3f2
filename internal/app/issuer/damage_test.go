package issuer

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// The layout of bbolt's pages.
const pageHeaderSize, pageIDSize = 16, 8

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

func TestDamagedSizeIsDetectedBeforeAnyWrite(t *testing.T) {
	i := newIssuer(t)
	_, err := i.CreateInvitations(slices.Repeat([]enrollment.Record{{DisplayName: "Alice"}}, 100), testTime, testTime.Add(time.Hour))
	require.NoError(t, err)
	intact, err := os.ReadFile(string(i.database))
	require.NoError(t, err)
	var rootOffset int
	require.NoError(t, i.database.runTransaction(func(t *transaction) error {
		rootOffset = int(t.invitations.Root()) * os.Getpagesize()
		return nil
	}))
	leafOffset := int(binary.NativeEndian.Uint64(intact[rootOffset+pageHeaderSize+8:])) * os.Getpagesize()
	intact, err = os.ReadFile(string(i.database))
	require.NoError(t, err)
	for name, offset := range map[string]int{
		"overflow count": leafOffset + 14, "element count": leafOffset + 11, "key size": leafOffset + pageHeaderSize + 8,
		"value size": leafOffset + pageHeaderSize + 14, "child page": rootOffset + pageHeaderSize + 15,
	} {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1
		require.NoError(t, os.WriteFile(string(i.database), damaged, 0o600))
		_, err := i.database.Prepare()
		require.True(t, errors.Is(err, errDamagedDatabase) || errors.Is(err, errWrongChecksum), "%s: %v", name, err)
		actual, err := os.ReadFile(string(i.database))
		require.NoError(t, err)
		require.Equal(t, damaged, actual, name)
	}
	for _, size := range []int{100, os.Getpagesize(), os.Getpagesize() + 900, 3 * os.Getpagesize()} {
		require.NoError(t, os.WriteFile(string(i.database), intact[:size], 0o600))
		_, err := i.database.Prepare()
		require.ErrorIs(t, err, errDamagedDatabase, "size %d", size)
	}
}
