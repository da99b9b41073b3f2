package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
)

// Package scenario produces these events, which need losses at exact moments.

func TestCrossedUpdateHasItsOwnError(t *testing.T) {
	require.ErrorIs(t, getUpdateError(&phone.Event{Kind: phone.EventUpdateFailed, Reason: phone.ReasonCrossed}), ErrUpdateCrossed)
}

func TestRevertedUpdateRestoresThePeersDescription(t *testing.T) {
	call := (&Phone{options: Options{DirectMedia: true}, calls: map[phone.CallID]*Call{}}).addCall(phone.CallID{}, Peer{})
	call.previousDescription, call.description = []byte("previous"), []byte("answered")
	call.handleEvent(&phone.Event{Kind: phone.EventUpdateReverted})
	require.Len(t, call.Reverted(), 1)
	require.Equal(t, "previous", string(call.GetPeerDescription()))
}
