package tuning

import (
	"bytes"
	"context"
	"iter"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/core/hugepage"
)

const (
	collapseInterval = 5 * time.Second
	// absentPageDivisor bounds the share of a huge page that a collapse may add to the resident memory.
	absentPageDivisor = 4
)

// collapseMemory moves the densely used memory of the process to huge pages, until ctx ends. In a virtual machine a miss of the
// TLB costs as much as a miss of the cache.
func collapseMemory(ctx context.Context) {
	for ticks := time.Tick(collapseInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		for address := range iterateDenseRanges() {
			// MADV_HUGEPAGE would make the event loop wait for the compaction of memory in a page fault. After a failure the small pages remain.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugepage.Size, unix.MADV_COLLAPSE)
		}
	}
}

// iterateDenseRanges yields the start of each aligned range of hugepage.Size that is mostly resident, and holds code or anonymous data.
func iterateDenseRanges() iter.Seq[uintptr] {
	return func(yield func(uintptr) bool) {
		process, _ := procfs.Self() // Without /proc there are no mappings.
		mappings, _ := process.ProcMaps()
		residency := make([]byte, hugepage.Size/os.Getpagesize())
		for _, mapping := range mappings {
			if isHeap := mapping.Inode == 0 && mapping.Perms.Write; !isHeap && !mapping.Perms.Execute {
				continue
			}
			for address := mapping.StartAddr + -mapping.StartAddr%hugepage.Size; address+hugepage.Size <= mapping.EndAddr; address += hugepage.Size {
				_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugepage.Size, uintptr(unsafe.Pointer(&residency[0])))
				if errno == 0 && bytes.Count(residency, []byte{0}) <= len(residency)/absentPageDivisor && !yield(address) {
					return
				}
			}
		}
	}
}
