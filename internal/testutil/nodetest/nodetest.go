// Package nodetest runs one router core against a scripted network.
package nodetest

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Sent is one frame that the core sent.
type Sent struct {
	To       topology.RouterID
	Class    wire.Class
	Deadline clock.Time
	Payload  []byte
}

// Network implements node.Network. Tests set its exported fields.
type Network struct {
	View       *topology.View
	Peers      map[topology.RouterID]node.Peer
	QueueDelay time.Duration
	Stalling   bool
	Status     node.Status
	sent       []Sent
	metrics    *metrics.Set
	// isDiscarding makes Send count frames without copying them.
	isDiscarding   bool
	discardedCount int
}

// NewNetwork returns a network in which every neighbor is healthy and ready.
func NewNetwork(self topology.Router, neighbors ...topology.Router) *Network {
	network := &Network{View: &topology.View{Self: self, Neighbors: neighbors}, Peers: map[topology.RouterID]node.Peer{}, metrics: metrics.NewSet()}
	for _, neighbor := range neighbors {
		network.Peers[neighbor.ID] = node.Peer{Status: node.Status{Ready: true}, Connected: true, Healthy: true}
	}
	return network
}

// NewEnvironment returns a deterministic environment on the network.
func (n *Network) NewEnvironment() node.Environment {
	return node.Environment{
		Network: n, Random: crypt.NewSeededRandom([32]byte{byte(n.View.Self.ID)}), Metrics: n.metrics,
		Logger: slog.New(slog.DiscardHandler), ReadWallClock: time.Now,
	}
}

// Send implements node.Network.
func (n *Network) Send(to topology.RouterID, class wire.Class, deadline clock.Time, payload []byte) bool {
	if n.isDiscarding {
		n.discardedCount++
	} else if n.Peers[to].Connected {
		n.sent = append(n.sent, Sent{to, class, deadline, slices.Clone(payload)})
	}
	return n.Peers[to].Connected
}

// Select implements node.Network with the first connected member.
func (n *Network) Select(level topology.Level, group topology.GroupID, _ node.Policy) (topology.RouterID, bool) {
	for _, neighbor := range n.View.Neighbors {
		if neighbor.Level == level && neighbor.Group == group && n.Peers[neighbor.ID].Connected {
			return neighbor.ID, true
		}
	}
	return 0, false
}

// SelectRoute implements node.Network with the first connected member, and no detour.
func (n *Network) SelectRoute(destination node.Destination, policy node.Policy) (node.Route, bool) {
	for _, neighbor := range n.View.Neighbors {
		if node.GetDestination(&neighbor) == destination && n.Peers[neighbor.ID].Connected {
			return node.Route{Neighbor: neighbor.ID, Destination: destination, Policy: policy}, true
		}
	}
	return node.Route{}, false
}

// Forward implements node.Network.
func (n *Network) Forward(route node.Route, class wire.Class, deadline clock.Time, payload []byte) bool {
	return n.Send(route.Neighbor, class, deadline, payload)
}

// GetPeer implements node.Network.
func (n *Network) GetPeer(id topology.RouterID) node.Peer { return n.Peers[id] }

// SetStatus implements node.Network.
func (n *Network) SetStatus(status node.Status) { n.Status = status }

// SetDegraded implements node.Network. Selection ignores it.
func (*Network) SetDegraded(topology.RouterID, bool) {}

// GetQueueDelay implements node.Network.
func (n *Network) GetQueueDelay() time.Duration { return n.QueueDelay }

// GetConfirmationTime implements node.Network.
func (n *Network) GetConfirmationTime() clock.Time { return clock.Never }

// TakeSent returns and forgets the frames sent so far.
func (n *Network) TakeSent() []Sent {
	sent := n.sent
	n.sent = nil
	return sent
}

// TakeOne returns the only frame sent so far.
func (n *Network) TakeOne(t testing.TB) Sent {
	t.Helper()
	sent := n.TakeSent()
	require.Len(t, sent, 1)
	return sent[0]
}

// RequireNoAllocation fails unless handleFrame sends a frame and allocates nothing, so that it leaves no
// copy in garbage-collected memory. The frames are discarded.
func (n *Network) RequireNoAllocation(t testing.TB, handleFrame func()) {
	t.Helper()
	const runCount = 5
	n.isDiscarding, n.discardedCount = true, 0
	require.Zero(t, testing.AllocsPerRun(runCount, handleFrame), "allocations per frame")
	require.Greater(t, n.discardedCount, runCount, "frames sent")
	n.isDiscarding = false
}

// GetCount returns the number of drops and refusals counted for reason.
func (n *Network) GetCount(t testing.TB, reason string) int {
	t.Helper()
	return n.metrics.GetLossCount(reason)
}

// NewKeyring returns the keyring of a fixed secret, and its HPKE public key of generation 0.
func NewKeyring(t testing.TB) (*handle.Keyring, [32]byte) {
	t.Helper()
	keyring, secret := new(handle.Keyring), handle.Secret{ExchangeSeed: crypt.Key{1}, Chain: crypt.Key{2}}
	require.NoError(t, keyring.Load([]handle.Secret{secret}, 0, 1))
	return keyring, crypt.NewPrivateKey(secret.ExchangeSeed).Public
}

// GetStallDelay implements node.Network.
func (*Network) GetStallDelay() time.Duration { return 0 }

// IsStalling implements node.Network.
func (n *Network) IsStalling() bool { return n.Stalling }

// SetRolloutState implements node.KeyMonitor.
func (*Network) SetRolloutState(bool, func(topology.RouterID) bool) {}

// HasStaleKeys implements node.KeyMonitor.
func (*Network) HasStaleKeys() bool { return false }

// GetClockDispute implements node.ClockMonitor.
func (*Network) GetClockDispute() node.ClockDispute { return node.ClockDispute{} }
