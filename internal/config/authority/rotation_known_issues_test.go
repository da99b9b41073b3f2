package authority_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestAuthorityCanPublishAfterSevenAdditionsOfGroupKeysAndARetirement(t *testing.T) {
	knownissue.ExpectFailure(t, "8 keys are already in use", func(t *testing.T) {
		h := newHistory(t, 0)
		for _, stage := range []authority.Stage{authority.StageAdd, authority.StageActivate} {
			require.NoError(t, h.signer.RotateAuthorityKey(stage))
			h.publish()
		}
		for range 7 {
			for _, group := range h.signer.ListGroups() {
				require.NoError(t, h.signer.RotateGroupKeys(group, authority.StageAdd, time.Now()))
			}
		}
		require.NoError(t, h.signer.RotateAuthorityKey(authority.StageRetire))
		h.publish()
	})
}
