package authority_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestEightRoutersOfAGroupCanBeRevokedAtOnce(t *testing.T) {
	knownissue.ExpectFailure(t, "8 keys are already in use", func(t *testing.T) {
		h := newHistory(t, 0)
		firstIndex := len(h.spec.Routers)
		for range 8 {
			h.addRouter(topology.Relay, "")
		}
		h.publish()
		for _, router := range h.spec.Routers[firstIndex:] {
			_, err := h.signer.RevokeRouter(router.Name, time.Now())
			require.NoError(t, err)
		}
	})
}
