package authority_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func (h *history) readExchangeSeeds(name string) (seeds []crypt.Key) {
	contents, err := bundle.DecodeContents(h.readFile(authority.RoutersDirectory, name, bundle.UpdateFile))
	require.NoError(h.t, err)
	for _, secret := range contents.Secrets {
		seeds = append(seeds, secret.ExchangeSeed)
	}
	return seeds
}

func TestEightRoutersOfAGroupCanBeRevokedAtOnce(t *testing.T) {
	h := newHistory(t, 0)
	firstIndex := len(h.spec.Routers)
	for range 20 {
		h.addRouter(topology.Relay, "")
	}
	h.publish()
	seizedSeed := h.readExchangeSeeds(h.spec.Routers[firstIndex].Name)[0]
	for _, router := range h.spec.Routers[firstIndex:] {
		h.revokeRouter(router.Name)
	}
	h.publish()
	require.Len(t, h.signer.GetNetwork().RevokedRouters, 20)
	require.NotContains(t, h.readExchangeSeeds(h.findRouter(topology.Relay, "a")), seizedSeed)
}

func TestRevocationReplacesAllKeysOfAGroupThatHasTheMostKeys(t *testing.T) {
	for activatedCount := range 8 {
		h := newHistory(t, 0)
		for index := range 7 {
			require.NoError(t, h.signer.RotateGroupKeys("relay/a", authority.StageAdd, time.Now()))
			h.signStage()
			if index+1 == activatedCount {
				require.NoError(t, h.signer.RotateGroupKeys("relay/a", authority.StageActivate, time.Now()))
				h.signStage()
			}
		}
		seized := h.findRouter(topology.Relay, "a")
		seizedSeeds := h.readExchangeSeeds(seized)
		h.revokeRouter(seized)
		h.enrollNewKey(seized)
		h.publish()
		seeds := h.readExchangeSeeds(seized)
		require.Len(t, seeds, 1)
		require.NotContains(t, seizedSeeds, seeds[0])
		require.EqualValues(t, 9, h.signer.GetNetwork().FindGroup(topology.Relay, "a").Key.Generation)
	}
}

func TestAuthorityCanPublishAfterSevenAdditionsOfGroupKeysAndARetirement(t *testing.T) {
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
}
