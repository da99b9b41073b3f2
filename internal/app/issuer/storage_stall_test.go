package issuer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

func TestPingReportsATransactionThatHangs(t *testing.T) {
	i := newIssuer(t)
	code := inviteAlice(t, i, time.Now())
	s := startServer(t, i, newTestGroup(nil))
	defer s.stopServer()
	require.Empty(t, s.sendPing())
	sealed, err := code.Secret.Seal(i.keys.Exchange.Public, identity.Address{ID: alice}, crypt.NewRandom())
	require.NoError(t, err)
	redemption := enrollment.Datagram{Message: (&enrollment.Request{NewMember: identity.Address{ID: alice}, Secret: sealed}).Append(nil)}

	var failures []reachability.Failure
	// The file's lock blocks the server's transactions, as a disk that hangs does.
	require.NoError(t, i.database.lockFile(0, func(*bbolt.DB) error {
		_, err := s.connection.Write(redemption.Seal(nil, i.keys.Channel, crypt.Uplink))
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			s.elapsed.Add(int64(10 * time.Second))
		}
		failures = s.sendPing()
		return err
	}))
	require.NotEmpty(t, failures, "the ping reports no fault")
}
