package linksetup

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"
)

// getBootID returns the neighbors' link.Session.PeerBootID for this machine. It outlasts the process, as clock.Now does.
// It is zero if the kernel's ID is unreadable, and the neighbors then take a later clock for a stop of their own.
var getBootID = sync.OnceValue(func() uint32 {
	kernelID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	hash := sha256.Sum256(kernelID)
	return binary.BigEndian.Uint32(hash[:]) | 1
})
