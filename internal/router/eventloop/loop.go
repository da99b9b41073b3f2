// Package eventloop drives a router's core and its link.Mesh with real sockets, on one goroutine.
//
// An iteration reads every ready socket, runs link.Mesh.Step and writes all output. No frame crosses
// a goroutine, and batches grow with the load: by themselves, and deliberately when CPUs are scarce.
package eventloop

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/erasure"
	"github.com/vanterra/mist/internal/router/linksetup"
	"github.com/vanterra/mist/internal/router/poll"
	"github.com/vanterra/mist/internal/router/walltime"
)

// maxTasks bounds the functions that wait for the loop.
const maxTasks = 1024

// Config configures a Loop.
type Config struct {
	View        *topology.View
	Credentials *pki.Credentials
	// ListenAddress is that of the link listener, and zero for a portal. SourceAddress is the local address
	// of dialed links. If it is zero, the kernel selects one.
	ListenAddress netip.AddrPort
	SourceAddress netip.Addr
	Random        *crypt.Random
	Metrics       *metrics.Set
	Logger        *slog.Logger
}

// Source is a socket that carries packets.
type Source interface {
	// ReadInput handles a bounded amount of waiting input.
	ReadInput() Input
	// FlushOutput ends every iteration.
	FlushOutput()
}

// Input describes one read of a socket.
type Input struct {
	ByteCount int
	// Wait is how long the input had been in the socket.
	Wait time.Duration
	// HasMore reports that the read stopped at its bound.
	HasMore bool
}

// Loop is the event loop of one router. Only Post, Call, Wake and NewConnector may be used by other
// goroutines while Run is running.
type Loop struct {
	// Mesh is the core's node.Network.
	Mesh *link.Mesh

	config   Config
	poller   *poll.Poller
	cpuMeter *poll.CPUMeter
	links    links
	sources  map[int]Source
	tasks    chan func()
	pacer    pacer
	// stopped is closed when Run returns.
	stopped chan struct{}
}

// New returns a Loop that is not yet running.
func New(config Config) (*Loop, error) {
	cpuMeter, err := poll.NewCPUMeter()
	if err != nil {
		return nil, err
	}
	poller, err := poll.New()
	if err != nil {
		cpuMeter.Close()
		return nil, err
	}
	l := &Loop{config: config, poller: poller, sources: make(map[int]Source), tasks: make(chan func(), maxTasks), stopped: make(chan struct{})}
	l.Mesh = link.NewMesh(link.Config{Transport: &l.links, ReadClock: l.links.readClock, Random: config.Random, Metrics: config.Metrics}, config.View)
	l.cpuMeter, l.pacer = cpuMeter, pacer{readUtilization: cpuMeter.ReadUtilization, level: config.View.Self.Level}
	if err := l.links.initialize(config, l); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// AddSource makes the loop serve source whenever descriptor is readable.
func (l *Loop) AddSource(descriptor int, source Source) error {
	if err := l.poller.Add(descriptor); err != nil {
		return err
	}
	l.sources[descriptor] = source
	return nil
}

// RemoveSource must precede the closing of a source's descriptor while the loop runs.
func (l *Loop) RemoveSource(descriptor int) {
	delete(l.sources, descriptor)
	_ = l.poller.Remove(descriptor) // Fails only for a descriptor that was not added.
}

// Run drives core until ctx ends or the core fails, and then closes every link.
func (l *Loop) Run(ctx context.Context, core node.Core) error {
	var isCancelled atomic.Bool
	defer context.AfterFunc(ctx, func() { isCancelled.Store(true); l.Wake() })()
	defer close(l.stopped)
	defer l.links.closeAll()
	var stack erasure.Stack
	stack.Erase(clock.Now(), clock.Never)
	for !isCancelled.Load() {
		for range len(l.tasks) {
			(<-l.tasks)()
		}
		next, err := l.Mesh.Step(core)
		if err != nil {
			return err
		}
		for _, source := range l.sources {
			source.FlushOutput()
		}
		now := clock.Now()
		stack.Erase(now, next)
		l.awaitInput(now, next)
	}
	return nil
}

// awaitInput reads the sockets that are ready by deadline, after any pause that the pacer asks for.
func (l *Loop) awaitInput(now, deadline clock.Time) {
	var paused, lateness time.Duration
	if resumeTime := l.pacer.getResumeTime(now, deadline); resumeTime > now {
		l.poller.Sleep(resumeTime)
		paused, now = resumeTime.Sub(now), clock.Now()
		lateness = now.Sub(resumeTime)
	}
	descriptors := l.poller.Wait(deadline)
	l.pacer.startIteration(now, clock.Now())
	for _, descriptor := range descriptors {
		var input Input
		if c := l.links.byDescriptor[descriptor]; c != nil {
			l.links.closeConnection(c, "closed by peer")
		} else if source := l.sources[descriptor]; source != nil {
			input = source.ReadInput()
		}
		// The pause is deliberate, and therefore no queueing delay.
		l.Mesh.ObserveInput(max(input.Wait-paused, lateness), input.ByteCount)
		l.pacer.hasBacklog = l.pacer.hasBacklog || input.HasMore
	}
}

// GetBatchPeriod returns the current period of the loop's iterations, or zero if it runs on demand.
func (l *Loop) GetBatchPeriod() time.Duration { return l.pacer.getPeriod() }

// GetIdleShare returns the value of node.Environment.GetIdleShare.
func (l *Loop) GetIdleShare() float64 { return l.pacer.idleShare }

// SetBacklogObserver lets the loop run less often on full CPUs while logins wait. It must be called before Run.
func (l *Loop) SetBacklogObserver(observer node.BacklogObserver) { l.pacer.observer = observer }

// Wake makes the loop run an iteration, and therefore the core's Advance. It does not block.
func (l *Loop) Wake() { l.poller.Wake() }

// Post queues task for the loop's goroutine. It blocks while the queue is full, and returns false if
// the loop has stopped or ctx has ended. A task that is queued when the loop stops does not run.
func (l *Loop) Post(ctx context.Context, task func()) bool {
	select {
	case l.tasks <- task:
		l.Wake()
		return true
	case <-l.stopped:
	case <-ctx.Done():
	}
	return false
}

// Call runs task on the loop's goroutine and reports whether it has completed. If it returns false
// because ctx ended, the task may still run.
func (l *Loop) Call(ctx context.Context, task func()) bool {
	completed := make(chan struct{})
	if !l.Post(ctx, func() { task(); close(completed) }) {
		return false
	}
	select {
	case <-completed:
		return true
	case <-l.stopped:
	case <-ctx.Done():
	}
	return false
}

// NewConnector starts to establish the loop's links. It takes over listener, which is nil for a portal.
func (l *Loop) NewConnector(listener net.Listener, clocks *walltime.NeighborClocks) *linksetup.Connector {
	return linksetup.NewConnector(linksetup.Config{
		Listener: listener, Clocks: clocks, SourceAddress: l.config.SourceAddress, Metrics: l.config.Metrics, Logger: l.config.Logger,
		RunOnLoop: func(task func()) { l.Call(context.Background(), task) }, AdoptLink: l.links.adopt,
	}, l.config.View, l.config.Credentials)
}

// SetCredentials installs a new view and keys, and closes the links of neighbors that they no
// longer accept.
func (l *Loop) SetCredentials(view *topology.View, credentials *pki.Credentials) {
	l.Mesh.SetView(view)
	l.links.setCredentials(credentials)
}

// Close releases the Loop. Run must have returned, or never have been called.
func (l *Loop) Close() {
	l.links.closeSockets()
	l.poller.Close()
	l.cpuMeter.Close()
}
