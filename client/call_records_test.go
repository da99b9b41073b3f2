package client

import (
	"bytes"
	"encoding/hex"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// Release 42c8ca2a wrote testdata/v1/suspended after a call and a suspension.
func TestStartErasesTheCallsThatAnEarlierReleaseSaved(t *testing.T) {
	callID, err := hex.DecodeString("d6a6ff8616b80b4a5365c213698ccc19")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/v1/suspended")))
	profile, err := OpenProfile(directory)
	require.NoError(t, err)
	previous, err := parseState(readTestFile(t, profile.getPath(stateFileName)))
	require.NoError(t, err)
	require.True(t, bytes.Contains(previous.Suspension.Record, callID))

	p, err := Start(profile, Options{})
	require.NoError(t, err)
	require.NoError(t, p.runStep(func(clock.Time) error { return p.core.RestoreRecord(p.store.state.Suspension.Record) }))
	require.Equal(t, previous.BindingVersion, p.core.GetHeldVersion())
	require.NoError(t, p.Close())

	contents := readTestFile(t, profile.getPath(stateFileName))
	require.NotRegexp(t, "shown_calls|recent_requests|clock", string(contents))
	current, err := parseState(contents)
	require.NoError(t, err)
	require.False(t, bytes.Contains(current.Suspension.Record, callID))
	const tokenAndResumptionSize, predecessorsSize, lostPortalsSize = 16 + 4 + 2 + 1 + 16 + 70, 1, 2
	tail := current.Suspension.Record[len(current.Suspension.Record)-lostPortalsSize-predecessorsSize-tokenAndResumptionSize:][:tokenAndResumptionSize]
	require.True(t, bytes.HasSuffix(previous.Suspension.Record, append(bytes.Clone(tail), 0)), "the push token and the resumption must stay")
	previous.ShownCalls, previous.RecentRequests, previous.Suspension.Record = nil, nil, current.Suspension.Record
	require.Equal(t, previous, current)
}
