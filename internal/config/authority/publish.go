package authority

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The layout of a publication's output directory.
const (
	// BootstrapFile is what a phone starts from.
	BootstrapFile = "bootstrap.pem"
	// DirectoryFile is a topology.DirectoryCache, with every portal in cleartext.
	DirectoryFile = "directory.cbor"
	// TURNSecretFile holds the static-auth-secret of the TURN servers, if the topology has any.
	TURNSecretFile = "turn.secret"
	// RoutersDirectory holds one directory for each router, with its bundle.UpdateFile.
	RoutersDirectory = "routers"
)

const (
	// DefaultCertificateLifetime is the validity period of router and membership certificates.
	DefaultCertificateLifetime = 365 * 24 * time.Hour
	// writerCount overlaps the fsync calls of a large network's files.
	writerCount = 32
	// maxRecentDirectories bounds state.RecentDirectories.
	maxRecentDirectories = 256
)

// Publication is the parameters of [Authority.Publish].
type Publication struct {
	Spec            *topologyfile.Spec
	OutputDirectory string
	Now             time.Time
	// CertificateLifetime is the validity period of the routers' certificates.
	CertificateLifetime time.Duration
	// IsDistributed relies on the update file. It finishes every rotation of group keys, and writes a bundle
	// only for the routers that cannot open an update.
	IsDistributed bool
	// IsStaged leaves the remaining stages to the operator even if a group's keys are exposed. Otherwise such a
	// publication finishes every rotation, also without IsDistributed.
	IsStaged bool
}

// Publish signs the next version of the topology, with every recorded change, and writes the bootstrap
// file, the directory, the update file, and a bundle with a fresh certificate for each router. After an error
// the Authority must be read again, and the next publication also writes the files that this one owed.
func (a *Authority) Publish(publication Publication) error {
	changes, err := a.ListChanges(publication)
	if err != nil {
		return err
	}
	previous, err := a.getPredecessor()
	if err != nil {
		return err
	}
	history := a.state.ClockHistory
	documents, err := a.signNextVersion(publication)
	if err != nil {
		return err
	}
	update, bundles, err := a.signUpdate(previous, &history, a.state.Network.SignedDirectory, publication)
	if err != nil {
		return err
	}
	documents[document.GetFileName(topology.KindTopology)] = update
	if err := os.MkdirAll(publication.OutputDirectory, 0o700); err != nil {
		return err
	}
	// The state is saved before any bundle exists, so that no version is ever signed twice.
	a.state.Unwritten = &unwrittenPublication{Predecessor: previous, Changes: changes}
	if err := a.saveState(); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for name, contents := range documents {
		writers.Go(func() error { return writeOutputFile(filepath.Join(publication.OutputDirectory, name), contents) })
	}
	for index := range a.state.Network.Nodes {
		if node := &a.state.Network.Nodes[index]; bundles[node.Name] != nil {
			writers.Go(func() error { return writeOutputFile(publication.getBundlePath(node), bundles[node.Name].Encode()) })
		} else if node.Revoked || history.hasSpuriousBundle(node, publication.Now) { // An undelivered earlier bundle must not reach it either.
			writers.Go(func() error { return os.RemoveAll(publication.getBundlePath(node)) })
		}
	}
	if err := writers.Wait(); err != nil {
		return fmt.Errorf("%w; the output is incomplete, so repeat the command", err)
	}
	a.state.Unwritten, a.state.Members.IsListUnwritten, a.state.HasExposedGroupKeys = nil, false, false
	return a.saveState()
}

// signNextVersion advances the state in memory, and returns the documents for phones, TURN servers and push gateways by file name.
func (a *Authority) signNextVersion(publication Publication) (map[string][]byte, error) {
	network, err := topologyfile.Resolve(publication.Spec, a.state.Network)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(a.assignRouterKeys(network), a.assignHomeSecrets(network, publication.Spec), a.assignIssuer(network, publication.Spec.Issuer)); err != nil {
		return nil, fmt.Errorf("%s: %w", publication.Spec.Source, err)
	}
	network.Authorities, network.RevokedPortals = a.listTrustedKeys(), slices.Clone(a.state.RevokedPortals)
	if err := a.invalidateResumptions(network, publication.Now); err != nil {
		return nil, err
	}
	if err := a.replaceOverratchetedKeys(publication.Now); err != nil {
		return nil, err
	}
	if a.finishesRotations(publication) {
		a.finishRotations()
	}
	a.assignGroupKeys(network, publication.Now)
	a.assignDirectoryRevocations(network, publication.Spec)
	var tag [4]byte
	_, _ = rand.Read(tag[:]) // Documented never to fail.
	for index := range network.Groups {
		group := &network.Groups[index]
		group.Lineage = group.Lineage.Merge(topology.Revision{Version: network.Version, Tag: binary.BigEndian.Uint32(tag[:])})
	}
	signedList, err := a.assignRevocations(network, publication.Now)
	if err != nil {
		return nil, err
	}
	network.RetiredSigners = a.listRetiredSigners(network)
	directory, err := network.SignDirectory(a.getSigner(), a.state.Keys.Keys, a.getPublishedNetwork().SignedDirectory)
	if err != nil {
		return nil, fmt.Errorf("%s: phones would refuse the directory: %w", publication.Spec.Source, err)
	}
	bootstrap, err := a.signBootstrap(network, directory, publication.Now)
	if err != nil {
		return nil, err
	}
	for index := range network.Nodes {
		a.recordSecretHolder(&network.Nodes[index])
	}
	a.updateClockHistory(network, publication)
	network.DerivePortalLinks(publication.Spec, a.getPublishedNetwork())
	hadPortalLinks := len(a.getPublishedNetwork().PortalLinks) > 0
	a.state.Network, a.state.PublishTime, a.state.Keys.Unpublished = network, publication.Now, false
	documents := map[string][]byte{BootstrapFile: bootstrap, DirectoryFile: directory.Encode()}
	if signedList != nil {
		documents[document.GetFileName(topology.KindRevocations)] = signedList
	}
	return documents, errors.Join(addHomeFiles(documents, network), a.addIssuerFile(documents, network), a.addPortalLinks(documents, network, hadPortalLinks))
}

func (a *Authority) recordSecretHolder(node *topologyfile.Node) {
	if node.Level != topology.Portal && !node.Revoked {
		a.state.SecretHolders[node.Name] = getGroupPath(node.Level, node.Spec.Group)
	}
}

func (a *Authority) assignRouterKeys(network *topologyfile.Network) error {
	for _, key := range a.state.RevokedRouterKeys {
		network.AddRevokedRouters(topology.HashRouterKey(key))
	}
	for index := range network.Nodes {
		node := &network.Nodes[index]
		request, found := a.state.Routers[node.Name]
		if !found {
			return fmt.Errorf("router %q: is not enrolled; pass its request to `mist authority enroll`", node.Name)
		}
		node.Revoked = request == nil
		if node.Revoked {
			continue
		}
		node.PublicKey, node.StaticKey = request.PublicKey, request.StaticKey
		if old := a.getPublishedNetwork().FindNode(node.Name); old != nil && old.PublicKey == node.PublicKey {
			node.AddedVersion = old.AddedVersion
		} else if network.Version > 1 {
			node.AddedVersion = network.Version
		}
		if node.Spec.IsUnlisted() {
			node.StaticKeyDigest = topology.HashPortalKey(request.StaticKey)
		}
	}
	return nil
}

// assignGroupKeys creates the secrets of new groups. A group that returns keeps its secrets if one of
// their holders returns with it, since it may never have stopped.
func (a *Authority) assignGroupKeys(network *topologyfile.Network, now time.Time) {
	// A ratchet cannot be undone, so one publication with a clock that is ahead must not advance it.
	ratchetTime := slices.MinFunc([]time.Time{now, a.state.PublishTime}, time.Time.Compare)
	for _, secrets := range a.state.Secrets {
		bundle.RatchetSecrets(secrets.Keys, ratchetTime, network.HandleEpoch)
	}
	isInUse := map[string]bool{}
	for _, path := range a.ListGroups() {
		isInUse[path] = true
	}
	for index := range network.Nodes {
		isInUse[a.state.SecretHolders[network.Nodes[index].Name]] = true
	}
	for index := range network.Groups {
		group := &network.Groups[index]
		path := getGroupPath(group.Level, group.Name)
		if !isInUse[path] || a.state.Secrets[path] == nil {
			a.replaceSecrets(path, now, network.HandleEpoch)
		}
		secrets := a.state.Secrets[path]
		secrets.Unpublished = false
		active := secrets.getActiveKey()
		group.Key.Generation, group.Key.PublicKey = active.Generation, crypt.NewPrivateKey(active.ExchangeSeed).Public
	}
}

// directoryPublication is the time at which a version of the directory was first signed.
type directoryPublication struct {
	Version uint64
	Time    time.Time
}

// signBootstrap lets new phones accept the directory that portals serve before they have network. The authority
// cannot tell which updates were submitted, so it takes a publication to be active after timing.SubmissionPeriod, and
// in a region with a home only timing.MaxCutDuration later.
func (a *Authority) signBootstrap(network *topologyfile.Network, directory *topology.DirectoryCache, now time.Time) ([]byte, error) {
	previous := a.getPublishedNetwork()
	network.OldestDirectoryVersion = cmp.Or(previous.OldestDirectoryVersion, previous.DirectoryVersion, 1)
	regionalVersion := cmp.Or(previous.OldestRegionalVersion, network.OldestDirectoryVersion)
	recent := a.state.RecentDirectories
	if len(recent) == 0 || recent[len(recent)-1].Version < previous.DirectoryVersion {
		recent = append(recent[:min(len(recent), maxRecentDirectories-1)], directoryPublication{previous.DirectoryVersion, a.state.PublishTime})
	}
	for _, published := range recent {
		if now.Sub(published.Time) >= timing.SubmissionPeriod {
			network.OldestDirectoryVersion = max(network.OldestDirectoryVersion, published.Version)
		}
		if now.Sub(published.Time) >= timing.SubmissionPeriod+timing.MaxCutDuration {
			regionalVersion = max(regionalVersion, published.Version)
		}
	}
	if len(network.ListRegionalHomes()) > 0 {
		network.OldestRegionalVersion = regionalVersion
	}
	a.state.RecentDirectories = slices.DeleteFunc(recent, func(published directoryPublication) bool {
		return published.Version <= cmp.Or(network.OldestRegionalVersion, network.OldestDirectoryVersion)
	})
	bootstrap := directory.Directory.NewBootstrap(directory.SelectBootstrapPortals())
	bootstrap.OldestVersion, bootstrap.OldestRegionalVersion = network.OldestDirectoryVersion, network.OldestRegionalVersion
	bootstrap.Recovery = a.state.Recovery
	return a.getSigner().SignBootstrap(bootstrap)
}

func writeOutputFile(path string, contents []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return textfile.WritePrivate(path, contents)
}

func (p *Publication) getBundlePath(node *topologyfile.Node) string {
	return filepath.Join(p.OutputDirectory, RoutersDirectory, node.Name, bundle.UpdateFile)
}
