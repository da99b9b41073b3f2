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
	"github.com/vanterra/mist/internal/config/pki"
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

// largeRegionCount exceeds the number of regions that a default file normally lists.
const largeRegionCount = 10

func newHistoryWithManyRegions(t *testing.T) *history {
	h := newHistory(t, 0)
	for index := range largeRegionCount - 1 {
		for _, level := range []topology.Level{topology.Portal, topology.Portal, topology.Portal, topology.Relay, topology.Relay} {
			h.addRouter(level, "")
			h.spec.Routers[len(h.spec.Routers)-1].Group = fmt.Sprint("region-", index)
		}
	}
	h.publish()
	return h
}

// A restricted phone needs a portal of its region, either from its stored directory or from the file.
func TestDefaultFileAfterAnUpgradeLeavesEveryRestrictedPhoneAPortal(t *testing.T) {
	knownissue.ExpectFailure(t, "the file ends the phone's portals, and omits regions", func(t *testing.T) {
		t.Helper()
		h := newHistoryWithManyRegions(t)
		h.revokeRouter(h.findRouter(topology.Relay, "a"))
		h.publish()
		phoneVersion := h.readBootstrap().Version
		require.NoError(t, h.signer.RotateGroupKeys("relay/region-0", authority.StageAdd, time.Now()))
		h.publish()
		h.loadAsEarlierRelease()
		h.publish()
		bootstrap := h.readBootstrap()
		require.True(t, bootstrap.Revocations.GetOldestPortalVersion() <= phoneVersion || len(bootstrap.Regions) == largeRegionCount,
			"the file ends the phone's portals, and omits regions: it lists %d of %d", len(bootstrap.Regions), largeRegionCount)
	})
}

// The web phone's site shows the default file to every visitor.
func TestDefaultFileListsFewRegionsAfterTheRetirementOfAnAuthorityKey(t *testing.T) {
	h := newHistoryWithManyRegions(t)
	for _, stage := range []authority.Stage{authority.StageAdd, authority.StageActivate, authority.StageRetire} {
		require.NoError(t, h.signer.RotateAuthorityKey(stage))
		h.publish()
	}
	contents, names, err := h.signer.IssueBootstrap(nil, nil)
	require.NoError(t, err)
	issued, err := pki.ParseBootstrap(contents)
	require.NoError(t, err)
	omitted := h.signer.ListOmittedRegions(names)
	for _, bootstrap := range []*topology.Bootstrap{h.readBootstrap(), issued} {
		require.LessOrEqual(t, len(bootstrap.Regions), 8, "four spread regions, and the four that changed last")
		require.Len(t, omitted, largeRegionCount-len(bootstrap.Regions))
		for _, region := range bootstrap.Regions {
			require.NotContains(t, omitted, region.Name)
		}
	}
}

func TestIssuedFileNamesTheRegionsInWhichItLeavesNoPortal(t *testing.T) {
	h := newHistoryWithManyRegions(t)
	listOmittedRegions := func() []string {
		_, names, err := h.signer.IssueBootstrap(nil, []string{"a"})
		require.NoError(t, err)
		return h.signer.ListOmittedRegions(names)
	}
	for _, stage := range []authority.Stage{authority.StageAdd, authority.StageActivate, authority.StageRetire} {
		require.Empty(t, listOmittedRegions(), "phones keep their portals")
		require.NoError(t, h.signer.RotateAuthorityKey(stage))
		h.publish()
	}
	omitted := listOmittedRegions()
	require.Len(t, omitted, largeRegionCount-1)
	require.NotContains(t, omitted, "a")
}
