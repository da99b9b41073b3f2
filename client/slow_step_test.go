package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestSlowWriteIsNotTakenForASystemSuspend(t *testing.T) {
	t.Parallel()
	alice := localphonetest.LogIn(t, clustertest.Start(t, cluster.Options{}), "Alice", client.Options{})
	require.True(t, alice.KeepsSocketsAfterSlowStep(timing.SuspendThreshold))
}
