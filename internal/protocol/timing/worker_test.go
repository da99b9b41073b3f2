package timing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitForAWorkerIsNeitherSlownessNorOverload(t *testing.T) {
	require.Less(t, MaxWorkerWait, LinkSlownessTolerance)
	require.Less(t, MaxWorkerWait+MaxTimerDeferral, AdmissionTarget)
}
