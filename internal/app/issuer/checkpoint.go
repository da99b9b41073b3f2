package issuer

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// In format 2, at least half of the lighthouses stored a checkpoint of each redemption and cancellation. Only those reveal a
// snapshot that is restored before the baseline is committed, so the baseline waits until a majority of each group has presented its own.

// historyKey, in transaction.metadata of a converted database, holds the sequence number of a checkpoint, and the tokens from that one on.
var historyKey = []byte("history")

// checkpointCheck compares the checkpoints of lighthouses with the value of historyKey.
type checkpointCheck struct {
	// history is empty if the database has none.
	history   atomic.Pointer[[]uint64]
	isRefuted atomic.Bool
}

func (c *checkpointCheck) getHistory() []uint64 {
	if history := c.history.Load(); history != nil {
		return *history
	}
	return nil
}

// HandleCheckpoint takes that of a lighthouse's ping. Serve stops if it is authentic, and the database lacks its transaction.
func (s *Server) HandleCheckpoint(checkpoint enrollment.Checkpoint) {
	sequence, token, isAuthentic := s.issuer.keys.OpenCheckpoint(checkpoint)
	history := s.checkpoints.getHistory()
	if !isAuthentic || len(history) == 0 || sequence < history[0] {
		return
	}
	if index, tokens := sequence-history[0], history[1:]; index >= uint64(len(tokens)) || tokens[index] != token {
		s.checkpoints.isRefuted.Store(true)
	}
}

// recordRefutation makes every later transaction fail, if HandleCheckpoint has refuted the database.
func (s *Server) recordRefutation() error {
	if !s.checkpoints.isRefuted.Load() {
		return nil
	}
	return errors.Join(errRefutedDatabase, s.issuer.database.commitUnchecked(func(t *transaction) error { return t.resolveBaseline(false) }))
}

// mayProposeBaseline reports whether the lighthouses have had their time to refute the database. A server that ignores requests gets no pings.
func (s *Server) mayProposeBaseline(now time.Time) bool {
	return len(s.checkpoints.getHistory()) == 0 || !s.IgnoresRequests && !s.checkpoints.isRefuted.Load() &&
		!s.coverageStartTime.IsZero() && now.Sub(s.coverageStartTime) >= timing.MaxServiceCheckPeriod
}
