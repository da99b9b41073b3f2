package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestInstanceWithAClockAheadDoesNotRevertASignInAfterARestart(t *testing.T) {
	knownissue.ExpectFailure(t, "the sign-in is reverted", func(t *testing.T) {
		t.Helper()
		failed := newScript(t, testConfig, "first")
		active := failed.startOtherInstance()
		failed.HandleReport(failed.now.Add(time.Hour), "first", hotline.Report{})
		active.report("first", availableReport)
		restarted := active.startOtherInstance()
		restarted.mergeTable(failed)
		require.True(t, restarted.GetStatus(restarted.now).IsOpen, "the sign-in is reverted")
	})
}
