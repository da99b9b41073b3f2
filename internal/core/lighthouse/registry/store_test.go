package registry

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/router/storage"
	"github.com/vanterra/mist/internal/testutil/registrytest"
)

var writeFixture = flag.Bool("write-fixture", false, "create the data directory fixture of the current format version")

func listRecords(t testing.TB, storage Storage) (records [][]byte) {
	_, err := storage.Load(func(record []byte) error { records = append(records, bytes.Clone(record)); return nil })
	require.NoError(t, err)
	return records
}

func newMemoryStorage(records ...[]byte) *registrytest.Storage {
	storage := &registrytest.Storage{Manual: true}
	for _, record := range records {
		storage.Append(record)
	}
	storage.Sync()
	storage.Complete()
	return storage
}

const fixtureIdentityCount = 30

// buildFixtureRecords returns the disk of a rebuilt member, which has every kind of record.
func buildFixtureRecords(t testing.TB) [][]byte {
	g := startTestGroup(t)
	for number := range fixtureIdentityCount {
		g.commit(buildFixtureRequest(number, 0))
	}
	g.commitChange(1, buildChange(inbox.Claim, 1, 7))
	g.commitChange(1, buildChange(inbox.Acknowledge, 2, 0))
	_, rebuilt, _ := g.getRoles()
	rebuilt.wipe()
	rebuilt.start()
	g.waitUntil(rebuilt.IsComplete)
	g.register(buildFixtureRequest(0, 1))
	g.commitChange(1, buildChange(inbox.Miss, 3, 0))
	g.run(promptDelay)
	return listRecords(t, rebuilt.disk)
}

func buildFixtureRequest(number int, expectedVersion uint64) Request {
	request := Request{Identity: makeID(number), ExpectedVersion: expectedVersion, Device: 7, Incarnation: 8, RequestID: 9 + expectedVersion}
	request.Route.SpineGroup, request.Route.SpineHandle[0], request.Route.Key[0] = 3, byte(number), 5
	return request
}

// Every directory in testdata must open in all later versions.
func TestDataDirectoryFixturesOpen(t *testing.T) {
	if *writeFixture {
		directory := fmt.Sprint("testdata/data-v", storage.FormatVersion)
		require.NoError(t, os.RemoveAll(directory))
		disk, err := storage.Open(directory, func() {})
		require.NoError(t, err)
		for _, record := range buildFixtureRecords(t) {
			disk.Append(record)
		}
		disk.Sync()
		require.NoError(t, disk.Close())
	}
	for version := 1; version <= storage.FormatVersion; version++ {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(fmt.Sprint("testdata/data-v", version))))
		disk, err := storage.Open(directory, func() {})
		require.NoError(t, err)
		records := listRecords(t, disk)
		require.NoError(t, disk.Close())
		g := newTestGroup(t, 1)
		g.members[0].disk, g.members[1].disk = newMemoryStorage(records...), newMemoryStorage(records...)
		// The members are killed at each step of the conversion to the current format.
		for delay := range 40 {
			g.startAll()
			g.run(time.Duration(delay) * time.Millisecond)
			for _, m := range g.members {
				m.cutPower(delay % 2)
			}
		}
		g.startAll()
		g.waitUntil(g.isServing)
		for number := range fixtureIdentityCount {
			request := buildFixtureRequest(number, uint64(max(1-number, 0)))
			if version < 3 { // Later formats have the current route format.
				request.Route = Route{}
			}
			binding, _ := g.members[2].Lookup(&request.Identity)
			expected := Binding{Version: request.ExpectedVersion + 1, Tenure: 1, Device: 7, Incarnation: 8, RequestID: request.RequestID, Route: request.Route}
			expected.isFirst = version >= 4 && request.ExpectedVersion == 0 // The earlier fixtures predate this flag.
			require.Equal(t, expected, binding)
		}

		if version >= 5 {
			g.requireEqualInboxes()
			require.Equal(t, inbox.Record{
				CallID: makeCallID(1), Sequence: 1, State: signaling.RecordClaimed, Nonce: 7, UnixMinute: 30_000_000, Body: buildBody(makeCallID(1)),
			}, g.members[2].getRecord(1, 1))
			require.Equal(t, signaling.RecordAcknowledged, g.members[2].getRecord(1, 2).State)
			require.Equal(t, signaling.RecordMissed, g.members[2].getRecord(1, 3).State)
		}

		// The log now gets records of the current format, and must open again.
		g.register(buildFixtureRequest(1, 1))
		for _, m := range g.members {
			m.crash()
		}
		g.startAll()
		g.verifyRecovery()
	}
}

func TestLoadDropsOnlyRoutesOfAnotherFormat(t *testing.T) {
	id, binding := makeID(1), Binding{Version: 5, Tenure: 4, Device: 3, Incarnation: 2, RequestID: 1}
	version, size := currentRouteFormat.WireVersion, currentRouteFormat.Size
	for _, format := range []routeFormat{{version + 1, size}, {version, size - 16}, {version, size + 16}} {
		row := slices.Concat(appendRow(nil, &id, &binding)[:spineGroupOffset], bytes.Repeat([]byte{9}, int(format.Size)))
		record := append(appendFixed([]byte{byte(recordRows) | routeFormatFlag}, &format), row...)
		s, err := loadStore(newMemoryStorage(encodeLogRecord(recordCheckpoint, &logHeader{}, nil), record))
		require.NoError(t, err)
		loaded, _, _ := s.table.lookup(&id)
		require.Equal(t, binding, loaded)
	}
}

func TestPeerOfAnotherProtocolVersionIsRefused(t *testing.T) {
	g := newTestGroup(t, 1)
	m := g.members[0]
	m.start()
	frame := appendMessage(appendFixed(nil, &frameHeader{Version: 1, SenderBoot: 7}), kindHello, func(buffer []byte) []byte {
		return appendFixed(buffer, &hello{Echo: m.Replica.group.peers[0].challenge})
	})
	for range 3 {
		m.HandleFrame(m.readClock(), node.Frame{From: &g.routers[1], Payload: frame})
	}
	require.Zero(t, m.Replica.group.peers[0].boot)
	require.Equal(t, 1, bytes.Count(m.log.Bytes(), []byte("member-1 version=1 expected_version=3")), m.log.String())
}

func TestLoadRefusesMissingRecords(t *testing.T) {
	g := startTestGroup(t)
	for number := range 3 {
		g.register(g.buildRequest(number, 0, 1))
	}
	records := listRecords(t, g.members[0].disk)
	for _, index := range []int{0, len(records) - 2} {
		_, err := loadStore(newMemoryStorage(slices.Delete(slices.Clone(records), index, index+1)...))
		require.ErrorIs(t, err, node.ErrCorruptData)
	}
}

func FuzzLoadStore(f *testing.F) {
	records := buildFixtureRecords(f)
	for index := 1; index+1 < len(records); index++ {
		f.Add(records[0], records[index], records[index+1])
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		s, err := loadStore(newMemoryStorage(first, second, third))
		if err != nil {
			require.ErrorIs(t, err, node.ErrCorruptData)
			return
		}
		require.LessOrEqual(t, s.state.AppliedIndex, s.getLastPosition().Index)
	})
}
