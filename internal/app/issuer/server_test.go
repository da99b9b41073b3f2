package issuer

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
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
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	testPollInterval = 10 * time.Millisecond
	// shortTimeout is for a wait that is expected to time out.
	shortTimeout = time.Second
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

// testGroup stands for a lighthouse group. Its rows outlast every server.
type testGroup struct {
	slots enrollment.SlotSet
	mutex sync.Mutex
	rows  map[enrollment.RowKey]enrollment.CodeRow
}

// newTestGroup returns a group that serves the slots for which isServed is true, or all for nil.
func newTestGroup(isServed func(slot int) bool) *testGroup {
	g := &testGroup{rows: map[enrollment.RowKey]enrollment.CodeRow{}}
	for slot := range topology.SlotCount {
		if isServed == nil || isServed(slot) {
			g.slots.Add(slot)
		}
	}
	return g
}

func (g *testGroup) commitRows(rows []enrollment.CodeRow) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index, row := range rows {
		if _, exists := g.rows[row.Key]; !exists {
			g.rows[row.Key] = row
		}
		rows[index] = g.rows[row.Key]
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
	// checkpoint is that of sendPing.
	checkpoint enrollment.Checkpoint
}

func startServer(t *testing.T, i *Issuer, groups ...*testGroup) *testServer {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	s, server := &testServer{t: t, issuer: i, result: make(chan error, 1)}, NewServer(i, slog.New(slog.DiscardHandler))
	s.connection, err = net.Dial("udp", socket.LocalAddr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.connection.Close() })
	server.readClock = func() time.Time { return testTime.Add(time.Duration(s.elapsed.Load())) }
	ctx, cancel := context.WithCancel(t.Context())
	s.cancel, s.requests = cancel, server.Requests
	responder := reachability.AnswerIssuerPings(socket, i.keys.Channel, time.Now, server.HandlePing, server.HandleCheckpoint)
	go func() {
		s.result <- server.Serve(ctx, responder)
		cancel()
	}()
	for _, g := range groups {
		s.startLeader(ctx, g)
	}
	return s
}

// startLeader polls the server and commits its rows in g, until ctx ends.
func (s *testServer) startLeader(ctx context.Context, g *testGroup) {
	connection, err := net.Dial("udp", s.connection.RemoteAddr().String())
	require.NoError(s.t, err)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	key := s.issuer.keys.Channel
	go func() {
		for ; ctx.Err() == nil; time.Sleep(testPollInterval) {
			_, _ = connection.Write((&enrollment.RowMessage{Slots: &g.slots}).Seal(key, crypt.Uplink))
		}
	}()
	go func() {
		for buffer := make([]byte, enrollment.MaxDatagramSize); ctx.Err() == nil; {
			var message enrollment.RowMessage
			if size, err := connection.Read(buffer); err == nil && message.Open(buffer[:size], key, crypt.Downlink) && len(message.Rows) > 0 {
				g.commitRows(message.Rows)
				_, _ = connection.Write(message.Seal(key, crypt.Uplink))
			}
		}
	}()
}

func (s *testServer) stopServer() {
	s.cancel()
	require.NoError(s.t, <-s.result)
}

func (s *testServer) sendPing() []reachability.Failure {
	return reachability.ListFailures(s.t.Context(), []reachability.Endpoint{reachability.NewServiceEndpoint(reachability.KindIssuer, netip.Addr{},
		netip.MustParseAddrPort(s.connection.RemoteAddr().String()), s.issuer.keys.Channel, time.Now, s.checkpoint)})
}

// sendRedemption returns when the server has counted the request.
func (s *testServer) sendRedemption(code enrollment.Code, id identity.ID) {
	initialCount := s.countRequests("")
	sealed, err := code.Secret.Seal(s.issuer.keys.Exchange.Public, identity.Address{ID: id}, s.issuer.random)
	require.NoError(s.t, err)
	datagram := enrollment.Datagram{Message: (&enrollment.Request{NewMember: identity.Address{ID: id}, Secret: sealed}).Append(nil)}
	_, err = s.connection.Write(datagram.Seal(nil, s.issuer.keys.Channel, crypt.Uplink))
	require.NoError(s.t, err)
	require.Eventually(s.t, func() bool { return s.countRequests("") > initialCount }, time.Minute, time.Millisecond)
}

// countRequests returns the number of requests with result, or of all for "".
func (s *testServer) countRequests(result string) (count float64) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.requests)
	families, _ := registry.Gather() // After an error, the caller's wait times out.
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if result == "" || metric.GetLabel()[0].GetValue() == result {
				count += metric.GetCounter().GetValue()
			}
		}
	}
	return count
}

func (s *testServer) readReply(timeout time.Duration) (reply enrollment.Reply, isAnswered bool) {
	buffer, datagram := make([]byte, enrollment.MaxDatagramSize), enrollment.Datagram{}
	require.NoError(s.t, s.connection.SetReadDeadline(time.Now().Add(timeout)))
	size, err := s.connection.Read(buffer)
	if err == nil {
		require.True(s.t, datagram.Open(nil, buffer[:size], s.issuer.keys.Channel, crypt.Downlink) && reply.Parse(datagram.Message))
	}
	return reply, err == nil
}

// isGranted sends one request, and so fails if a redemption needs a retransmission or a step of the server's clock.
func (s *testServer) isGranted(code enrollment.Code, id identity.ID) bool {
	s.sendRedemption(code, id)
	reply, isAnswered := s.readReply(time.Minute)
	require.True(s.t, isAnswered)
	return reply.IsGranted
}

func cancelCodes(t *testing.T, i *Issuer, timeout time.Duration, codes ...enrollment.Code) error {
	require.NoError(t, i.database.CancelInvitations(codes))
	return i.database.AwaitCancellations(t.Context(), codes, timeout)
}

func getCodeSlot(i *Issuer, code enrollment.Code) int {
	return i.keys.NewCodeRow(code.Secret.GetID(), identity.ID{}, testTime).Key.GetSlot()
}

func TestRestoredDiskSnapshotAcceptsNoSpentOrCanceledCode(t *testing.T) {
	i, group := newIssuer(t), newTestGroup(nil)
	spent, otherSpent, canceled, unused := inviteAlice(t, i, testTime), inviteAlice(t, i, testTime), inviteAlice(t, i, testTime), inviteAlice(t, i, testTime)
	restoreSnapshot := takeSnapshot(t, i.database)
	s := startServer(t, i, group)
	require.True(t, s.isGranted(spent, alice))
	require.True(t, s.isGranted(otherSpent, alice))
	require.NoError(t, cancelCodes(t, i, time.Minute, canceled))
	s.stopServer()

	restoreSnapshot()
	s = startServer(t, i, group)
	defer s.stopServer()
	require.False(t, s.isGranted(spent, bob))
	require.False(t, s.isGranted(canceled, bob))
	entries, _, err := i.database.ReadRoster()
	require.NoError(t, err)
	require.Empty(t, entries, "a refused identity is in the roster")
	require.True(t, s.isGranted(spent, alice))
	require.True(t, s.isGranted(unused, bob))
	require.NoError(t, cancelCodes(t, i, time.Minute, canceled))
	require.ErrorContains(t, cancelCodes(t, i, time.Minute, otherSpent), "the lighthouses hold a redemption of "+otherSpent.Format())
	require.Equal(t, 2, int(s.countRequests("conflict")))
}

func TestIssuerRefusesASpentCodeAfterItsGroupHasLostTheRow(t *testing.T) {
	i := newIssuer(t)
	code := inviteAlice(t, i, testTime)
	s := startServer(t, i, newTestGroup(nil))
	require.True(t, s.isGranted(code, alice))
	s.stopServer()
	s = startServer(t, i, newTestGroup(nil))
	defer s.stopServer()
	require.False(t, s.isGranted(code, bob))
}

func TestOneOfTwoSimultaneousRedemptionsIsGrantedAfterTheCommit(t *testing.T) {
	i := newIssuer(t)
	code, s := inviteAlice(t, i, testTime), startServer(t, i)
	defer s.stopServer()
	s.sendRedemption(code, alice)
	s.sendRedemption(code, bob)
	_, isAnswered := s.readReply(shortTimeout)
	require.False(t, isAnswered, "a reply has preceded the commit")
	s.startLeader(t.Context(), newTestGroup(nil))
	first, _ := s.readReply(time.Minute)
	second, isAnswered := s.readReply(time.Minute)
	require.Equal(t, alice, first.Certificate.GetID())
	require.True(t, isAnswered && !second.IsGranted)
}

func TestForgedRowRefusesNoCode(t *testing.T) {
	i, seized := newIssuer(t), newTestGroup(nil)
	code := inviteAlice(t, i, testTime)
	forged := i.keys.NewCodeRow(code.Secret.GetID(), alice, testTime)
	forged.Holder[0] ^= 1
	seized.rows[forged.Key] = forged
	s := startServer(t, i, seized)
	defer s.stopServer()
	s.sendRedemption(code, alice)
	require.Eventually(t, func() bool { return s.countRequests("invalid") > 0 }, time.Minute, time.Millisecond)
	s.startLeader(t.Context(), newTestGroup(nil))
	reply, _ := s.readReply(time.Minute)
	require.True(t, reply.IsGranted)
}

func TestRowShowsNeitherTheCodeNorTheIdentity(t *testing.T) {
	i := newIssuer(t)
	code, otherCode := inviteAlice(t, i, testTime), inviteAlice(t, i, testTime)
	codeID := code.Secret.GetID()
	row := i.keys.NewCodeRow(codeID, alice, testTime)
	for _, secret := range [][]byte{code.Secret[:8], codeID[:8], alice[:8], new(alice.Hash())[:8]} {
		require.False(t, bytes.Contains(row.Append(nil), secret))
	}
	require.NotEqual(t, row.Holder, i.keys.NewCodeRow(otherCode.Secret.GetID(), alice, testTime).Holder)
}

func TestCancellationFailsUntilItsGroupHasCommittedIt(t *testing.T) {
	i, group := newIssuer(t), newTestGroup(nil)
	codes, err := i.CreateInvitations(make([]enrollment.Record, 3*maxPollRowCount), testTime, testTime.Add(time.Hour))
	require.NoError(t, err)
	restoreSnapshot := takeSnapshot(t, i.database)
	require.ErrorIs(t, cancelCodes(t, i, shortTimeout, codes...), ErrUncommitted)
	s := startServer(t, i, group)
	require.NoError(t, cancelCodes(t, i, time.Minute, codes...))
	s.stopServer()

	restoreSnapshot()
	s = startServer(t, i, group)
	defer s.stopServer()
	require.False(t, s.isGranted(codes[0], bob))
	group.mutex.Lock()
	defer group.mutex.Unlock()
	require.Len(t, group.rows, len(codes))
}

func TestRestartedIssuerRedeemsWhileOneOfTwoGroupsIsDown(t *testing.T) {
	i := newIssuer(t)
	code, otherCode := inviteAlice(t, i, testTime), inviteAlice(t, i, testTime)
	for getCodeSlot(i, otherCode) == getCodeSlot(i, code) {
		otherCode = inviteAlice(t, i, testTime)
	}
	downSlot := getCodeSlot(i, otherCode)
	s := startServer(t, i, newTestGroup(func(slot int) bool { return slot != downSlot }))
	defer s.stopServer()
	require.True(t, s.isGranted(code, alice))
	require.ErrorIs(t, cancelCodes(t, i, shortTimeout, otherCode), ErrUncommitted)

	require.Empty(t, s.sendPing())
	s.elapsed.Add(int64(timing.IssuerCoverageTimeout))
	require.Eventually(t, func() bool {
		failures := s.sendPing()
		return len(failures) == 1 && failures[0].Cause == reachability.CauseNoQuorum
	}, time.Minute, testPollInterval)
	s.startLeader(t.Context(), newTestGroup(func(slot int) bool { return slot == downSlot }))
	require.NoError(t, cancelCodes(t, i, time.Minute, otherCode))
	require.Eventually(t, func() bool { return len(s.sendPing()) == 0 }, time.Minute, testPollInterval)
}

// markAsFormat2 makes the database one that has yet to be converted.
func markAsFormat2(t *testing.T, d Database) {
	require.NoError(t, d.lockFile(0, func(file *bbolt.DB) error {
		return file.Update(func(underlying *bbolt.Tx) error {
			require.NoError(t, underlying.DeleteBucket(cancellationsBucket))
			require.NoError(t, underlying.Bucket(metadataBucket).Delete(baselineKey))
			return underlying.Bucket([]byte("members")).SetSequence(2)
		})
	}))
}

// advanceClock makes the server's clock run 10 times as fast as real time, until the result is called.
func (s *testServer) advanceClock() (stopClock func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(testPollInterval) {
			s.elapsed.Add(int64(10 * testPollInterval))
		}
	}()
	return cancel
}

func (s *testServer) waitForBaseline() {
	defer s.advanceClock()()
	require.Eventually(s.t, func() (isCommitted bool) {
		return s.issuer.database.runTransaction(func(t *transaction) error {
			isCommitted = t.metadata.Get(baselineKey) == nil
			return nil
		}) == nil && isCommitted
	}, time.Minute, testPollInterval)
}

func TestSnapshotFromBeforeTheConversionAcceptsNoCodeThatWasSpentBeforeIt(t *testing.T) {
	i, group := newIssuer(t), newTestGroup(nil)
	spent, unused := inviteAlice(t, i, testTime), inviteAlice(t, i, testTime)
	markAsFormat2(t, i.database)
	restoreOutdatedSnapshot := takeSnapshot(t, i.database)
	require.True(t, redeemCode(t, i, spent, alice, testTime).IsGranted) // It has no row.
	markAsFormat2(t, i.database)
	restoreLastSnapshot := takeSnapshot(t, i.database)
	for _, id := range []identity.ID{alice, bob} {
		s := startServer(t, i, group)
		s.waitForBaseline()
		require.False(t, s.isGranted(spent, bob))
		require.Equal(t, id == alice, s.isGranted(unused, id))
		s.stopServer()
		restoreLastSnapshot()
	}

	restoreOutdatedSnapshot()
	s := startServer(t, i)
	s.sendRedemption(spent, bob)
	s.startLeader(t.Context(), group)
	defer s.advanceClock()()
	require.ErrorIs(t, <-s.result, errRefutedDatabase)
	_, isAnswered := s.readReply(testPollInterval)
	require.False(t, isAnswered)
	_, err := i.database.Recover(true, testTime)
	require.ErrorIs(t, err, ErrOutdatedDatabase)
	_, err = i.database.Recover(false, testTime)
	require.NoError(t, err)
	s = startServer(t, i, group)
	defer s.stopServer()
	require.False(t, s.isGranted(spent, bob))
	require.True(t, s.isGranted(inviteAlice(t, i, testTime), bob))
}
