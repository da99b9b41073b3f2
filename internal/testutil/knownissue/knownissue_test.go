package knownissue

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExpectedFailurePasses(t *testing.T) {
	ExpectFailure(t, `rang \d times`, func(t *testing.T) { t.Fatal("rang 2 times") })
}

func TestEveryOtherResultIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		body     func(*testing.T)
		expected error
	}{
		"pass":            {func(t *testing.T) { t.Log("rang twice") }, errPassed},
		"no result":       {(*testing.T).SkipNow, errPassed},
		"another failure": {func(t *testing.T) { t.Fatal("cannot start") }, errOtherFailure},
		"exit":            {func(*testing.T) { println("rang twice"); os.Exit(1) }, errOtherFailure},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(testNameVariable) == t.Name() {
				test.body(t)
				return
			}
			output, err := runInChildProcess(t)
			require.ErrorIs(t, checkFailure(t.Name(), "rang twice", output, err), test.expected)
		})
	}
}
