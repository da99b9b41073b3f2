package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestIdleGroupForgetsTheDigestOfAnErasedCallID(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	f.deliverInvite(invite)
	f.requestInbox(signaling.Submission{Acknowledged: []signaling.CallID{invite.GetCallID()}})
	for f.lookupRecord(invite).State != signaling.RecordNone {
		f.run(time.Second)
	}
	f.run(timing.UncommittedLifetime - time.Second)
	require.True(t, f.replica.HasErasedID(&f.calleeID, invite.GetCallID()))
	f.run(timing.ErasureMemoryStep + 3*time.Second)
	for _, member := range f.members {
		require.False(t, member.core.replica.HasErasedID(&f.calleeID, invite.GetCallID()))
	}
}
