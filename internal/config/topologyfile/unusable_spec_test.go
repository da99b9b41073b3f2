package topologyfile

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/moduletest"
)

func TestValidationRefusesAPartlyRetiringGroupAndASharedServiceSocket(t *testing.T) {
	for expected, changeSpec := range map[string]func(*Spec){
		"on all of its lighthouses or on none": func(s *Spec) {
			s.Routers[slices.IndexFunc(s.Routers, func(router RouterSpec) bool { return router.Level == topology.Lighthouse })].Retiring = true
		},
		"is already used by the issuer": func(s *Spec) {
			s.Push = newPushSpec("https://ntfy.example.org")
			s.Issuer = &IssuerSpec{Address: s.Push.Gateways[0].Address}
		},
	} {
		spec, err := LoadSpec(moduletest.GetPath(t, "deploy/topology.toml"))
		require.NoError(t, err)
		changeSpec(spec)
		require.ErrorContains(t, spec.Validate(), expected)
	}
}
