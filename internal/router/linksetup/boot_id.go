package linksetup

import (
	"crypto/sha256"
	"encoding/binary"
	"io/fs"
	"os"
	"sync"
)

// getBootID returns the neighbors' link.Session.PeerBootID for this machine. It outlasts the process, as clock.Now does.
// It is zero if the kernel's ID is unreadable, and the neighbors then take a later clock for a stop of their own.
var getBootID = sync.OnceValue(func() uint32 { return readBootID(os.DirFS("/proc")) })

// readBootID includes the offsets of the time namespace, because containers on one kernel can have different boot clocks.
func readBootID(procfs fs.FS) uint32 {
	kernelID, err := fs.ReadFile(procfs, "sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	offsets, _ := fs.ReadFile(procfs, "self/timens_offsets") // A kernel without time namespaces lacks the file.
	hash := sha256.Sum256(append(kernelID, offsets...))
	return binary.BigEndian.Uint32(hash[:]) | 1
}
