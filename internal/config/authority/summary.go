package authority

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func (a *Authority) listTrustedKeys() []ed25519.PublicKey {
	var keys []ed25519.PublicKey
	for _, key := range a.state.Keys.Keys {
		keys = append(keys, topology.Signer{PrivateKey: key}.GetPublicKey())
	}
	return append(keys, a.state.LostKeys...)
}

// FormatSummary returns the state that an operator needs to know, one fact to a line.
func (a *Authority) FormatSummary() string {
	var summary strings.Builder
	fmt.Fprintf(&summary, "authority: %s\n", topology.FormatAuthorities(a.listTrustedKeys()))
	if network := a.state.Network; network != nil {
		fmt.Fprintf(&summary, "topology: version %d, %d routers, signed %s\n", network.Version, len(network.Nodes), a.state.PublishTime.UTC().Format(time.RFC3339))
		for _, id := range network.ListRegionalHomes() {
			fmt.Fprintf(&summary, "home: %s, number %d in its members' addresses\n", network.GetHomeRegion(id), id)
		}
		for _, node := range network.Nodes {
			if request, found := a.state.Routers[node.Name]; !found {
				fmt.Fprintf(&summary, "not enrolled: %s\n", node.Name)
			} else if request == nil && !node.Revoked {
				fmt.Fprintf(&summary, "revoked: %s, but routers accept it until the next version is signed and installed\n", node.Name)
			} else if request == nil {
				fmt.Fprintf(&summary, "revoked: %s gets no bundle until a new key is enrolled\n", node.Name)
			}
		}
	}
	if count := a.state.Members.Revocations.Len(); count > 0 {
		fmt.Fprintf(&summary, "revoked members: %d\n", count)
	}
	for _, change := range a.listUnsignedChanges() {
		fmt.Fprintf(&summary, "not signed yet: %s\n", change)
	}
	if len(a.state.LostKeys) > 0 {
		fmt.Fprintf(&summary, "lost, and trusted until the next `mist authority rotate retire`: %s\n", topology.FormatAuthorities(a.state.LostKeys))
	}
	if stage := a.state.Keys.getNextStage(); stage != StageAdd {
		fmt.Fprintf(&summary, "unfinished: mist authority rotate %s\n", stage)
	}
	for _, path := range a.ListGroups() {
		if stage := a.state.Secrets[path].getNextStage(); stage != StageAdd {
			fmt.Fprintf(&summary, "unfinished: mist authority rotate-keys %s %s\n", stage, path)
		}
	}
	return summary.String()
}
