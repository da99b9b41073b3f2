package scenario

import (
	"flag"
	"log"
	"runtime/debug"
	"testing"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// garbagePercent is the GOGC of the scenarios. It saves about 10% of their CPU time, for about 40 MB a CPU.
const garbagePercent = 300

// shortPattern selects the scenarios that -short runs by default: the promises under roams, takeovers and crashes.
const shortPattern = "Once|Twice|Takeover|Crash|Roam|Promise"

func TestMain(m *testing.M) {
	flag.Uint64Var(&simnet.SeedOffset, "seed-offset", 0, "number that is added to the seed of each scenario")
	debug.SetGCPercent(garbagePercent)
	if err := shorttest.SelectSample(shortPattern); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
