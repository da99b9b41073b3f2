package scenario

import "testing"

// shortStride is the distance between the cases that a sweep runs with -short. It is prime, so that the
// sample of nested loops varies the inner parameter too.
const shortStride = 7

// newSweep returns a replacement for t.Run that, with -short, runs only the first of every shortStride cases.
func newSweep(t *testing.T) (runCase func(name string, test func(*testing.T))) {
	caseIndex := 0
	return func(name string, test func(*testing.T)) {
		if !testing.Short() || caseIndex%shortStride == 0 {
			t.Run(name, test)
		}
		caseIndex++
	}
}

// getSeedCount returns fullCount or, with -short, the number of cases that a sweep of that size runs.
func getSeedCount(fullCount uint64) uint64 {
	if testing.Short() {
		return (fullCount + shortStride - 1) / shortStride
	}
	return fullCount
}
