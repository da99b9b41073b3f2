package issuer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// takeSnapshot returns a function that restores the database and its marker's name, inode and birth time, as a
// block-level snapshot does.
func takeSnapshot(t *testing.T, d Database) (restore func()) {
	snapshot, err := os.ReadFile(string(d))
	require.NoError(t, err)
	snapshotMarkers, err := d.listMarkers()
	require.NoError(t, err)
	return func() {
		markers, err := d.listMarkers()
		require.NoError(t, err)
		require.NoError(t, os.Rename(markers[0].path, snapshotMarkers[0].path))
		require.NoError(t, os.WriteFile(string(d), snapshot, 0o600))
	}
}

// testServer is a Server on a loopback socket, whose clock only the test advances.
type testServer struct {
	t          *testing.T
	issuer     *Issuer
	requests   prometheus.Collector
	connection net.Conn
	elapsed    atomic.Int64
	cancel     context.CancelFunc
	result     chan error
}

func startServer(t *testing.T, i *Issuer) *testServer {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	s, server := &testServer{t: t, issuer: i, result: make(chan error, 1)}, NewServer(i, slog.New(slog.DiscardHandler))
	s.connection, err = net.Dial("udp", socket.LocalAddr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.connection.Close() })
	server.readClock = func() time.Time { return testTime.Add(time.Duration(s.elapsed.Load())) }
	ctx, cancel := context.WithCancel(t.Context())
	s.cancel, s.requests = cancel, server.Requests
	responder := reachability.AnswerIssuerPings(socket, i.keys.Channel, time.Now, server.ExchangeCheckpoint)
	go func() { s.result <- server.Serve(ctx, responder) }()
	return s
}

func (s *testServer) stopServer() {
	s.cancel()
	require.NoError(s.t, <-s.result)
}

func (s *testServer) sendPing(held enrollment.Checkpoint) (received enrollment.Checkpoint) {
	reachability.ListFailures(s.t.Context(), []reachability.Endpoint{reachability.NewIssuerEndpoint(netip.Addr{},
		netip.MustParseAddrPort(s.connection.RemoteAddr().String()), s.issuer.keys.Channel, time.Now, held, enrollment.Witness{}, func(c enrollment.Checkpoint) { received = c })})
	return received
}

// sendRedemption returns when the server has counted the request.
func (s *testServer) sendRedemption(code enrollment.Code, id identity.ID) {
	initialCount := s.countRequests()
	sealed, err := code.Secret.Seal(s.issuer.keys.Exchange.Public, id, s.issuer.random)
	require.NoError(s.t, err)
	datagram := enrollment.Datagram{Message: (&enrollment.Request{NewMember: id, Secret: sealed}).Append(nil)}
	_, err = s.connection.Write(datagram.Seal(nil, s.issuer.keys.Channel, crypt.Uplink))
	require.NoError(s.t, err)
	require.Eventually(s.t, func() bool { return s.countRequests() > initialCount }, time.Minute, time.Millisecond)
}

// countRequests returns the number of requests that the server has dropped, withheld or answered.
func (s *testServer) countRequests() (count float64) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.requests)
	families, _ := registry.Gather() // After an error, the caller's wait times out.
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			count += metric.GetCounter().GetValue()
		}
	}
	return count
}

// awaitGrant repeats a redemption in each second of the server's clock, and returns the checkpoint of the reply. It calls
// afterSecond before each repetition.
func (s *testServer) awaitGrant(code enrollment.Code, id identity.ID, afterSecond func(elapsed time.Duration)) enrollment.Checkpoint {
	buffer, datagram, reply := make([]byte, enrollment.MaxDatagramSize), enrollment.Datagram{}, enrollment.Reply{}
	for elapsed, readTimeout := time.Duration(0), 20*time.Millisecond; ; afterSecond(elapsed) {
		s.sendRedemption(code, id)
		if elapsed >= timing.MaxServiceCheckPeriod {
			readTimeout = time.Minute
		}
		require.NoError(s.t, s.connection.SetReadDeadline(time.Now().Add(readTimeout)))
		if size, err := s.connection.Read(buffer); err == nil {
			require.True(s.t, datagram.Open(nil, buffer[:size], s.issuer.keys.Channel, crypt.Downlink) && reply.Parse(datagram.Message) && reply.IsGranted)
			return enrollment.FindCheckpoint(datagram.Message)
		}
		require.Less(s.t, elapsed, timing.MaxServiceCheckPeriod, "the redemption has no reply")
		s.elapsed.Add(int64(time.Second))
		elapsed += time.Second
	}
}

func TestRestoredDiskSnapshotIsFoundWithoutTheLighthouseOfTheRedemption(t *testing.T) {
	i := newIssuer(t)
	code := inviteAlice(t, i, time.Now())
	loadWitnesses(t, i) // The snapshot has the first checkpoint.
	restoreSnapshot := takeSnapshot(t, i.database)
	s := startServer(t, i)
	s.sendPing(enrollment.Checkpoint{})
	s.elapsed.Add(int64(timing.MaxServiceCheckPeriod))
	heldByOther := s.sendPing(enrollment.Checkpoint{})
	s.awaitGrant(code, alice, func(elapsed time.Duration) {
		if elapsed == timing.MaxServiceCheckPeriod {
			heldByOther = s.sendPing(heldByOther)
		}
	})
	s.stopServer()

	restoreSnapshot()
	w := loadWitnesses(t, i)
	w.exchangeCheckpoint(testTime, heldByOther, enrollment.Witness{})
	require.ErrorIs(t, w.refreshHistory(), errMissingCheckpoint)
}

func TestRestoredDiskSnapshotThatNoReachableLighthouseRevealsAcceptsNoSpentCode(t *testing.T) {
	for _, lighthouseCount := range []uint32{3, 6} {
		i := newIssuer(t)
		held := loadWitnesses(t, i).getCheckpoint(testTime)
		code := inviteAlice(t, i, testTime)
		restoreSnapshot := takeSnapshot(t, i.database)
		require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted)
		restoreSnapshot()
		w := loadWitnesses(t, i)
		for index := range lighthouseCount {
			w.exchangeCheckpoint(testTime, held, enrollment.Witness{RouterID: index % (lighthouseCount / 2), LighthouseCount: lighthouseCount})
		}
		require.False(t, w.mayRedeem(testTime.Add(time.Minute)) && redeemCode(t, i, code, bob, testTime).IsGranted, "the spent code is valid")
	}
}

func TestRedemptionIsAnsweredOnceHalfOfTheLighthousesHoldItsCheckpoint(t *testing.T) {
	for _, lighthouseCount := range []uint32{3, 6} {
		i := newIssuer(t)
		code := inviteAlice(t, i, testTime)
		w, now, grants := loadWitnesses(t, i), testTime, pendingGrants{}
		held := make([]enrollment.Checkpoint, lighthouseCount)
		sendPing := func(id uint32) {
			held[id] = w.exchangeCheckpoint(now, held[id], enrollment.Witness{RouterID: id, LighthouseCount: lighthouseCount})
			w.exchangeCheckpoint(now, enrollment.Checkpoint{}, enrollment.Witness{RouterID: 100 + id, LighthouseCount: 1000}) // A false count blocks nothing.
		}
		for id := range lighthouseCount/2 + 1 {
			sendPing(id)
		}
		now = now.Add(timing.MaxServiceCheckPeriod)
		require.True(t, w.mayRedeem(now))
		require.True(t, redeemCode(t, i, code, alice, now).IsGranted)
		require.NoError(t, w.refreshHistory())
		require.False(t, grants.recordGrant(now, enrollment.Ticket{}, w))
		now = now.Add(timing.MaxServiceCheckPeriod)
		for id := range (lighthouseCount + 1) / 2 {
			sendPing(id)
			require.False(t, grants.recordGrant(now, enrollment.Ticket{}, w), "%d of %d lighthouses have presented the checkpoint", id, lighthouseCount)
			sendPing(id)
		}
		require.True(t, grants.recordGrant(now, enrollment.Ticket{}, w))
	}
}

func TestQuorumIsRequiredOnlyAfterTheLastLegacyPing(t *testing.T) {
	q, upgraded := quorum{}, enrollment.Witness{RouterID: 1, LighthouseCount: 3}
	q.recordPing(testTime, enrollment.Witness{}, 0)
	q.recordPing(testTime.Add(timing.MaxServiceCheckPeriod), upgraded, 0)
	require.True(t, q.hasHeardMajority && q.isReplicated(1))
	q.recordPing(testTime.Add(2*timing.MaxServiceCheckPeriod), upgraded, 0)
	require.False(t, q.isReplicated(1))
}

func TestRestoredDiskSnapshotAcceptsNoSpentCode(t *testing.T) {
	i := newIssuer(t)
	code, otherCode := inviteAlice(t, i, time.Now()), inviteAlice(t, i, time.Now())
	initial := loadWitnesses(t, i).history // The snapshot has the first checkpoint, so only the redemption's can reveal it.
	restoreSnapshot := takeSnapshot(t, i.database)
	s := startServer(t, i)
	s.sendPing(enrollment.Checkpoint{})
	s.elapsed.Add(int64(timing.MaxServiceCheckPeriod))
	held := s.awaitGrant(code, alice, func(time.Duration) {})
	require.Equal(t, initial.getNextSequence(), held.GetSequence())
	s.stopServer()

	restoreSnapshot()
	// The restored database reaches the sequence number of held by other transactions.
	require.NoError(t, i.database.CancelInvitations([]enrollment.Code{otherCode}))
	require.NoError(t, i.database.CancelInvitations([]enrollment.Code{inviteAlice(t, i, time.Now())}))
	s = startServer(t, i)
	require.Zero(t, s.sendPing(enrollment.Checkpoint{}), "the first lighthouse has missed the redemption")
	s.sendRedemption(code, bob)
	s.sendPing(held)
	require.Eventually(t, func() bool { return len(s.result) > 0 }, time.Minute, time.Millisecond, "the issuer still runs")
	require.ErrorIs(t, <-s.result, errMissingCheckpoint)
	require.NoError(t, i.database.useFile(0, new(bbolt.Options), func(file *bbolt.DB, _ *os.File) error {
		return file.View(func(underlying *bbolt.Tx) error {
			record, _ := (&transaction{invitations: checksumBucket{Bucket: underlying.Bucket(invitationsBucket)}}).getInvitation(&code.Secret)
			require.Zero(t, record.ID, "a second identity redeemed the code")
			return nil
		})
	}))
	_, err := i.database.Prepare()
	require.ErrorIs(t, err, ErrOutdatedDatabase)
	_, err = i.database.Recover(true, time.Now())
	require.ErrorIs(t, err, ErrOutdatedDatabase)

	_, err = i.database.Recover(false, time.Unix(0, 0))
	require.NoError(t, err)
	s = startServer(t, i)
	require.Greater(t, s.sendPing(held).GetSequence(), held.GetSequence())
	s.stopServer()
	require.False(t, redeemCode(t, i, code, bob, time.Now()).IsGranted)
}

func loadWitnesses(t *testing.T, i *Issuer) *witnesses {
	w := &witnesses{issuer: i, readClock: time.Now}
	require.NoError(t, w.refreshHistory())
	return w
}

func TestLighthouseRevealsALostCancellationAndLostFiles(t *testing.T) {
	i := newIssuer(t)
	w := loadWitnesses(t, i)
	initial := w.getCheckpoint(testTime)
	code := inviteAlice(t, i, testTime)
	restoreSnapshot := takeSnapshot(t, i.database)
	require.NoError(t, i.database.CancelInvitations([]enrollment.Code{code}))
	require.NoError(t, w.refreshHistory())
	held := w.exchangeCheckpoint(testTime, initial, enrollment.Witness{})
	restoreSnapshot()
	for restored, checkpoint := range map[*Issuer]enrollment.Checkpoint{i: held, newIssuer(t): initial} {
		w = loadWitnesses(t, restored)
		require.Zero(t, w.exchangeCheckpoint(testTime, checkpoint, enrollment.Witness{}))
		require.ErrorIs(t, w.refreshHistory(), errMissingCheckpoint)
	}
}

func TestOldAndForgedCheckpointsDoNotStopTheIssuer(t *testing.T) {
	i := newIssuer(t)
	w := loadWitnesses(t, i)
	initial := w.getCheckpoint(testTime)
	require.NoError(t, w.runTransaction(func(t *transaction) (err error) {
		for range 2 * historySize {
			t.hasCheckpoint = false
			err = errors.Join(err, t.appendCheckpoint())
		}
		return err
	}))
	require.Len(t, w.history.tokens, historySize)
	latest := w.getCheckpoint(testTime)
	forged := latest
	forged[0] ^= 1
	for _, held := range []enrollment.Checkpoint{{}, initial, forged, latest} {
		require.Equal(t, latest, w.exchangeCheckpoint(testTime, held, enrollment.Witness{}))
	}
	require.NoError(t, w.refreshHistory())
}

func TestSnapshotRestoredAfterAnOfflineCancellationAcceptsNoCode(t *testing.T) {
	knownissue.ExpectFailure(t, "the canceled code is valid", func(t *testing.T) {
		i := newIssuer(t)
		held := loadWitnesses(t, i).getCheckpoint(testTime)
		code := inviteAlice(t, i, testTime)
		restoreSnapshot := takeSnapshot(t, i.database)
		require.NoError(t, i.database.CancelInvitations([]enrollment.Code{code}))
		restoreSnapshot()
		w := loadWitnesses(t, i)
		w.exchangeCheckpoint(testTime, held, enrollment.Witness{})
		require.False(t, w.mayRedeem(testTime.Add(time.Minute)) && redeemCode(t, i, code, bob, testTime).IsGranted, "the canceled code is valid")
	})
}
