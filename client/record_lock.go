package client

import (
	"fmt"
	"os"
	"sync"

	"github.com/gofrs/flock"
)

// networkLockFileName exists while a process changes the portal links or the bootstrap file of a profile directory.
const networkLockFileName = "network.lock"

// networkRecordMutex replaces that file for an application's Storage, whose only lock belongs to the running phone.
var networkRecordMutex sync.Mutex

// changeNetworkRecords runs change while no other caller reads and rewrites portalLinksFileName or bootstrapFileName.
func (p *Profile) changeNetworkRecords(change func() error) error {
	directory, ok := p.storage.backend.(directoryStorage)
	if !ok {
		networkRecordMutex.Lock()
		defer networkRecordMutex.Unlock()
		return change()
	}
	for {
		lock := flock.New(directory.getPath(networkLockFileName))
		if err := lock.Lock(); err != nil {
			if p.isWiped() {
				err = ErrProfileChanged
			}
			return fmt.Errorf("lock %s: %w", lock.Path(), err)
		}
		// The previous holder removes the file before it unlocks it, so the path may name another file by now.
		locked, err := lock.Stat()
		if current, statErr := os.Stat(lock.Path()); err == nil && (statErr != nil || !os.SameFile(locked, current)) {
			_ = lock.Unlock()
			continue
		}
		if err == nil {
			err = change()
		}
		_, _ = os.Remove(lock.Path()), lock.Unlock() // A file that remains does no harm.
		return err
	}
}
