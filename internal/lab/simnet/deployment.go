package simnet

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// wallClockOrigin is the wall-clock time at which every network is created.
var wallClockOrigin = time.Date(2030, time.January, 1, 12, 0, 0, 0, time.UTC)

// unusedPublicKey is every router's. Link handshakes are not simulated, and a zero key marks a revoked router.
var unusedPublicKey = [32]byte{1}

// deployment is what an authority holds: the topology and every key. Package authority keeps the same
// in files and draws it from the system's generator, so a seed could not replay it.
type deployment struct {
	*topologyfile.Network
	random     *crypt.Random
	authority  ed25519.PrivateKey
	staticKeys map[topology.RouterID]crypt.Key
	// secrets holds every generation of each group. A version has only the newest.
	secrets  map[groupName][]handle.Secret
	versions map[uint64]*version
	// directory is that of the current version.
	directory *topology.DirectoryCache
}

// version is what one publication gives the routers. Its update stands for the file: the routers verify
// and distribute it, and then take their bundles from here.
type version struct {
	bundles map[topology.RouterID]routerBundle
	update  *document.Document
}

type groupName struct {
	level topology.Level
	id    topology.GroupID
}

func newDeployment(config *Config, random *crypt.Random) *deployment {
	seed := drawKey(random)
	d := &deployment{
		Network:    must(topologyfile.Resolve(newSpec(config), nil)),
		random:     random,
		authority:  ed25519.NewKeyFromSeed(seed[:]),
		staticKeys: map[topology.RouterID]crypt.Key{},
		secrets:    map[groupName][]handle.Secret{},
		versions:   map[uint64]*version{},
	}
	d.Authorities = []ed25519.PublicKey{d.authority.Public().(ed25519.PublicKey)}
	for _, home := range d.ListRegionalHomes() {
		d.GetHome(home).PushSecret.Seed = getPushSeed(home)
	}
	for _, group := range d.Groups {
		d.replaceSecret(groupName{group.Level, group.Key.ID})
	}
	for index := range d.Nodes {
		node := &d.Nodes[index]
		node.PublicKey = unusedPublicKey
		if node.Level == topology.Portal {
			d.staticKeys[node.ID] = drawKey(random)
			node.StaticKey = [32]byte(crypt.NewNoiseKey(d.staticKeys[node.ID]).Public)
		}
	}
	d.publish()
	return d
}

func (d *deployment) replaceSecret(name groupName) {
	secret := handle.Secret{
		Generation: uint8(len(d.secrets[name]) + 1), ExchangeSeed: drawKey(d.random), Chain: drawKey(d.random),
		Epoch: bundle.GetEpoch(wallClockOrigin, d.HandleEpoch) - 1,
	}
	d.secrets[name] = append(d.secrets[name], secret)
	index := slices.IndexFunc(d.Groups, func(group topologyfile.Group) bool { return groupName{group.Level, group.Key.ID} == name })
	d.Groups[index].Key = topology.GroupKey{ID: name.id, Generation: secret.Generation, PublicKey: crypt.NewPrivateKey(secret.ExchangeSeed).Public}
}

func (d *deployment) publish() {
	d.Version++
	signer, parts := topology.NewSigner(d.authority), []document.Part{{Audience: topology.Audience{Level: topology.Relay}, Contents: []byte("update")}}
	d.directory = must(d.SignDirectory(signer, []ed25519.PrivateKey{d.authority}, d.SignedDirectory))
	published := &version{map[topology.RouterID]routerBundle{}, must(document.Sign(signer, topology.KindTopology, d.Version, parts))}
	for index := range d.Nodes {
		node := &d.Nodes[index]
		view, secrets := d.GetView(node), d.secrets[groupName{node.Level, node.Group}]
		target := bundle.Selection{KeyGeneration: view.KeyGeneration}
		if node.Level <= topology.Relay {
			target.DirectoryVersion, target.Directory = d.DirectoryVersion, d.SignedDirectory
		}
		published.bundles[node.ID] = routerBundle{view, &bundle.Contents{Secrets: secrets[max(len(secrets)-1, 0):]}, target}
	}
	d.versions[d.Version] = published
}

func (d *deployment) getLatest() *version { return d.versions[d.Version] }

// ReplaceGroupKey publishes a version in which a relay, spine or lighthouse group has a new key. Router.Submit
// starts its rollout, or a test steps through it with Router.Install and Router.ApplyStage.
func (n *Network) ReplaceGroupKey(level topology.Level, group topology.GroupID) {
	n.Logf(nil, "replace the key of %s group %d", level, group)
	n.deployment.replaceSecret(groupName{level, group})
	n.deployment.publish()
}

// MovePortal publishes a version in which the portal has another port. The simulation routes by ID, so the old one keeps working.
func (n *Network) MovePortal(portal *Router) {
	n.Logf(portal, "publish another address")
	spec := &n.deployment.Nodes[slices.IndexFunc(n.deployment.Nodes, func(node topologyfile.Node) bool { return node.ID == portal.ID })].Spec
	spec.UDP = []netip.AddrPort{netip.AddrPortFrom(spec.UDP[0].Addr(), spec.UDP[0].Port()+1<<12)}
	n.deployment.publish()
}

// GetDirectory returns that of the latest version, as a member reads it.
func (n *Network) GetDirectory() *topology.Directory { return n.deployment.directory.Directory }

// GetGroupSecrets returns every generation of a group's secret, retired or not.
func (n *Network) GetGroupSecrets(level topology.Level, group topology.GroupID) []handle.Secret {
	return n.deployment.secrets[groupName{level, group}]
}

// newSpec names each router LEVEL-GROUP-MEMBER. The names of topologyfile.LoadSpec are random, so a seed
// would not replay its trace.
func newSpec(config *Config) *topologyfile.Spec {
	spec, shape := &topologyfile.Spec{Source: "simnet", TestNetwork: true, HomeSpec: topologyfile.HomeSpec{Push: &pushSpec}}, config.Shape
	spec.HandleEpoch.Duration = config.HandleEpoch
	addGroups := func(level topology.Level, groupCount, memberCount int) {
		for index := range groupCount * memberCount {
			group := fmt.Sprintf("%s-%d", max(level, topology.Relay), index/memberCount+1)
			name := fmt.Sprintf("%s-%d-%d", level, index/memberCount+1, index%memberCount+1)
			router := topologyfile.RouterSpec{Name: name, Level: level, Group: group}
			address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1+len(spec.Routers)))
			if level == topology.Portal {
				router.UDP = []netip.AddrPort{address}
			} else {
				router.Address = address.String()
			}
			spec.Routers = append(spec.Routers, router)
		}
	}
	addGroups(topology.Lighthouse, shape.LighthouseGroups, topology.LighthouseGroupSize)
	addGroups(topology.Spine, shape.SpineGroups, shape.SpinesPerGroup)
	addGroups(topology.Relay, shape.Regions, shape.RelaysPerRegion)
	addGroups(topology.Portal, shape.Regions, shape.PortalsPerRegion)
	addHomes(spec, config)
	return spec
}

func drawKey(random *crypt.Random) (key crypt.Key) {
	random.Fill(key[:])
	return key
}

// GetWallTime returns the time that a correct wall clock shows.
func (n *Network) GetWallTime() time.Time { return wallClockOrigin.Add(n.now) }
