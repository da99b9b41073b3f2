package registry

import (
	"errors"
)

// ErrNoData reports a forced recovery of a member that holds no bindings.
var ErrNoData = errors.New("this router has no complete copy of the registry; run the command on a lighthouse that has its data")

// ForceRecovery makes the next replica that loads storage rejoin with any majority of its group.
// Registrations that only the other members held are lost. The order is durable once the storage has
// synced. ForceRecovery returns the number of bindings in storage.
func ForceRecovery(storage Storage) (bindingCount int, err error) {
	store, err := loadStore(storage)
	if err != nil {
		return 0, err
	}
	if store.state.IsRebuilding {
		return 0, ErrNoData
	}
	store.state.IsForced = true
	store.saveState()
	// The stored applied index lags, so the newest bindings are only in the log. The table is discarded.
	for _, entry := range store.getEntries(store.state.AppliedIndex, store.getLastPosition().Index) {
		store.replayRows(getEntryRows(entry))
	}
	return store.table.bindingCount, nil
}
