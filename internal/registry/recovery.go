package registry

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/vanterra/mist/internal/textfile"
)

var errNoData = errors.New("this router has no complete copy of the registry; run the command on a lighthouse that has its data")

// ForceRecovery makes the next replica that loads storage rejoin with any majority of its group.
// Registrations that only the other members held are lost. The order is durable once the storage has
// synced. ForceRecovery returns the number of bindings in storage.
func ForceRecovery(storage Storage) (bindingCount int, err error) {
	store, err := loadStore(storage)
	if err != nil {
		return 0, err
	}
	if store.state.IsRebuilding {
		return 0, errNoData
	}
	store.state.IsForced = true
	store.saveState()
	// The stored applied index lags, so the newest bindings are only in the log. The table is discarded.
	for _, entry := range store.getEntries(store.state.AppliedIndex, store.getLastPosition().Index) {
		store.replayRows(entry.GetData())
	}
	return store.table.getRowCount(), nil
}

// ForceRecoveryOnDisk runs ForceRecovery on the data directory of a stopped lighthouse, and syncs it.
func ForceRecoveryOnDisk(directory string) (bindingCount int, err error) {
	// OpenDiskStorage would create the directory, possibly as another user than the router's.
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%s: %w", directory, errNoData)
	}
	storage, err := OpenDiskStorage(directory, func() {})
	if errors.Is(err, textfile.ErrLocked) {
		return 0, fmt.Errorf("%s: %w; stop the lighthouse first", directory, textfile.ErrLocked)
	} else if err != nil {
		return 0, err
	}
	bindingCount, err = ForceRecovery(storage)
	if err := errors.Join(err, storage.Close()); err != nil {
		return 0, fmt.Errorf("%s: %w", directory, err)
	}
	return bindingCount, nil
}
