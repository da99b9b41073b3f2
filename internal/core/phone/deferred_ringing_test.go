package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
)

func TestUnconfirmedCallCausesNoBusy(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.host.config.DeferRinging = true
	first, firstID, _ := f.newInvite()
	second, secondID, _ := f.newInvite()
	f.deliver(request, first)
	f.deliver(request, second)
	require.Empty(t, f.takeFrames(node.ClassInCall))

	require.NoError(t, f.phone.ConfirmRinging(f.now, firstID))
	f.takeFrames(node.ClassInCall)
	f.deliver(request, second)
	require.Len(t, f.takeFrames(node.ClassInCall), 1)
	verdict, _ := f.phone.calls.memory.findVerdict(secondID)
	require.Equal(t, recordBusy, verdict)
}
