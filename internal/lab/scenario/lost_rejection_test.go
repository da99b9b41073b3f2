package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
)

// requireReasonAfterLostRejection drops the callee's in-call frames above its portals for 1.3 s from its rejection on.
func requireReasonAfterLostRejection(t *testing.T, suspendsCallee bool) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	call := advanceTo(t, network, alice, bob, stageRinging)
	network.Schedule(1300*time.Millisecond, dropResponses(network, bob).Remove)
	require.NoError(t, call.Reject())
	if suspendsCallee {
		suspendPhone(t, network, bob)
	}
	network.WaitUntil(call.HasEnded)
	requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonDeclined)
}

func TestLostRejectionKeepsItsReasonWithoutASuspension(t *testing.T) {
	t.Parallel()
	requireReasonAfterLostRejection(t, false)
}

func TestLostRejectionKeepsItsReasonAfterASuspension(t *testing.T) {
	t.Parallel()
	requireReasonAfterLostRejection(t, true)
}
