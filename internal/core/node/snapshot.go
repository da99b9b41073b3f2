package node

// SnapshotStore keeps one value across restarts. A router also runs without it, so no method fails.
type SnapshotStore interface {
	// Load returns the latest durable snapshot, or nil.
	Load() []byte
	// Save takes over snapshot, and replaces the stored one atomically. It does not block.
	Save(snapshot []byte)
}
