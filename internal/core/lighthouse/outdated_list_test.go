package lighthouse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestOutdatedRevocationListAdmitsNoRegistration(t *testing.T) {
	knownissue.ExpectFailure(t, "the registration was accepted without the list", func(t *testing.T) {
		f := newFixture(t)
		phone := f.register(f.newPhone(1), full)
		// The view omits a revocation, which may be this member's, and the lighthouse lacks the list that has it.
		f.view.Revocations.ListVersion, f.view.Revocations.OmittedCount = 1, 1
		f.SetView(f.now, f.view)
		sent := f.sendRegistration(phone, full)
		require.Len(t, sent, 1)
		require.NotZero(t, f.openDelivery(phone, sent[0]).Refusal.Reason, "the registration was accepted without the list")
	})
}
