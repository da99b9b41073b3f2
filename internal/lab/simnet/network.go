// Package simnet is a single-threaded, in-memory network in virtual time. It runs the production cores
// of all four router levels, the registry, the link protocol and phones, with real cryptography. Only
// sockets, link handshakes, disks and clocks are simulated. A seed determines every byte of a run.
//
// A race is a short script:
//
//	network := simnet.Start(t, simnet.Config{})
//	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
//	network.Register(alice, bob)
//	invites := network.Hold(simnet.SentBy(alice), simnet.AtHop(simnet.SpineToRelay))
//	call := alice.Call(bob)
//	network.WaitUntil(invites.HasMatched)
//	bob.Roam(2)
//	network.Run(10 * time.Second)
//	invites.Release()
//
// Methods panic on a script that cannot happen, such as an action of a paused phone.
package simnet

import (
	"cmp"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// DefaultShape has two groups at every level and a spare portal in each region.
var DefaultShape = topologyfile.Shape{
	LighthouseGroups: 2, SpineGroups: 2, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 3,
}

// DefaultConditions is a lossless network without jitter.
var DefaultConditions = Conditions{
	AccessDelay: 10 * time.Millisecond, LinkDelay: 2 * time.Millisecond, SyncDelay: time.Millisecond, NATTimeout: 30 * time.Second,
}

// Config describes a network. The zero value is valid.
type Config struct {
	Seed uint64
	// Shape defaults to DefaultShape. Groups and regions are numbered from 1.
	Shape topologyfile.Shape
	// Homes lists the regional homes. Their groups are numbered after the global ones, in this order.
	Homes []HomeShape
	// HandleEpoch defaults to topologyfile.DefaultHandleEpoch.
	HandleEpoch time.Duration
	// DistributesUpdates runs the routers' distributors, which Router.Submit needs.
	DistributesUpdates bool
	// Trace, if set, receives a line for every action, fault, phone event, log record and message.
	Trace io.Writer
	// MaxTrafficSize, if set, makes the network panic when the messages total that many bytes. It ends a run
	// in which cores answer each other in an endless loop.
	MaxTrafficSize int
}

// Conditions is the behavior of the simulated hardware. Each delay is one way, and its jitter is a
// uniformly distributed addition to it.
type Conditions struct {
	// AccessDelay, AccessJitter, Loss and Duplication apply to each packet between a phone and a portal.
	AccessDelay, AccessJitter time.Duration
	Loss, Duplication         float64
	// NATTimeout is how long a phone's packet keeps its NAT open for packets from that portal.
	NATTimeout time.Duration
	// LinkDelay, LinkJitter and LinkLoss apply to each datagram between routers.
	LinkDelay, LinkJitter time.Duration
	LinkLoss              float64
	// SyncDelay and SyncJitter are the duration of an fsync.
	SyncDelay, SyncJitter time.Duration
}

// Network is one simulated world. It is not safe for concurrent use.
type Network struct {
	// PushGateways are those of the global home.
	PushGateways [pushGatewayCount]PushGateway
	// Conditions starts as DefaultConditions, and may be changed at any time.
	Conditions Conditions
	// Routers is ordered by ID, from the lighthouses down to the portals.
	Routers []*Router
	Phones  []*Phone
	// Identities and Calls are in order of creation.
	Identities []*Identity
	Calls      []*Call
	// ClockStops holds the duration of every stop of a clock that has ended.
	ClockStops []time.Duration

	scheduler
	config Config
	// routerRandom serves the links and disks of routers, so that their traffic does not shift the draws of phones.
	random, routerRandom *rand.Rand
	// test is nil unless Start created the network.
	test TestingT

	deployment      *deployment
	phonesByAddress map[netip.AddrPort]*Phone
	// expectedFrames maps each signaling frame that was sent to its message.
	expectedFrames map[frameKey]*Message
	// framePackets holds the first transmission of each packet that carries a frame.
	framePackets    map[string]*Message
	callsByID       map[phone.CallID]*Call
	lastIncarnation uint64

	regionalPushGateways map[topology.Home]*[pushGatewayCount]PushGateway
	cuts                 []*Cut

	freeInputs   []*linkInput
	rules        []*Rule
	partitions   []*Partition
	degradations []*Degradation
	uplinks      map[topology.GroupID]*Uplink
	// cause is the message that a core is handling now, if any.
	cause                     *Message
	messageCount, trafficSize int

	observers  []Observer
	symbols    history.Symbols
	history    []history.Event
	pushes     []recordedPush
	violations []Violation
	// stoppedCounts holds the counters of the router processes that have ended.
	stoppedCounts map[string]int
}

// New returns a network whose routers have just been started.
func New(config Config) *Network {
	config.Shape, config.HandleEpoch = cmp.Or(config.Shape, DefaultShape), cmp.Or(config.HandleEpoch, topologyfile.DefaultHandleEpoch)
	n := &Network{
		Conditions:      DefaultConditions,
		config:          config,
		random:          rand.New(rand.NewPCG(config.Seed, 0)),
		routerRandom:    rand.New(rand.NewPCG(config.Seed, 2)),
		phonesByAddress: map[netip.AddrPort]*Phone{},
		framePackets:    map[string]*Message{},
		expectedFrames:  map[frameKey]*Message{},
		stoppedCounts:   map[string]int{},
		callsByID:       map[phone.CallID]*Call{},
	}
	// A script may fail anything at any time, so its whole duration is one fault.
	n.recordNote(history.KindFault, "script")
	n.deployment = newDeployment(&config, n.newRandom())
	for index := range n.deployment.Nodes {
		n.Routers = append(n.Routers, newRouter(n, &n.deployment.Nodes[index]))
	}
	for _, router := range n.Routers {
		router.Restart()
	}
	return n
}

// GetRouter returns the router with id.
func (n *Network) GetRouter(id topology.RouterID) *Router { return n.Routers[id-1] }

// GetLevel returns the routers of a level.
func (n *Network) GetLevel(level topology.Level) []*Router {
	return slices.DeleteFunc(slices.Clone(n.Routers), func(router *Router) bool { return router.Level != level })
}

// GetGroup returns the members of a group. The group of a portal or relay is its region.
func (n *Network) GetGroup(level topology.Level, group topology.GroupID) []*Router {
	return slices.DeleteFunc(n.GetLevel(level), func(router *Router) bool { return router.Group != group })
}

// GetLeader returns a running, unpaused lighthouse of group that accepts registrations, or nil.
func (n *Network) GetLeader(group topology.GroupID) *Router {
	for _, router := range n.GetGroup(topology.Lighthouse, group) {
		if router.IsRunning() && !router.IsPaused() && router.GetReplica().IsLeader() {
			return router
		}
	}
	return nil
}

// IsReady reports whether every running router is ready and every lighthouse group has a leader.
func (n *Network) IsReady() bool {
	return !slices.ContainsFunc(n.Routers, func(router *Router) bool {
		return router.IsRunning() && !router.IsReady() || router.Level == topology.Lighthouse && n.GetLeader(router.Group) == nil
	})
}

// newRandom returns a core's own generator, so that its draws do not shift those of the network.
func (n *Network) newRandom() *crypt.Random {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], n.random.Uint64())
	return crypt.NewSeededRandom(seed)
}

func drawDelay(random *rand.Rand, delay, jitter time.Duration) time.Duration {
	return delay + time.Duration(random.Int64N(int64(jitter)+1))
}

// must unwraps the result of a call that fails only on input that the simulation never generates.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
