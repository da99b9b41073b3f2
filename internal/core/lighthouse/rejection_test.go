package lighthouse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// A new leader can get a rejection before it knows the attempt, and then cannot release the record.
func TestHeldRejectionIsDiscardedIfALaterProcessClaimsTheAttempt(t *testing.T) {
	f := newCallFixture(t)
	callerHandle := f.deliverInvite(f.newInvite(f.callee))
	invite := f.newInvite(f.callee)
	rejection := &signaling.Submission{Kind: signaling.KindRejection, Tag: 9, CallID: invite.GetCallID(), To: callerHandle, Body: ringingBody}
	f.exchange(f.callee, rejection)
	require.Empty(t, f.toCaller)
	f.suspendCallee()
	f.exchange(f.caller, invite)
	f.wakeCallee(testNonce)
	require.Equal(t, signaling.RecordClaimed, f.lookupRecord(invite).State)
	require.Empty(t, f.toCaller)

	other := f.newInvite(f.callee)
	rejection.CallID, rejection.To = other.GetCallID(), f.deliverInvite(other)
	f.exchange(f.callee, rejection)
	require.Equal(t, []signaling.Kind{signaling.KindInCall}, listKinds(f.toCaller), "a rejection that releases its record is forwarded")
}
