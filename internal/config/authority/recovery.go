package authority

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// InstalledBundle is what one router holds of the authority's earlier state.
type InstalledBundle struct {
	view    *topology.View
	secrets rotation[handle.Secret]
	// directoryVersion is that of the directory in use, or zero if the bundle has none.
	directoryVersion uint64
	// directory belongs to view, or is nil.
	directory *topology.DirectoryCache
	// certificate is signed by the authority's active key.
	certificate []byte
}

// ParseBundle decodes a router's bundle, and verifies that this authority or a successor signed it.
func (a *Authority) ParseBundle(encoded []byte) (InstalledBundle, error) {
	contents, err := bundle.DecodeContents(encoded)
	if err != nil {
		return InstalledBundle{}, err
	}
	view, err := topology.VerifyView(contents.View, a.listTrustedKeys())
	if err != nil {
		return InstalledBundle{}, fmt.Errorf("topology: %w", err)
	}
	installed := InstalledBundle{view: view, certificate: contents.Certificate}
	if len(contents.Directory) > 0 {
		installed.directory, err = topology.ParseDirectoryCache(contents.Directory, view.Authorities)
		if err != nil {
			return InstalledBundle{}, fmt.Errorf("directory: %w", err)
		}
		installed.directoryVersion = installed.directory.Directory.Version
	}
	if contents.Previous != nil {
		installed.directoryVersion = contents.Previous.DirectoryVersion
	}
	if view.Self.Level != topology.Portal {
		installed.secrets.Keys = contents.Secrets
		installed.secrets.ActiveIndex, err = contents.FindSecret(view.KeyGeneration)
		installed.secrets.IsExposed = installed.secrets.getNextStage() == StageActivate // A bundle does not tell why its rotation has started.
	}
	return installed, err
}

// Recover brings an authority that was restored from a backup up to date with the bundles that its
// routers have installed, and describes what it learned. Together, one bundle of each group holds every
// ID and group secret, and the revocations of the last topology; later ones need [Authority.MergeRevocations].
// spec supplies the names of groups. After an error the Authority must be read again.
func (a *Authority) Recover(spec *topologyfile.Spec, bundles []InstalledBundle, now time.Time) ([]string, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	// No router knows which memberships were issued after the backup.
	a.state.Members.HasUnknownLifetimes = true
	previous := a.getPublishedNetwork()
	bundles = slices.SortedStableFunc(slices.Values(bundles), func(a, b InstalledBundle) int { return cmp.Compare(a.view.Version, b.view.Version) })
	var views []*topology.View
	for _, installed := range bundles {
		if !previous.Includes(installed.view) {
			views = append(views, installed.view)
		}
	}
	a.state.Recovery = topology.Recovery{Sequence: max(now.Unix(), a.state.Recovery.Sequence+1), Version: previous.Version}
	if len(views) == 0 {
		return nil, nil
	}
	network, sourceVersions, err := topologyfile.Reconstruct(spec, previous, views)
	if err != nil {
		return nil, err
	}
	a.state.Network, a.state.Unwritten, a.state.RecentDirectories, a.state.Recovery.Version = network, nil, nil, network.Version
	if err := errors.Join(a.recoverAuthorityKeys(views[len(views)-1].Authorities), checkCoverage(spec, network, sourceVersions, bundles)); err != nil {
		return nil, err
	}
	if err := a.recoverMemberSeed(); err != nil {
		return nil, err
	}
	serviceFindings, err := a.recoverServices(views, findNewestDirectory(previous, bundles))
	if err != nil {
		return nil, err
	}
	serviceFindings = slices.Concat(serviceFindings, a.recoverServers(previous, bundles), a.recoverActiveKey(bundles))
	a.recoverOldestDirectory(bundles)
	a.recoverDirectoryRevocations(previous, bundles)
	a.recoverRevokedPortals(previous, bundles)
	a.recoverStaticKeys(previous, bundles, sourceVersions)
	if len(network.RevokedRouters) > len(previous.RevokedRouters) {
		a.replaceFormerSecrets(now)
	}
	findings := append([]string{fmt.Sprintf("topology version %d", network.Version)}, serviceFindings...)
	findings = append(findings, a.recoverRouters(sourceVersions)...)
	findings = append(findings, a.withdrawAbsentRouters()...)
	findings = append(findings, a.recoverRevokedMembers()...)
	for _, installed := range bundles {
		if self := &installed.view.Self; !isCurrentKey(network, self) || a.isRevokedRouterKey(self.PublicKey) {
			return nil, fmt.Errorf("router %q: its key is revoked or removed; pass the bundle of another member of its group", self.Name)
		}
	}
	for _, group := range network.Groups {
		if err := a.recoverSecrets(&group, previous, bundles, sourceVersions, now); err != nil {
			return nil, err
		}
	}
	return findings, nil
}

// findNewestDirectory returns nil if previous includes all of bundles that have a directory. bundles is sorted by version.
func findNewestDirectory(previous *topologyfile.Network, bundles []InstalledBundle) *topology.Directory {
	for _, installed := range slices.Backward(bundles) {
		if installed.directory != nil && !previous.Includes(installed.view) {
			return installed.directory.Directory
		}
	}
	return nil
}

// recoverOldestDirectory makes new bootstrap files refuse the directories that all of bundles have replaced.
func (a *Authority) recoverOldestDirectory(bundles []InstalledBundle) {
	var versions []uint64
	for _, installed := range bundles {
		if installed.directoryVersion != 0 {
			versions = append(versions, installed.directoryVersion)
		}
	}
	if network := a.state.Network; len(versions) > 0 {
		network.OldestRegionalVersion = max(network.OldestRegionalVersion, slices.Min(versions))
		network.OldestDirectoryVersion = max(network.OldestDirectoryVersion, slices.Min(versions))
	}
}

// replaceFormerSecrets replaces the secrets of every removed group. The digest of a revoked key does not
// tell which of them its router held.
func (a *Authority) replaceFormerSecrets(now time.Time) {
	for _, group := range a.state.Network.FormerGroups {
		a.replaceSecrets(getGroupPath(group.Level, group.Name), now, a.state.Network.HandleEpoch)
	}
}

func isCurrentKey(network *topologyfile.Network, router *topology.Router) bool {
	node := network.FindNode(router.Name)
	return node != nil && node.PublicKey == router.PublicKey
}

// checkCoverage requires a bundle of each group that both the routers and spec have. A missing one
// could hide a revocation, which the next version would undo.
func checkCoverage(spec *topologyfile.Spec, network *topologyfile.Network, sourceVersions topologyfile.SourceVersions, bundles []InstalledBundle) error {
	missing := map[string]bool{}
	for _, router := range spec.Routers {
		if node := network.FindNode(router.Name); node != nil && node.Level != topology.Portal && sourceVersions[node.Name] > 0 &&
			!slices.ContainsFunc(bundles, func(installed InstalledBundle) bool { return installed.isOfGroup(node.Level, node.Group) }) {
			missing[getGroupPath(node.Level, node.Spec.Group)] = true
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("also pass the %s of one member of each of these groups: %s", bundle.InstalledFile, strings.Join(slices.Sorted(maps.Keys(missing)), ", "))
	}
	return nil
}

func (b *InstalledBundle) isOfGroup(level topology.Level, id topology.GroupID) bool {
	return b.view.Self.Level == level && b.view.Self.Group == id
}

// recoverAuthorityKeys keeps the private keys that routers trust. A key that was added after the backup
// stays trusted, because it may have signed memberships.
func (a *Authority) recoverAuthorityKeys(trusted []ed25519.PublicKey) error {
	keys := &a.state.Keys
	active := keys.getActiveKey()
	keys.Keys = slices.DeleteFunc(keys.Keys, func(key ed25519.PrivateKey) bool {
		return !slices.ContainsFunc(trusted, func(other ed25519.PublicKey) bool { return other.Equal(key.Public()) })
	})
	if len(keys.Keys) == 0 {
		return errors.New("routers have retired every authority key in this backup; restore a backup from after the last `mist authority rotate add`, " +
			"or deploy a new network before the certificates expire")
	}
	keys.ActiveIndex = max(slices.IndexFunc(keys.Keys, func(key ed25519.PrivateKey) bool { return key.Equal(active) }), 0)
	findInHistory := func(key crypto.PublicKey) int {
		return slices.IndexFunc(a.state.History, func(entry topology.AuthorityKeyRecord) bool { return entry.PublicKey.Equal(key) })
	}
	a.state.History = a.state.History[:findInHistory(keys.getNewestKey().Public())+1]
	a.state.LostKeys = slices.DeleteFunc(slices.Clone(trusted), func(key ed25519.PublicKey) bool { return findInHistory(key) >= 0 })
	return nil
}

// recoverActiveKey repeats a StageActivate that one of bundles shows.
func (a *Authority) recoverActiveKey(bundles []InstalledBundle) (findings []string) {
	keys := &a.state.Keys
	for index := keys.ActiveIndex + 1; index < len(keys.Keys); index++ {
		key := topology.Signer{PrivateKey: keys.Keys[index]}.GetPublicKey()
		if slices.ContainsFunc(bundles, func(installed InstalledBundle) bool { return pki.IsIssuedBy(installed.certificate, key) }) {
			keys.ActiveIndex, findings = index, []string{"a newer authority key was activated"}
		}
	}
	return findings
}

// recoverRouters revokes each enrolled key that the routers no longer accept.
func (a *Authority) recoverRouters(sourceVersions topologyfile.SourceVersions) (findings []string) {
	for _, node := range a.state.Network.Nodes {
		if sourceVersions[node.Name] == 0 {
			continue
		}
		enrolled, isKnown := a.state.Routers[node.Name]
		switch {
		case slices.Contains(a.state.RevokedRouterKeys, node.PublicKey):
			continue // The revocation is newer than the bundles.
		case a.isRevokedRouterKey(node.PublicKey): // Only a lighthouse's bundle has the revocation.
			a.addRevokedPortals(cmp.Or(node.StaticKeyDigest, a.findPortalDigest(node.Name)))
			a.state.RevokedRouterKeys, a.state.Routers[node.Name] = append(a.state.RevokedRouterKeys, node.PublicKey), nil
			findings = append(findings, node.Name+" was revoked")
			continue
		case enrolled != nil && enrolled.PublicKey != node.PublicKey:
			a.state.RevokedRouterKeys = append(a.state.RevokedRouterKeys, enrolled.PublicKey)
			a.addRevokedPortals(a.findPortalDigest(node.Name))
			fallthrough
		case node.Revoked && !isKnown:
			a.state.Routers[node.Name] = nil
			findings = append(findings, fmt.Sprintf("%s was revoked", node.Name))
		}
		delete(a.state.SecretHolders, node.Name)
		if node.Revoked {
			continue
		}
		a.recordSecretHolder(&node)
		if a.state.Routers[node.Name] == nil {
			delete(a.state.Routers, node.Name)
			findings = append(findings, fmt.Sprintf("%s has a newer key: enroll its request, which `mist router init` prints again", node.Name))
		}
	}
	return findings
}

// withdrawAbsentRouters ends the enrollment of each router that the network does not have. A view without a
// topology.KeyHistory does not tell whether it was revoked, and an old topology file would admit its key again.
func (a *Authority) withdrawAbsentRouters() (findings []string) {
	if a.state.AbsentRouterKeys == nil {
		a.state.AbsentRouterKeys = map[string][32]byte{}
	}
	if a.state.AbsentPortalDigests == nil {
		a.state.AbsentPortalDigests = map[string]topology.PortalKeyDigest{}
	}
	for _, name := range slices.Sorted(maps.Keys(a.state.Routers)) {
		enrolled := a.state.Routers[name]
		if enrolled == nil || a.state.Network.FindNode(name) != nil {
			continue
		}
		digest := a.findPortalDigest(name)
		delete(a.state.Routers, name)
		if a.isRevokedRouterKey(enrolled.PublicKey) {
			a.addRevokedPortals(digest)
			findings = append(findings, name+" was revoked and removed")
		} else {
			a.state.AbsentRouterKeys[name], a.state.AbsentPortalDigests[name] = enrolled.PublicKey, digest
			findings = append(findings, name+" is not in the network and may have been revoked, so it is no longer enrolled")
		}
	}
	return findings
}

// recoverSecrets adopts the secrets of the group's newest bundle that previous does not include. If a
// member was revoked after the group's bundles, it holds their secrets, so the group gets another generation.
func (a *Authority) recoverSecrets(group *topologyfile.Group, previous *topologyfile.Network, bundles []InstalledBundle,
	sourceVersions topologyfile.SourceVersions, now time.Time,
) error {
	path, version, isAdopted := getGroupPath(group.Level, group.Name), uint64(0), false
	for _, installed := range bundles {
		if installed.isOfGroup(group.Level, group.Key.ID) && !previous.Includes(installed.view) {
			a.state.Secrets[path], version, isAdopted = &installed.secrets, installed.view.Version, true
		}
	}
	for _, node := range a.state.Network.Nodes {
		if node.Level != group.Level || node.Group != group.Key.ID || a.state.Secrets[path] == nil {
			continue
		}
		// The authority's own secrets already reflect the revocations that it knew.
		if old := previous.FindNode(node.Name); !isAdopted && old != nil && old.Revoked == node.Revoked {
			continue
		}
		if node.Revoked && sourceVersions[node.Name] > version || slices.Contains(a.state.RevokedRouterKeys, node.PublicKey) {
			if group.Level == topology.Lighthouse {
				a.state.exposeChannelKeys(group.Home)
			}
			return a.replaceExposedKeys(path, now)
		}
	}
	return nil
}
