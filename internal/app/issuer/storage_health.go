package issuer

import (
	"sync"
	"time"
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
