package simnet

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"time"

	"github.com/vanterra/mist/internal/crypt"
	"github.com/vanterra/mist/internal/handle"
	"github.com/vanterra/mist/internal/topology"
)

// wallClockOrigin is the wall-clock time at which every network is created.
var wallClockOrigin = time.Date(2030, time.January, 1, 12, 0, 0, 0, time.UTC)

// deployment is what an authority holds: the topology and every key.
type deployment struct {
	*topology.Network
	authority  ed25519.PrivateKey
	directory  *topology.Directory
	keyrings   map[groupName]*handle.Keyring
	staticKeys map[topology.RouterID]crypt.Key
}

type groupName struct {
	level topology.Level
	id    topology.GroupID
}

func newDeployment(shape topology.Shape, random *crypt.Random) *deployment {
	seed := drawKey(random)
	d := &deployment{
		Network:    must(topology.Resolve(newSpec(shape), nil)),
		authority:  ed25519.NewKeyFromSeed(seed[:]),
		keyrings:   map[groupName]*handle.Keyring{},
		staticKeys: map[topology.RouterID]crypt.Key{},
	}
	d.Authorities, d.DirectoryVersion = []ed25519.PublicKey{d.authority.Public().(ed25519.PublicKey)}, d.Version
	for index := range d.Groups {
		group := &d.Groups[index]
		secret := handle.Secret{Generation: 1, ExchangeSeed: drawKey(random), Chain: drawKey(random), Epoch: 1}
		group.Key.Generation, group.Key.PublicKey = secret.Generation, crypt.NewPrivateKey(secret.ExchangeSeed).Public
		keyring := &handle.Keyring{}
		d.keyrings[groupName{group.Level, group.Key.ID}] = must(keyring, keyring.Load([]handle.Secret{secret}, secret.Generation, secret.Epoch))
	}
	for index := range d.Nodes {
		if node := &d.Nodes[index]; node.Level == topology.Portal {
			d.staticKeys[node.ID] = drawKey(random)
			node.StaticKey = [32]byte(crypt.NewNoiseKey(d.staticKeys[node.ID]).Public)
		}
	}
	d.directory = d.GetDirectory()
	return d
}

// newSpec names each router LEVEL-GROUP-MEMBER. The names of topology.LoadSpec are random, so a seed
// would not replay its trace.
func newSpec(shape topology.Shape) *topology.Spec {
	spec := &topology.Spec{Source: "simnet", TestNetwork: true}
	spec.HandleEpoch.Duration = topology.DefaultHandleEpoch
	addGroups := func(level topology.Level, groupCount, memberCount int) {
		for index := range groupCount * memberCount {
			group := fmt.Sprintf("%s-%d", max(level, topology.Relay), index/memberCount+1)
			name := fmt.Sprintf("%s-%d-%d", level, index/memberCount+1, index%memberCount+1)
			router := topology.RouterSpec{Name: name, Level: level, Group: group}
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
	return spec
}

func drawKey(random *crypt.Random) (key crypt.Key) {
	random.Fill(key[:])
	return key
}
