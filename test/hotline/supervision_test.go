package hotline

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestStatusFailsWhileTheLighthousesAreDown(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	f.addOperators(1)
	server, lighthouses := f.serve(), f.network.ListRouters(topology.Lighthouse)
	server.waitForStatus(func(s hotline.Status) bool { return s.IsOnline })
	f.network.Kill(lighthouses...)
	server.waitForStatus(func(s hotline.Status) bool { return !s.IsOnline && s.FindProblem() != "" })
	require.NoError(t, f.network.Restart(lighthouses...))
	server.waitForStatus(func(s hotline.Status) bool { return s.FindProblem() == "" })
}

// memoryStorage completes no write while mutex is held.
type memoryStorage struct {
	records sync.Map
	mutex   sync.Mutex
}

func (s *memoryStorage) Read(name string) ([]byte, error) {
	if contents, exists := s.records.Load(name); exists {
		return bytes.Clone(contents.([]byte)), nil
	}
	return nil, fs.ErrNotExist
}

func (s *memoryStorage) Write(name string, contents []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records.Store(name, bytes.Clone(contents))
	return nil
}

func (s *memoryStorage) Remove(name string) error {
	s.records.Delete(name)
	return nil
}

func (*memoryStorage) Lock() (io.Closer, error) { return io.NopCloser(nil), nil }

func TestStatusFailsWhileAWriteHangs(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	member, storage := f.logIn("Requesting"), new(memoryStorage)
	exported, err := f.profile.Export()
	require.NoError(t, err)
	profile, err := client.ImportProfileWith(client.ProfileOptions{Storage: storage}, exported)
	require.NoError(t, err)
	server := f.runEmbedded(hotline.Config{Profile: profile})
	waitUntilHealthy(t, server, hotline.RoleActive)
	storage.mutex.Lock()
	unblock := sync.OnceFunc(storage.mutex.Unlock)
	defer unblock()
	server.SetOperators([]string{member.GetAddress().String()})
	result := make(chan error, 2)
	go func() { result <- member.SetOperatorState(t.Context(), f.address, client.OperatorPaused) }()
	go func() { result <- member.RequestCallback(t.Context(), f.address) }()
	waitUntil(t, "the problem", func() bool { return server.GetStatus().IsStorageFailing })
	require.Never(t, func() bool { return len(result) > 0 }, time.Second, 50*time.Millisecond, "a confirmation without storage")
	unblock()
	require.NoError(t, localphonetest.Receive(t, result))
	require.NoError(t, localphonetest.Receive(t, result))
	waitUntilHealthy(t, server, hotline.RoleActive)
}

func TestLogQuotesNoRowOfTheList(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	address := f.addOperators(1)[0].GetAddress().String()
	server := f.serve()
	for rows, expected := range map[string]string{
		"Omar Testov,\nOlga Testova,%s":       "reloaded the list",
		"Olga Testova,%s\nOmar Testov,":       "line 2: no address",
		"Olga Testova,%s\n#Omar Testov,%[1]s": "line 2: .* comment",
	} {
		require.NoError(t, os.WriteFile(f.operatorsPath, fmt.Appendf(nil, rows, address), 0o600))
		server.SendSignal(syscall.SIGHUP)
		server.WaitForLine(expected)
	}
	require.NotContains(t, server.GetOutput(), "Testov")
	require.NotContains(t, server.GetOutput(), address[:20])
}
