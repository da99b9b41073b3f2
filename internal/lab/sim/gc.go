package sim

import "runtime/debug"

// TuneGarbageCollector sets this process's collector for its phoneCount phones. A cycle marks
// every phone and delays the workers that assist it, and the default would start one after each
// doubling of a heap that is small for a small population. This allows about a gigabyte of garbage
// between cycles instead, and never less than the default.
func TuneGarbageCollector(phoneCount int) {
	const garbageBytes, baseBytes, bytesPerPhone = 1 << 30, 64 << 20, 1500
	debug.SetGCPercent(max(100, int(100*garbageBytes/(baseBytes+int64(phoneCount)*bytesPerPhone))))
}
