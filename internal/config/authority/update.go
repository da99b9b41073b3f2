package authority

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// predecessor is what the running routers hold before a publication.
type predecessor struct {
	Network         *topologyfile.Network
	SignedDirectory []byte
	Secrets         map[string]rotation[handle.Secret]
	HasDeliveryKeys bool
}

// unwrittenPublication is what the next publication needs to replace one whose output files may be missing.
type unwrittenPublication struct {
	Predecessor *predecessor
	// Changes is the result of [Authority.ListChanges], which the operator has not seen.
	Changes []string
}

func (a *Authority) getPredecessor() (*predecessor, error) {
	if a.state.Unwritten != nil {
		return a.state.Unwritten.Predecessor, nil
	}
	p := &predecessor{Network: a.getPublishedNetwork(), Secrets: map[string]rotation[handle.Secret]{}, HasDeliveryKeys: a.state.DeliverySeed != crypt.Key{}}
	for _, path := range a.ListGroups() {
		secrets := *a.state.Secrets[path]
		secrets.Keys = slices.Clone(secrets.Keys)
		p.Secrets[path] = secrets
	}
	p.SignedDirectory = p.Network.SignedDirectory
	if p.SignedDirectory == nil && p.Network.DirectoryVersion != 0 { // A state of an earlier format does not hold it.
		directory, err := a.getSigner().SignDirectory(p.Network.GetDirectory(), nil)
		if err != nil {
			return nil, err
		}
		p.SignedDirectory = directory.GetSigned()
	}
	return p, nil
}

func (p *predecessor) isValid() bool {
	if p == nil || p.Network == nil {
		return false
	}
	for _, secrets := range p.Secrets {
		if !secrets.isValid() {
			return false
		}
	}
	return true
}

// canOpenUpdate reports whether node has had a bundle with which it can install an update.
func (p *predecessor) canOpenUpdate(node *topologyfile.Node) bool {
	old := p.Network.FindNode(node.Name)
	return old != nil && old.PublicKey == node.PublicKey && (p.HasDeliveryKeys || node.Level == topology.Portal)
}

// needsFirstBundle also reports a router whose first bundle is not valid, because the clock was wrong.
func (a *Authority) needsFirstBundle(previous *predecessor, history *clockHistory, node *topologyfile.Node, now time.Time) bool {
	return !previous.canOpenUpdate(node) || history.hadWrongClock(a.state.FirstBundleTimes[node.Name], history.ReplacedBundleTimes[node.Name], now)
}

// hasUndeliveredBundle reports whether an earlier bundle of node is still in the output directory. Its router may never have
// run, and could not catch up from a bundle with a mistake in its neighbors' addresses.
func (p *Publication) hasUndeliveredBundle(history *clockHistory, node *topologyfile.Node) bool {
	_, err := os.Stat(p.getBundlePath(node))
	return err == nil && !history.hasSpuriousBundle(node, p.Now)
}

// addOutgoingState puts a first bundle into the stage in which the running routers install the update, so that
// its router may start at any time.
func (p *predecessor) addOutgoingState(node *topologyfile.Node, contents *bundle.Contents) {
	if p.Network.Version == 0 {
		return
	}
	contents.Previous = new(bundle.Selection)
	if node.Level <= topology.Relay {
		contents.Previous.Directory, contents.Previous.DirectoryVersion = p.SignedDirectory, p.Network.DirectoryVersion
	}
	if node.Level == topology.Portal {
		return
	}
	contents.Previous.KeyGeneration = contents.Secrets[0].Generation
	if secrets, isRunning := p.Secrets[getGroupPath(node.Level, node.Spec.Group)]; isRunning {
		contents.Previous.KeyGeneration = secrets.getActiveKey().Generation
		contents.OutgoingSecrets = slices.DeleteFunc(slices.Clone(secrets.Keys), func(secret handle.Secret) bool {
			return secret.Generation == contents.Secrets[0].Generation
		})
	}
}

// listDistributionSteps describes what Publication.IsDistributed adds to the publication of next.
func (a *Authority) listDistributionSteps(next *topologyfile.Network, publication Publication) (steps []string) {
	for _, path := range a.ListGroups() {
		if len(a.state.Secrets[path].Keys) > 1 {
			steps = append(steps, "all remaining stages of the keys of "+path)
		}
	}
	previous := predecessor{Network: a.getPublishedNetwork(), HasDeliveryKeys: a.state.DeliverySeed != crypt.Key{}}
	if a.state.Unwritten != nil {
		previous = *a.state.Unwritten.Predecessor
	}
	undeliveredCount := 0
	for index := range next.Nodes {
		switch node := &next.Nodes[index]; {
		case previous.Network.Version == 0 || node.Revoked:
		case a.needsFirstBundle(&previous, &a.state.ClockHistory, node, publication.Now):
			steps = append(steps, node.Name+" needs its bundle installed by hand")
		case publication.hasUndeliveredBundle(&a.state.ClockHistory, node):
			undeliveredCount++
		}
	}
	if undeliveredCount > 0 {
		steps = append(steps, fmt.Sprintf("replace the earlier bundles that are still in the output directory: %d", undeliveredCount))
	}
	return steps
}

// finishesRotations reports whether routers go through the stages of publication by themselves.
func (a *Authority) finishesRotations(publication Publication) bool {
	return publication.IsDistributed || a.state.HasExposedGroupKeys && !publication.IsStaged
}

// finishRotations leaves each group its newest generation. Routers go through the stages by themselves.
func (a *Authority) finishRotations() {
	for _, secrets := range a.state.Secrets {
		secrets.Keys, secrets.ActiveIndex = []handle.Secret{secrets.getNewestKey()}, 0
	}
}

// signUpdate returns the update file of the current version, and the bundles that the operator installs by hand,
// by router name.
func (a *Authority) signUpdate(previous *predecessor, history *clockHistory, signedDirectory []byte, publication Publication) ([]byte, map[string]*bundle.Contents, error) {
	if !previous.HasDeliveryKeys {
		crypt.NewRandom().Fill(a.state.DeliverySeed[:])
	}
	if !publication.IsDistributed {
		a.state.ClockHistory.RepeatedBundles = nil
	}
	network := a.state.Network
	builder, bundles := bundle.NewUpdateBuilder(network.Version), map[string]*bundle.Contents{}
	firstBundleTimes, replacedTimes := map[string]time.Time{}, map[string]time.Time{}
	for index := range network.Nodes {
		node := &network.Nodes[index]
		if node.Revoked {
			continue
		}
		contents, err := a.signBundle(node, signedDirectory, publication)
		if err != nil {
			return nil, nil, err
		}
		if err := builder.AddRouter(&node.Router, contents); err != nil {
			return nil, nil, err
		}
		// A bundle that is repeated for its expiry keeps its time, because publication.Now may be ahead.
		firstBundleTimes[node.Name] = a.state.FirstBundleTimes[node.Name]
		if !previous.canOpenUpdate(node) {
			firstBundleTimes[node.Name] = publication.Now
		} else if isNotValidYet(firstBundleTimes[node.Name], publication.Now) {
			replacedTimes[node.Name], firstBundleTimes[node.Name] = firstBundleTimes[node.Name], publication.Now
		} else if replacedTime, isReplaced := history.ReplacedBundleTimes[node.Name]; isReplaced {
			replacedTimes[node.Name] = replacedTime
		}
		if publication.IsDistributed && !publication.hasUndeliveredBundle(history, node) {
			if !a.needsFirstBundle(previous, history, node, publication.Now) {
				continue
			}
			if firstBundleTimes[node.Name].Before(publication.Now) {
				a.state.ClockHistory.RepeatedBundles = append(a.state.ClockHistory.RepeatedBundles, node.Name)
			}
		}
		if a.finishesRotations(publication) {
			previous.addOutgoingState(node, contents)
			bundle.RatchetSecrets(contents.OutgoingSecrets, publication.Now, network.HandleEpoch)
		}
		bundles[node.Name] = contents
	}
	a.state.FirstBundleTimes, a.state.ClockHistory.ReplacedBundleTimes = firstBundleTimes, replacedTimes
	update, err := builder.Sign(a.getSigner(), signedDirectory)
	if err != nil {
		return nil, nil, err
	}
	return update.Encode(), bundles, nil
}

func (a *Authority) signBundle(node *topologyfile.Node, signedDirectory []byte, publication Publication) (_ *bundle.Contents, err error) {
	contents := new(bundle.Contents)
	contents.View, err = a.getSigner().SignView(a.state.Network.GetView(node))
	if err != nil {
		return nil, err
	}
	notBefore, notAfter := publication.Now.Add(-timing.CertificateBackdating), publication.Now.Add(publication.CertificateLifetime+getCertificateExtension(a.state.Network, node))
	contents.Certificate, err = pki.IssueCertificate(a.GetIssuingKey(), &node.Router, notBefore, notAfter, a.state.History...)
	if err != nil {
		return nil, err
	}
	if node.Level <= topology.Relay {
		contents.Directory = signedDirectory
	}
	if node.Level != topology.Portal {
		contents.Secrets = slices.Clone(a.state.Secrets[getGroupPath(node.Level, node.Spec.Group)].Keys)
		bundle.RatchetSecrets(contents.Secrets, publication.Now, a.state.Network.HandleEpoch)
		contents.DeliveryKey.Key = a.state.DeliverySeed.Derive("delivery router", node.PublicKey[:])
	}
	return contents, nil
}
