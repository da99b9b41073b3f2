package clustertest

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// minParallelCount is the lowest default of -parallel. A test with a cluster mostly waits, so with one for each of two CPUs the
// largest package would exceed the default timeout of go test.
const minParallelCount = 5

func init() {
	if testing.Testing() {
		testing.Init()
		_ = flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), minParallelCount))) // The flag accepts any integer.
	}
}
