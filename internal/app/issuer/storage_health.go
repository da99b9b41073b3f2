package issuer

import (
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// batchErrorRetention is how long a failed batch is reported without another. On a full disk an empty transaction may succeed
// although no request can, and the alert needs 2 minutes.
const batchErrorRetention = 3 * time.Minute

// storageHealth holds the database errors that the replies to pings report.
type storageHealth struct {
	mutex sync.Mutex
	// isFailing is set if the latest transaction has failed.
	isFailing bool
	// batchErrorExpiry is zero if the latest batch has committed.
	batchErrorExpiry time.Time
	// accessStartTime is zero unless the server is using the database. isStallLogged applies to that access.
	accessStartTime time.Time
	isStallLogged   bool
}

func (h *storageHealth) setAccessStartTime(startTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.accessStartTime, h.isStallLogged = startTime, false
}

// accessStorage runs operation, and lets checkStall detect that it blocks.
func (s *Server) accessStorage(operation func() error) error {
	s.storage.setAccessStartTime(s.readClock())
	defer s.storage.setAccessStartTime(time.Time{})
	return operation()
}

// checkStall reports whether an operation of accessStorage has blocked for timing.IssuerStallTimeout, and logs that once.
func (s *Server) checkStall() bool {
	h := &s.storage
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isStalled := !h.accessStartTime.IsZero() && s.readClock().Sub(h.accessStartTime) >= timing.IssuerStallTimeout
	if isStalled && !h.isStallLogged {
		h.isStallLogged = true
		s.logger.Error("a transaction does not finish, so no request is answered; check the disk, and other processes that use the database")
	}
	return isStalled
}

func (h *storageHealth) recordBatch(now time.Time, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isFailing, h.batchErrorExpiry = err != nil, time.Time{}
	if err != nil {
		h.batchErrorExpiry = now.Add(batchErrorRetention)
	}
}

func (h *storageHealth) hasError(now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.isFailing || now.Before(h.batchErrorExpiry)
}

// refreshStorage is refreshState that always runs a transaction after a failed one. Only the goroutine of Serve
// may call it, since that alone writes isFailing.
func (s *Server) refreshStorage() (err error) {
	if s.storage.isFailing {
		err = s.runTransaction(func(*transaction) error { return nil })
	} else if err = s.refreshState(); err != nil {
		s.logger.Error("a transaction failed", "error", err)
	}
	s.storage.mutex.Lock()
	defer s.storage.mutex.Unlock()
	s.storage.isFailing = err != nil
	return err
}
