package client

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaverWritesOnlyTheLatestVersionAfterASlowWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, release := newSaver(slog.New(slog.DiscardHandler)), make(chan struct{})
		var written []int
		scheduleVersion := func(version int) {
			s.scheduleWrite("record", func() error {
				<-release
				written = append(written, version)
				return nil
			})
		}
		scheduleVersion(1)
		synctest.Wait()
		s.timer = time.AfterFunc(time.Hour, func() {}) // The test decides when the next flush runs.
		scheduleVersion(2)
		scheduleVersion(3)
		close(release)
		s.close()
		scheduleVersion(4)
		s.flush()
		require.Equal(t, []int{1, 3}, written)
	})
}

func TestSaverRepeatsAFailedWriteAndWarnsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		var attemptCount atomic.Int32
		s := newSaver(slog.New(slog.NewTextHandler(&log, nil)))
		s.scheduleWrite("record", func() error {
			if attemptCount.Add(1) < 4 {
				return syscall.ENOSPC
			}
			return nil
		})
		time.Sleep(time.Minute)
		require.EqualValues(t, 4, attemptCount.Load())
		s.close()
		require.Equal(t, 1, strings.Count(log.String(), "\n"))
	})
}
