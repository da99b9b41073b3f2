package registry

import (
	"container/heap"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
)

// The time of a commit gives the phone's round trip to anyone who knows when its login began.
func TestFinishedRequestKeepsNoTimeOrIdentity(t *testing.T) {
	id := identity.ID{1}
	l := &registrar{}
	l.addPending(new(batch), &Request{Identity: id}, &Binding{Version: 1}, Route{})
	pending := l.pending.Get(id)
	pending.addBounds(1, 0, clearBounds{own: 2, group: 3})
	heap.Push(&l.timers, pending)
	l.removePending(pending)
	require.Zero(t, *pending)
}
