package demo_test

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/demo"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestDemoOutsideCheckout(t *testing.T) {
	executable, temporary := clustertest.BuildBinary(t), t.TempDir()
	t.Setenv("TMPDIR", temporary)
	process := localphonetest.StartProcess(t, executable, "demo")
	for _, pattern := range []string{
		`Bob's phone rings`, `The move is confirmed`, `kill -9 portal-\S+ relay-\S+ spine-\S+ lighthouse-\S+$`, `Bob's phone rings`,
		`identities +- +- +- +[12]$`, `phone addresses +[1-3] +- +- +-$`, `session descriptions +- +- +- +-$`,
		`mist1r1_`, `reaches only its own home`, `Bob's phone rings`, `call to Carol fails`, `Alice reaches Carol`,
	} {
		process.WaitForLine(pattern)
	}
	require.Zero(t, process.Wait(localphonetest.Timeout))
	require.NotContains(t, process.GetOutput(), "\x1b")
	remaining, err := os.ReadDir(temporary)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestDemoStopsWhenInterrupted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, demo.Run(ctx, demo.Options{Executable: clustertest.BuildBinary(t), Output: io.Discard}), context.Canceled)
}
