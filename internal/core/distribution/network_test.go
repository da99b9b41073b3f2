package distribution

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	oneWayDelay                  = 100 * time.Millisecond
	regionCount                  = 3
	regionPartSize, corePartSize = 100 << 10, 500 << 10
)

var signer = topology.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))

// network runs Distributors on virtual time, over ordered links.
type network struct {
	tb       testing.TB
	random   *crypt.Random
	now      clock.Time
	routers  []*router
	inFlight []transmission
	// filter may change a message, or drop it by returning false.
	filter func(from, to *router, m *message) bool
	// checkInvariants runs after every tick.
	checkInvariants func()
	// isCut separates homeRegion, with its home, from all other routers.
	isCut bool
	// downLinks holds the pairs of routers that have no connection, in either order.
	downLinks map[[2]*router]bool
	sentBytes map[[2]*router]int
}

type transmission struct {
	from, to *router
	arrival  clock.Time
	payload  []byte
}

// router is the node.Network, the level's node.Core and the Driver of one Distributor.
type router struct {
	node.Network
	topology.Router
	network *network
	// distributor is nil while the router is down.
	distributor *Distributor
	isCutOff    bool
	sendDelay   time.Duration
	// The disk is slow: it serves pending and isStageRequested at diskTime.
	pending          []*document.Document
	isStageRequested bool
	diskTime         clock.Time

	documents      [topology.DocumentKindCount]*document.Document
	stage          topology.Stage
	activationTime clock.Time
}

func newNetwork(tb testing.TB, seed byte) *network {
	n := &network{tb: tb, random: crypt.NewSeededRandom([32]byte{seed}), now: clock.Time(time.Hour), sentBytes: map[[2]*router]int{}}
	n.filter, n.checkInvariants = func(_, _ *router, _ *message) bool { return true }, func() {}
	for level, counts := range [][2]int{topology.Portal: {regionCount, 4}, topology.Relay: {regionCount, 3}, topology.Spine: {2, 3}, topology.Lighthouse: {2, 3}} {
		for index := range counts[0] * counts[1] {
			self := topology.Router{ID: topology.RouterID(len(n.routers) + 1), Level: topology.Level(level), Group: topology.GroupID(index/counts[1] + 1), PublicKey: [32]byte{1}}
			n.routers = append(n.routers, &router{Router: self, network: n, stage: topology.StageComplete})
		}
	}
	for _, r := range n.routers {
		r.start()
	}
	return n
}

func (n *network) listRouters(level topology.Level) []*router {
	return slices.DeleteFunc(slices.Clone(n.routers), func(r *router) bool { return r.Level != level })
}

func (n *network) signDocument(kind topology.DocumentKind, version uint64) *document.Document {
	parts := []document.Part{{Audience: topology.Audience{Level: topology.Lighthouse}, Contents: make([]byte, corePartSize)}}
	for region := topology.GroupID(1); region <= regionCount && kind == topology.KindTopology; region++ {
		parts = append(parts, document.Part{Audience: topology.Audience{Level: topology.Relay, Group: region}, Contents: make([]byte, regionPartSize)})
	}
	for _, part := range parts {
		n.random.Fill(part.Contents)
	}
	signed, err := document.Sign(signer, kind, version, parts)
	require.NoError(n.tb, err)
	return signed
}

func (n *network) runTick() {
	n.now = n.now.Add(timing.DistributionTick)
	for ; len(n.inFlight) > 0 && n.inFlight[0].arrival <= n.now; n.inFlight = n.inFlight[1:] {
		if next := n.inFlight[0]; next.from.GetPeer(next.to.ID).Connected {
			next.to.distributor.HandleFrame(n.now, node.Frame{From: &next.from.Router, Payload: next.payload})
		}
	}
	for _, r := range n.routers {
		if r.distributor != nil {
			r.serveDisk()
			_, _ = r.distributor.Advance(n.now)
		}
	}
	n.checkInvariants()
}

func (n *network) runFor(duration time.Duration) {
	for end := n.now.Add(duration); n.now < end; {
		n.runTick()
	}
}

// runUntilAll requires that every connected router meets condition within timeout.
func (n *network) runUntilAll(timeout time.Duration, condition func(*router) bool) {
	n.tb.Helper()
	for end := n.now.Add(timeout); ; n.runTick() {
		index := slices.IndexFunc(n.routers, func(r *router) bool { return r.isReachable() && !condition(r) })
		if index < 0 {
			return
		} else if n.now >= end {
			r := n.routers[index]
			n.tb.Fatalf("after %s, %s %d has version %d in round %d", timeout, r.Level, r.ID, r.getVersion(), r.distributor.rollout.round)
		}
	}
}

func hasVersion(version uint64) func(*router) bool {
	return func(r *router) bool { return r.getVersion() == version }
}

func hasCompleted(version uint64) func(*router) bool {
	return func(r *router) bool { return r.getVersion() == version && r.stage == topology.StageComplete }
}

func (n *network) countBytes(isCounted func(from, to *router) bool) (byteCount int) {
	for link, count := range n.sentBytes {
		if isCounted(link[0], link[1]) {
			byteCount += count
		}
	}
	return byteCount
}

func (r *router) isReachable() bool  { return r.distributor != nil && !r.isCutOff }
func (r *router) getVersion() uint64 { return max(1, r.documents[topology.KindTopology].GetVersion()) }

func (r *router) getView() *topology.View {
	view := &topology.View{Version: r.getVersion(), Self: r.Router, Authorities: []ed25519.PublicKey{signer.GetPublicKey()}, HandleEpoch: 24 * time.Hour}
	for _, other := range r.network.routers {
		if r.IsNeighbor(&other.Router) {
			view.Neighbors = append(view.Neighbors, other.Router)
		}
	}
	return view
}

func (r *router) start() {
	environment := node.Environment{Network: r, Random: r.network.random, Metrics: metrics.NewSet(), Logger: slog.New(slog.DiscardHandler)}
	var enforcer node.RevocationEnforcer
	if r.getView().Self.Level == topology.Lighthouse {
		enforcer = r
	}
	r.distributor, r.pending = New(environment, r.getView(), r, enforcer, r), nil
	r.distributor.SetStage(r.stage)
	for _, stored := range r.documents {
		if stored != nil {
			r.distributor.SetDocument(stored)
		}
	}
}

func (r *router) serveDisk() {
	if len(r.pending) == 0 && !r.isStageRequested {
		return
	} else if r.diskTime == 0 {
		r.diskTime = r.network.now.Add(time.Duration(r.network.random.IntN(300)) * time.Millisecond)
	}
	if r.network.now < r.diskTime {
		return
	}
	for _, downloaded := range r.pending {
		stored, err := document.Parse(downloaded.Encode(), r.getView())
		require.NoError(r.network.tb, err, "the driver got a document that is incomplete or not authentic")
		if stored.Version <= r.documents[stored.Kind].GetVersion() {
			continue
		}
		r.documents[stored.Kind] = stored
		if stored.Kind == topology.KindTopology {
			r.distributor.SetView(r.network.now, r.getView())
			r.stage = topology.StageInstalled
		}
		r.distributor.SetDocument(stored)
	}
	if r.stage == topology.StageInstalled {
		r.activationTime = r.network.now
	}
	r.stage, r.pending, r.isStageRequested, r.diskTime = max(r.stage, r.distributor.GetSafeStage()), nil, false, 0
	r.distributor.SetStage(r.stage)
}

func (r *router) StoreDocument(downloaded *document.Document) {
	r.pending = append(r.pending, downloaded)
}
func (r *router) RequestStage() { r.isStageRequested = true }

func (r *router) SetAwaitingRevocations(bool) {}
func (r *router) HasLease(clock.Time) bool    { return true }

// GetCommittedListVersion makes every lighthouse commit its list at once.
func (r *router) GetCommittedListVersion() uint64 {
	return r.documents[topology.KindRevocations].GetVersion()
}

func (r *router) HandleFrame(clock.Time, node.Frame)     {}
func (r *router) SetView(clock.Time, *topology.View)     {}
func (r *router) Advance(clock.Time) (clock.Time, error) { return clock.Never, nil }

func (r *router) GetPeer(id topology.RouterID) node.Peer {
	other := r.network.routers[id-1]
	isDown := r.network.downLinks[[2]*router{r, other}] || r.network.downLinks[[2]*router{other, r}]
	return node.Peer{Connected: !isDown && r.isReachable() && other.isReachable() && (!r.network.isCut || r.isInHomeRegion() == other.isInHomeRegion()), SendDelay: r.sendDelay}
}

func (r *router) Send(id topology.RouterID, _ wire.Class, _ clock.Time, payload []byte) bool {
	var m message
	if !IsMessage(&node.Frame{Payload: payload}) || !m.parse(payload) {
		r.network.tb.Fatalf("message %x does not parse", payload)
	}
	if to := r.network.routers[id-1]; r.network.filter(r, to, &m) {
		r.sendPayload(to, slices.Concat(payload[:len(payload)-len(codec.SkipOptions(payload))], m.encode()))
	}
	return true
}

func (r *router) sendMessage(to *router, m *message) { r.sendPayload(to, m.encode()) }

func (r *router) sendPayload(to *router, payload []byte) {
	n := r.network
	n.inFlight = append(n.inFlight, transmission{r, to, n.now.Add(oneWayDelay), payload})
	n.sentBytes[[2]*router{r, to}] += len(payload)
}

func (*router) SetRolloutState(bool, func(topology.RouterID) bool) {}
