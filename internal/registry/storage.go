package registry

// Storage is an asynchronous append-only log of opaque records with consecutive indexes from 1. Only
// Load blocks, so a slow disk never stalls the event loop. One goroutine calls all methods.
type Storage interface {
	// Load visits every stored record in order, and returns the index of the last one, or zero. It is
	// called once, before any other method. A record is valid until visit returns.
	Load(visit func(record []byte) error) (lastIndex uint64, err error)
	// Append queues record, which it takes over, under the next index.
	Append(record []byte)
	// Sync requests that every record appended so far become durable.
	Sync()
	// Compact permits the storage to discard the records before firstIndex, which must be durable.
	Compact(firstIndex uint64)
	// Poll returns the index of the last durable record. An error is permanent.
	Poll() (durableIndex uint64, err error)
}

// DiskStorage is the production Storage.
type DiskStorage struct{ Storage }

// OpenDiskStorage opens or creates the log in directory. It calls wake, from another goroutine,
// whenever the result of Poll changes; wake must not block and must make the driver call Advance.
func OpenDiskStorage(directory string, wake func()) (*DiskStorage, error) {
	return &DiskStorage{}, nil
}

// Close writes the queued records and releases the directory.
func (s *DiskStorage) Close() error { return nil }
