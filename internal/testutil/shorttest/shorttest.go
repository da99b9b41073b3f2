// Package shorttest keeps `go test -short ./...` within five minutes on two CPUs.
package shorttest

import (
	"flag"
	"testing"
)

const runFlagName = "test.run"

// isSampling reports whether -short is set and -run is not.
func isSampling() bool { return testing.Short() && flag.Lookup(runFlagName).Value.String() == "" }

// SkipUnlessSelected skips a test that takes several seconds if -short is set, unless -run has selected it.
func SkipUnlessSelected(tb testing.TB) {
	tb.Helper()
	if isSampling() {
		tb.Skip("takes several seconds; omit -short, or select it with -run")
	}
}

// SelectSample makes pattern the default of -run if -short is set. TestMain calls it.
func SelectSample(pattern string) error {
	flag.Parse()
	if !isSampling() {
		return nil
	}
	return flag.Set(runFlagName, pattern)
}
