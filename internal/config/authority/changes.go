package authority

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ListChanges describes what [Authority.Publish] would change, one line for each change, or returns
// why it would refuse the publication. It changes nothing.
func (a *Authority) ListChanges(publication Publication) ([]string, error) {
	encoded, err := json.Marshal(&a.state)
	if err != nil {
		return nil, fmt.Errorf("encode the authority's state: %w", err)
	}
	var trial Authority
	if err := trial.state.decode(encoded); err != nil {
		return nil, err
	}
	if _, err := trial.signNextVersion(publication); err != nil {
		return nil, err
	}
	previous, next := a.getPublishedNetwork(), trial.state.Network
	changes := slices.Concat(listGroupChanges(previous, next), listRouterChanges(previous, next), listPortalLinkChanges(previous, next),
		a.listServiceChanges(next, publication), a.listUnsignedChanges())
	if retiresAuthorityKey(previous, next) {
		changes = append(changes, "retire an authority key: every membership that it signed ends, and all lighthouse groups get new keys")
	}
	if len(a.listOverratchetedGroups(publication.Now)) > 0 {
		changes = append(changes, "this machine's clock is behind that of earlier publications, so check it: groups get new keys, and their phones register again")
	}
	if publication.IsDistributed {
		changes = append(changes, a.listDistributionSteps(next, publication)...)
	} else if trial.finishesRotations(publication) {
		changes = append(changes, "all remaining stages of exposed group keys: submit topology.update too, or routers keep the old keys and directory")
	}
	if trial.state.Members.ListVersion != a.state.Members.ListVersion {
		changes = append(changes, "new revocation list: submit revocations.update too")
		if previous.Version > 0 && !next.Revocations.OmitsOnlyExpired && next.Revocations.OmittedCount > previous.Revocations.OmittedCount+uint64(len(previous.RevokedMembers)) {
			changes = append(changes, "the topology omits new revocations: submit the list first, or lighthouses admit no registration or call until they have it")
		}
	}
	if previous.Version > 0 && next.DirectoryVersion != previous.DirectoryVersion {
		changes = append(changes, "every phone fetches the directory again")
	}
	if unwritten := a.state.Unwritten; unwritten != nil {
		changes = slices.Concat(unwritten.Changes, slices.DeleteFunc(changes, func(change string) bool { return slices.Contains(unwritten.Changes, change) }))
	}
	return changes, nil
}

// NeedsRevocationList reports whether the last published topology omits revocations that have not expired.
// The authority cannot know which of its earlier topologies and lists were submitted.
func (a *Authority) NeedsRevocationList() bool {
	revocations := &a.getPublishedNetwork().Revocations
	return revocations.OmittedCount > 0 && !revocations.OmitsOnlyExpired
}

// getPublishedNetwork returns the last published version, which is empty before the first.
func (a *Authority) getPublishedNetwork() *topologyfile.Network {
	if a.state.Network == nil {
		return new(topologyfile.Network)
	}
	return a.state.Network
}

func listGroupChanges(previous, next *topologyfile.Network) (changes []string) {
	for _, group := range previous.Groups {
		if next.FindGroup(group.Level, group.Name) == nil {
			changes = append(changes, "remove group "+getGroupPath(group.Level, group.Name))
		}
	}
	for _, group := range next.Groups {
		if previous.FindGroup(group.Level, group.Name) == nil {
			changes = append(changes, "add group "+getGroupPath(group.Level, group.Name))
		}
	}
	return append(changes, listHomeChanges(previous, next)...)
}

func listRouterChanges(previous, next *topologyfile.Network) (changes []string) {
	for _, old := range previous.Nodes {
		if next.FindNode(old.Name) != nil {
			continue
		}
		change := fmt.Sprintf("remove %s %s", old.Level, old.Name)
		if old.Level == topology.Portal && !old.Revoked && !old.Spec.Retiring {
			change += ", which is not retiring and may have phones"
		}
		changes = append(changes, change)
	}
	for index := range next.Nodes {
		node := &next.Nodes[index]
		if old := previous.FindNode(node.Name); old != nil {
			changes = append(changes, listNodeChanges(old, node)...)
		} else {
			changes = append(changes, fmt.Sprintf("add %s %s to group %s", node.Level, node.Name, node.Spec.Group))
		}
	}
	return changes
}

func listNodeChanges(old, node *topologyfile.Node) (changes []string) {
	if node.Revoked && !old.Revoked {
		changes = append(changes, fmt.Sprintf("revoke %s %s", node.Level, node.Name))
	} else if node.PublicKey != old.PublicKey {
		changes = append(changes, fmt.Sprintf("change %s %s: new key", node.Level, node.Name))
	}
	for _, field := range []struct{ key, before, after string }{
		{"address", old.Address, node.Address},
		{"udp", fmt.Sprint(old.Spec.UDP), fmt.Sprint(node.Spec.UDP)},
		{"websocket_url", fmt.Sprintf("%q", old.Spec.WebSocketURL), fmt.Sprintf("%q", node.Spec.WebSocketURL)},
		{"websocket_ip", old.Spec.WebSocketIP.String(), node.Spec.WebSocketIP.String()},
		{"websocket_keeps_traces", strconv.FormatBool(old.Spec.WebSocketKeepsTraces), strconv.FormatBool(node.Spec.WebSocketKeepsTraces)},
		{"retiring", strconv.FormatBool(old.Spec.Retiring), strconv.FormatBool(node.Spec.Retiring)},
	} {
		if field.before != field.after {
			changes = append(changes, fmt.Sprintf("change %s %s: %s from %s to %s", node.Level, node.Name, field.key, field.before, field.after))
		}
	}
	return changes
}

// listUnsignedChanges describes the stages and member revocations that no published version holds.
func (a *Authority) listUnsignedChanges() (changes []string) {
	if a.state.Keys.Unpublished {
		changes = append(changes, fmt.Sprintf("stage %s of the authority's key", a.state.Keys.getLastStage()))
	}
	for _, path := range a.ListGroups() {
		if secrets := a.state.Secrets[path]; secrets.Unpublished {
			changes = append(changes, fmt.Sprintf("stage %s of the keys of %s", secrets.getLastStage(), path))
		}
	}
	if count := a.state.Members.countUnsigned(); count > 0 {
		changes = append(changes, fmt.Sprintf("revoke members: %d", count))
	}
	return changes
}
