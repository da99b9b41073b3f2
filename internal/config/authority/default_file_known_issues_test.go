package authority_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// loadAsEarlierRelease reads the authority again without the revocations' versions, which release 8bd45e4d does not record.
func (h *history) loadAsEarlierRelease() {
	var state, network map[string]json.RawMessage
	require.NoError(h.t, json.Unmarshal(h.readFile(authority.StateFile), &state))
	require.NoError(h.t, json.Unmarshal(state["Network"], &network))
	delete(network, "DirectoryRevocations")
	var err error
	state["Network"], err = json.Marshal(network)
	require.NoError(h.t, err)
	encoded, err := json.Marshal(state)
	require.NoError(h.t, err)
	require.NoError(h.t, os.WriteFile(filepath.Join(h.path, authority.StateFile), encoded, 0o600))
	h.signer, err = authority.Read(h.path)
	require.NoError(h.t, err)
}

// A restricted phone needs a portal of its region, either from its stored directory or from the file.
func TestDefaultFileAfterAnUpgradeLeavesEveryRestrictedPhoneAPortal(t *testing.T) {
	knownissue.ExpectFailure(t, "the file ends the phone's portals, and omits regions", func(t *testing.T) {
		t.Helper()
		const regionCount = 10
		h := newHistory(t, 0)
		for index := range regionCount - 1 {
			for _, level := range []topology.Level{topology.Portal, topology.Portal, topology.Portal, topology.Relay, topology.Relay} {
				h.addRouter(level, "")
				h.spec.Routers[len(h.spec.Routers)-1].Group = fmt.Sprint("region-", index)
			}
		}
		h.publish()
		h.revokeRouter(h.findRouter(topology.Relay, "a"))
		h.publish()
		phoneVersion := h.readBootstrap().Version
		require.NoError(t, h.signer.RotateGroupKeys("relay/region-0", authority.StageAdd, time.Now()))
		h.publish()
		h.loadAsEarlierRelease()
		h.publish()
		bootstrap := h.readBootstrap()
		require.True(t, bootstrap.Revocations.GetOldestPortalVersion() <= phoneVersion || len(bootstrap.Regions) == regionCount,
			"the file ends the phone's portals, and omits regions: it lists %d of %d", len(bootstrap.Regions), regionCount)
	})
}
