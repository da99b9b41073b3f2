package issuer

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/app/reachability"
)

func TestPingReportsAnUnwritableDatabaseUntilItIsRepaired(t *testing.T) {
	i := newIssuer(t)
	code, path := inviteAlice(t, i, time.Now()), string(i.database)
	s := startServer(t, i, newTestGroup(nil))
	defer s.stopServer()
	require.Empty(t, s.sendPing())

	// Unlike a file mode, a loop of symbolic links also stops root.
	require.NoError(t, os.Symlink(path, path+"-loop"))
	require.NoError(t, os.Link(path, path+"-original"))
	require.NoError(t, os.Rename(path+"-loop", path))
	s.sendRedemption(code, alice)
	for range 2 {
		failures := s.sendPing()
		require.Len(t, failures, 1)
		require.Equal(t, reachability.CauseStorageError, failures[0].Cause)
		s.elapsed.Add(int64(batchErrorRetention))
	}

	require.NoError(t, os.Rename(path+"-original", path))
	require.Eventually(t, func() bool { return len(s.sendPing()) == 0 }, time.Minute, 50*time.Millisecond)
}
