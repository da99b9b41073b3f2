package phone

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// newOutdatedFixture returns a phone whose directory does not list Alice's signer until updateDirectory.
func newOutdatedFixture(t *testing.T) (f *fixture, request *openedRequest, updateDirectory func()) {
	f, request = newRegisteredFixture(t)
	current := f.host.config.Directory
	outdated := *current
	otherSigner, _, err := ed25519.GenerateKey(f.random)
	require.NoError(t, err)
	outdated.Authorities = []ed25519.PublicKey{otherSigner}
	f.host.SetDirectory(&outdated)
	f.phone.Advance(f.now)
	f.run(5 * time.Second)
	f.frames = nil
	return f, request, func() {
		f.host.SetDirectory(current)
		f.phone.Advance(f.now)
		f.run(0)
	}
}

func TestCancelledInviteOfANewSignerIsShownAsMissed(t *testing.T) {
	knownissue.ExpectFailure(t, "the call was not shown", func(t *testing.T) {
		f, request, updateDirectory := newOutdatedFixture(t)
		invite, id, _ := f.newInvite()
		f.deliver(request, invite)
		f.phone.calls.handleBlindCancel(f.now, path{}, id)
		f.run(0)
		require.Empty(t, f.takeEvents())
		updateDirectory()
		f.run(0)
		require.Equal(t, []string{EventMissedCall.String()}, f.takeEvents(), "the call was not shown")
	})
}
