package issuer

import (
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestPingReportsAnUnwritableDatabaseUntilItIsRepaired(t *testing.T) {
	i := newIssuer(t)
	code, path := inviteAlice(t, i, time.Now()), string(i.database)
	s := startServer(t, i)
	defer s.stopServer()
	listFailures := func() []reachability.Failure {
		return reachability.ListFailures(t.Context(), []reachability.Endpoint{reachability.NewServiceEndpoint(reachability.KindIssuer, netip.Addr{},
			netip.MustParseAddrPort(s.connection.RemoteAddr().String()), i.keys.Channel, time.Now)})
	}
	require.Empty(t, listFailures())
	s.elapsed.Add(int64(timing.MaxServiceCheckPeriod))

	// Unlike a file mode, a loop of symbolic links also stops root.
	require.NoError(t, os.Symlink(path, path+"-loop"))
	require.NoError(t, os.Link(path, path+"-original"))
	require.NoError(t, os.Rename(path+"-loop", path))
	s.sendRedemption(code, alice)
	for range 2 {
		failures := listFailures()
		require.Len(t, failures, 1)
		require.Equal(t, reachability.CauseStorageError, failures[0].Cause)
		s.elapsed.Add(int64(batchErrorRetention))
	}

	require.NoError(t, os.Rename(path+"-original", path))
	require.Eventually(t, func() bool { return len(listFailures()) == 0 }, time.Minute, 50*time.Millisecond)
}
