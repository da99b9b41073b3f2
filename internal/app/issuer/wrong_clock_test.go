package issuer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestInvitationsWithAClockAheadKeepValidCodes(t *testing.T) {
	knownissue.ExpectFailure(t, "the valid code was deleted", func(t *testing.T) {
		i := newIssuer(t)
		code := inviteAlice(t, i, testTime)
		for range 2 {
			inviteAlice(t, i, testTime.AddDate(1, 0, 0))
		}
		require.True(t, redeemCode(t, i, code, alice, testTime).IsGranted, "the valid code was deleted")
	})
}
