package link

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	testResolution = time.Millisecond
	testGroup      = topology.GroupID(1)
)

// testNetwork is one relay and a group of spines in virtual time.
type testNetwork struct {
	t       testing.TB
	elapsed time.Duration
	random  *rand.Rand
	relay   *testRouter
	spines  []*testRouter
}

// testRouter is a Mesh with its clock, its transport and a core that records frames.
type testRouter struct {
	*Mesh
	network *testNetwork
	id      topology.RouterID
	metrics *metrics.Set
	// Each frame extends busyTime by frameCost. The router does not run again before busyTime.
	clockOffset, frameCost, busyTime time.Duration
	isPaused                         bool
	nextStep                         clock.Time
	stepCount                        int
	inputs, outputs                  map[topology.RouterID]*testPipe
	frames                           []node.Frame
	closed                           []topology.RouterID
	closeCause                       CloseCause
}

// testPipe is one direction of a link.
type testPipe struct {
	// Each datagram takes delay plus up to jitter.
	delay, jitter     time.Duration
	loss, duplication float64
	// isCut holds the datagrams back.
	isCut bool
	// maxSize, unless zero, is the longest datagram that arrives.
	maxSize    int
	bottleneck *testBottleneck
	// chunks is in order of arrival.
	chunks                 []testChunk
	packetCount, byteCount int
}

// ipOverhead is the size of the IPv4 and UDP headers.
const ipOverhead = 28

type testChunk struct {
	arrival time.Duration
	data    []byte
}

// newTestNetwork connects one spine for each one-way delay. Every clock has another origin.
func newTestNetwork(t testing.TB, delays ...time.Duration) *testNetwork {
	n := &testNetwork{t: t, random: rand.New(rand.NewPCG(1, 2))}
	relay := topology.Router{ID: 100, Level: topology.Relay, Group: testGroup}
	var spines []topology.Router
	for index := range delays {
		spines = append(spines, topology.Router{ID: topology.RouterID(index + 1), Level: topology.Spine, Group: testGroup})
		n.spines = append(n.spines, n.newRouter(spines[index], relay))
	}
	n.relay = n.newRouter(relay, spines...)
	for index, spine := range n.spines {
		up, down := &testPipe{delay: delays[index]}, &testPipe{delay: delays[index]}
		n.relay.outputs[spine.id], spine.inputs[relay.ID], spine.outputs[relay.ID], n.relay.inputs[spine.id] = up, up, down, down
		spine.SetStatus(node.Status{Ready: true})
		require.True(t, n.relay.Connect(spine.id, &Session{}) && spine.Connect(relay.ID, &Session{}))
	}
	n.run(time.Second)
	return n
}

func (n *testNetwork) newRouter(self topology.Router, neighbors ...topology.Router) *testRouter {
	r := &testRouter{
		network: n, id: self.ID, metrics: metrics.NewSet(), clockOffset: time.Duration(self.ID) * time.Hour,
		inputs: map[topology.RouterID]*testPipe{}, outputs: map[topology.RouterID]*testPipe{},
	}
	config := Config{Transport: r, ReadClock: r.readClock, Random: crypt.NewSeededRandom([32]byte{byte(self.ID)}), Metrics: r.metrics}
	r.Mesh = NewMesh(config, &topology.View{Self: self, Neighbors: neighbors})
	return r
}

func (n *testNetwork) run(duration time.Duration) { n.runEach(duration, func() {}) }

// runEach calls action once per testResolution.
func (n *testNetwork) runEach(duration time.Duration, action func()) {
	for end := n.elapsed + duration; n.elapsed < end; n.elapsed += testResolution {
		action()
		n.relay.runStep()
		for _, spine := range n.spines {
			spine.runStep()
		}
	}
}

// runUntil returns how long it took for condition to hold.
func (n *testNetwork) runUntil(condition func() bool) time.Duration {
	start := n.elapsed
	for !condition() {
		require.Less(n.t, n.elapsed-start, time.Minute, "the condition never held")
		n.run(testResolution)
	}
	return n.elapsed - start
}

func (r *testRouter) readClock() clock.Time {
	return clock.Time(r.clockOffset + max(r.network.elapsed, r.busyTime))
}

func (r *testRouter) runStep() {
	if r.isPaused || r.busyTime > r.network.elapsed {
		return
	}
	for _, p := range r.peers {
		pipe := r.inputs[p.router.ID]
		for ; !pipe.isCut && len(pipe.chunks) > 0 && pipe.chunks[0].arrival <= r.network.elapsed; pipe.chunks = pipe.chunks[1:] {
			r.Receive(p.router.ID, pipe.chunks[0].data, r.network.elapsed-pipe.chunks[0].arrival)
			r.nextStep = 0
		}
	}
	if r.readClock() >= r.nextStep || slices.ContainsFunc(r.active, func(p *peer) bool { return p.hasChanged }) {
		r.nextStep, _ = r.Step(r)
		r.stepCount++
	}
}

func (r *testRouter) send(to *testRouter, class wire.Class, payload string) bool {
	return r.Send(to.id, class, r.readClock().Add(timing.FrameLifetime), []byte(payload))
}

func (r *testRouter) getCount(reason string) int { return r.metrics.GetLossCount(reason) }

func (r *testRouter) Write(to topology.RouterID, datagram []byte) {
	n, pipe, departure := r.network, r.outputs[to], r.network.elapsed
	require.LessOrEqual(n.t, len(datagram), MaxPacketSize)
	pipe.packetCount, pipe.byteCount = pipe.packetCount+1, pipe.byteCount+len(datagram)+ipOverhead
	if pipe.bottleneck != nil {
		var isAccepted bool
		departure, isAccepted = pipe.bottleneck.enqueuePacket(n.elapsed, len(datagram)+ipOverhead)
		if !isAccepted {
			return
		}
	}
	if n.random.Float64() < pipe.loss || pipe.maxSize > 0 && len(datagram) > pipe.maxSize {
		return
	}
	for isDelivered := true; isDelivered; isDelivered = n.random.Float64() < pipe.duplication {
		arrival := departure + pipe.delay + time.Duration(n.random.Int64N(int64(pipe.jitter)+1))
		index := sort.Search(len(pipe.chunks), func(index int) bool { return pipe.chunks[index].arrival > arrival })
		pipe.chunks = slices.Insert(pipe.chunks, index, testChunk{arrival, bytes.Clone(datagram)})
	}
}

// inject makes to receive an authentic packet with plaintext from r.
func (r *testRouter) inject(to *testRouter, plaintext []byte) {
	p := r.peersByID[to.id]
	to.Receive(r.id, p.sendKey.seal(slices.Grow(append(make([]byte, prefixSize), plaintext...), crypt.TagSize), 0, p.nextNumber), 0)
	p.nextNumber++
	_, _ = to.Step(to)
}

func (r *testRouter) Close(id topology.RouterID, cause CloseCause) {
	r.closed, r.closeCause = append(r.closed, id), cause
}

func (r *testRouter) HandleFrame(_ clock.Time, frame node.Frame) {
	frame.Payload = bytes.Clone(frame.Payload)
	r.frames = append(r.frames, frame)
	r.busyTime = max(r.busyTime, r.network.elapsed) + r.frameCost
}

func (r *testRouter) Advance(clock.Time) (clock.Time, error) { return clock.Never, nil }

func (r *testRouter) SetView(clock.Time, *topology.View) {}
