package scenario

import (
	"runtime/debug"
	"testing"
)

// garbagePercent is the GOGC of the scenarios. It saves about 10% of their CPU time, for about 40 MB a CPU.
const garbagePercent = 300

func TestMain(m *testing.M) {
	debug.SetGCPercent(garbagePercent)
	m.Run()
}
