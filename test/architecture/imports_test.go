// Package architecture checks the import rules that keep each level from what it must not know.
package architecture

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/moduletest"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
)

const modulePrefix = "github.com/vanterra/mist/"

// trees is a set of packages: each element and everything below it.
type trees []string

func (t trees) contains(name string) bool {
	return slices.ContainsFunc(t, func(root string) bool { return name == root || strings.HasPrefix(name, root+"/") })
}

var (
	portal     = trees{"internal/core/portal"}
	relay      = trees{"internal/core/relay"}
	spine      = trees{"internal/core/spine"}
	lighthouse = trees{"internal/core/lighthouse"}
	phone      = trees{"internal/core/phone"}
	identity   = trees{"internal/protocol/identity"}
	location   = trees{"internal/protocol/location"}
	pure       = trees{"internal/core", "internal/protocol"}
	libraries  = trees{"github.com/prometheus", "github.com/pelletier/go-toml"}
	product    = trees{"client", "internal/protocol", "internal/core", "internal/router", "internal/config", "internal/app"}
	tooling    = trees{"internal/lab", "internal/testutil"}
)

// rule forbids the packages in from, other than those in except, to reach any package in to.
type rule struct{ from, except, to trees }

var rules = []rule{
	{from: pure, except: slices.Concat(lighthouse, phone, identity), to: identity},
	{from: trees{"internal/config/bundle", "internal/config/pki", "internal/router/eventloop", "internal/router/phonenet"}, to: identity},
	{from: pure, except: slices.Concat(portal, phone, location), to: location},
	{from: trees{"internal/app/pushgateway"}, to: slices.Concat(identity, location)},
	{from: slices.Concat(pure, trees{"internal/router"}), to: trees{"internal/config/servicefile"}},
	{from: trees{"internal/app/issuer"}, to: location},
	{from: trees{"internal/app/probe"}, to: trees{"internal/router", "internal/config/authority"}},
	{from: portal, to: slices.Concat(relay, spine, lighthouse, phone)},
	{from: relay, to: slices.Concat(portal, spine, lighthouse, phone)},
	{from: spine, to: slices.Concat(portal, relay, lighthouse, phone)},
	{from: lighthouse, to: slices.Concat(portal, relay, spine, phone)},
	{from: trees{"internal/protocol"}, to: trees{"internal/core"}},
	{from: pure, to: slices.Concat(trees{"internal/router", "internal/config", "internal/app", "client"}, libraries)},
	{from: trees{"client"}, to: slices.Concat(libraries, trees{"internal/app", "google.golang.org/protobuf", "github.com/pion"})},
	{from: product, to: tooling},
	{from: trees{"internal/router"}, to: trees{"internal/config/authority"}},
}

// listViolations applies the rules to the transitive imports of every package, built with flags.
func listViolations(t *testing.T, flags ...string) (violations []string) {
	command := exec.CommandContext(t.Context(), "go", slices.Concat([]string{"list"}, flags, []string{"-f", `{{.ImportPath}} {{join .Deps " "}}`, "./..."})...)
	command.Dir = moduletest.GetPath(t, ".")
	output, err := command.Output()
	require.NoError(t, err)
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePrefix, "")) {
		fields := strings.Fields(line)
		name, dependencies := fields[0], fields[1:]
		if !slices.Concat(product, tooling, trees{"bench", "cmd", "test"}).contains(name) {
			violations = append(violations, name+" is in no layer")
		}
		for _, r := range rules {
			if index := slices.IndexFunc(dependencies, r.to.contains); index >= 0 && r.from.contains(name) && !r.except.contains(name) {
				violations = append(violations, name+" reaches "+dependencies[index])
			}
		}
	}
	return violations
}

func TestImportsFollowTheRules(t *testing.T) {
	require.Empty(t, listViolations(t))
}

func TestIndirectImportIsFound(t *testing.T) {
	overlay := overlaytest.Write(t, []overlaytest.Patch{{
		Package: "metrics", Function: "NewSet", Statement: "_ = identity.ID{}", Import: modulePrefix + identity[0],
	}})
	require.Contains(t, listViolations(t, "-overlay", overlay), "internal/core/portal reaches internal/protocol/identity")
}

func TestServerBuildOmitsTheLab(t *testing.T) {
	for tags, expectsLab := range map[string]bool{"": true, "nolab": false} {
		command := exec.CommandContext(t.Context(), "go", "list", "-deps", "-tags", tags, "./cmd/mist")
		command.Dir = moduletest.GetPath(t, ".")
		output, err := command.Output()
		require.NoError(t, err)
		require.Equal(t, expectsLab, strings.Contains(string(output), modulePrefix+"internal/lab/"), "tags %q", tags)
	}
}
