package phone

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The peer rings for the attempt with the lowest call ID, so this phone must not yield its other one.
func TestCrossedInviteWaitsForAnyOwnAttemptWithPriority(t *testing.T) {
	for _, idBytes := range [][]byte{{0, 0xff}, {0xff, 0}, {0xff, 0xff}} {
		f, request := newRegisteredFixture(t)
		f.phone.config.MaxCalls = 4
		for _, idByte := range idBytes {
			own := f.phone.calls.findCall(f.callAlice())
			own.id = CallID(slices.Repeat([]byte{idByte}, len(own.id)))
		}
		invite, _, _ := f.newInvite()
		f.deliver(request, invite)
		require.Equal(t, slices.Min(idBytes) != 0, slices.Contains(f.takeEvents(), "ring"), "ID bytes %v", idBytes)
	}
}
