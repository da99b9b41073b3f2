package registry

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/storage"
)

// mirrorToFiles starts m on a data directory. Its simulated disk still decides when a sync ends.
func (m *testMember) mirrorToFiles(directory string) *storage.Disk {
	files, err := storage.Open(directory, func() {})
	require.NoError(m.group.t, err)
	m.startOn(&mirroredStorage{m.disk, files, directory})
	return files
}

type mirroredStorage struct {
	Storage
	files     *storage.Disk
	directory string
}

func (s *mirroredStorage) Append(record []byte) {
	s.Storage.Append(bytes.Clone(record))
	s.files.Append(record)
	s.files.Sync()
}

// Compact returns once the compaction of the files has ended or failed, so that it takes no virtual time.
func (s *mirroredStorage) Compact(firstIndex uint64) {
	s.Storage.Compact(firstIndex)
	s.files.Compact(firstIndex)
	for ; ; runtime.Gosched() {
		entries, readErr := os.ReadDir(s.directory)
		if _, err := s.files.Poll(); err != nil || readErr != nil {
			return
		}
		// A segment has the name of its first record's index. Only a compaction in progress adds a suffix.
		hasSuffix := slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return filepath.Ext(entry.Name()) != "" })
		if !hasSuffix && len(entries) > 0 && entries[0].Name() == fmt.Sprintf("%020d", firstIndex) {
			return
		}
	}
}

func (s *mirroredStorage) Poll() (uint64, error) {
	expectedIndex, _ := s.Storage.Poll()
	for ; ; runtime.Gosched() {
		if durableIndex, err := s.files.Poll(); err != nil || durableIndex >= expectedIndex {
			return expectedIndex, err
		}
	}
}

func readFiles(t *testing.T, directory string) (contents []byte) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		contents = append(contents, data...)
	}
	return contents
}

// appendReachableBytes appends every byte that value refers to, also beyond the length of a slice. It
// follows no interface, since those lead to the test's network and disk.
func appendReachableBytes(dump []byte, value reflect.Value, visited map[uintptr]bool) []byte {
	var children []reflect.Value
	switch value.Kind() {
	case reflect.Uint8:
		return append(dump, byte(value.Uint()))
	case reflect.Pointer:
		if !visited[value.Pointer()] {
			visited[value.Pointer()], children = true, append(children, value.Elem())
		}
	case reflect.Struct:
		for _, field := range value.Fields() {
			children = append(children, field)
		}
	case reflect.Slice:
		value = value.Slice(0, value.Cap())
		fallthrough
	case reflect.Array, reflect.Map:
		for _, element := range value.Seq2() {
			children = append(children, element)
		}
	default:
	}
	for _, child := range children {
		dump = appendReachableBytes(dump, child, visited)
	}
	return dump
}

func TestIdleMemberErasesEarlierVisitsAndTheRouteOfALogout(t *testing.T) {
	g := newTestGroup(t, 1)
	var directories []string
	var disks []*storage.Disk
	for _, m := range g.members {
		directories = append(directories, t.TempDir())
		disks = append(disks, m.mirrorToFiles(directories[m.index]))
	}
	current, logout := g.buildRequest(1, 2, 1), g.buildRequest(2, 1, 1)
	logout.Logout = true
	requests := []Request{g.buildRequest(1, 0, 1), g.buildRequest(1, 1, 1), current, g.buildRequest(2, 0, 1), logout}
	for _, request := range requests {
		g.register(request)
	}
	g.run(timing.RowErasureDelay + timing.RowErasureDelayPerChunk + time.Second)

	for _, m := range g.members {
		require.NoError(t, disks[m.index].Close())
		for name, dump := range map[string][]byte{
			"files":  readFiles(t, directories[m.index]),
			"memory": appendReachableBytes(nil, reflect.ValueOf(m.Replica), map[uintptr]bool{}),
		} {
			for index, request := range requests {
				isFound := bytes.Contains(dump, request.Route.SpineHandle[:]) || bytes.Contains(dump, request.Route.Key[:])
				require.Equal(t, request.RequestID == current.RequestID, isFound, "the route of request %d in the %s of member %d", index, name, m.index)
			}
		}
	}
}

func TestRestartsDoNotPostponeErasure(t *testing.T) {
	g := startTestGroup(t)
	earlier := g.buildRequest(1, 0, 1)
	g.register(earlier)
	g.register(g.buildRequest(1, 1, 1))
	_, m, _ := g.getRoles()
	for range 2 {
		m.crash()
		m.start()
		g.run(timing.RowErasureDelay / 2)
	}
	require.False(t, bytes.Contains(bytes.Join(listRecords(t, m.disk), nil), earlier.Route.SpineHandle[:]))
}
