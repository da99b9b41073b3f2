package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A kill leaves the profile as it is during the call.
func TestProfileOfAKilledPhoneDoesNotDateItsLastRing(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	time.Sleep(100 * time.Millisecond) // File times lag by a tick of the kernel.
	dialTime := time.Now()
	completeCall(t, f.caller, f.callee, 10)
	info, err := os.Stat(filepath.Join(f.callee.GetDirectory(), "state.json"))
	require.NoError(t, err)
	require.False(t, info.ModTime().After(dialTime.Add(-50*time.Millisecond)), "the modification time dates the ring")
}
