// Package router runs one router: it joins a bundle, a core, the event loop and the listeners, and
// provides reload, updates, key rotation, drain and the admin endpoints.
//
// The event loop's goroutine owns the core, the mesh and the keyring. The control goroutine owns the
// bundle and does all file I/O, so neither a reload nor a key rotation stalls traffic.
package router

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/core/distribution"
	"github.com/vanterra/mist/internal/core/keyclock"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/portal"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/acme"
	"github.com/vanterra/mist/internal/router/erasure"
	"github.com/vanterra/mist/internal/router/eventloop"
	"github.com/vanterra/mist/internal/router/linksetup"
	"github.com/vanterra/mist/internal/router/phonenet"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/router/storage"
	"github.com/vanterra/mist/internal/router/walltime"
)

var (
	errPanic   = errors.New("the router stopped after a panic; its log has the stack")
	errStopped = errors.New("the router is stopping")
)

// Options is what a Router needs besides its bundle.
type Options struct {
	// Version is that of the software.
	Version   string
	LogOutput io.Writer
	// readSystemClock replaces time.Now in tests.
	readSystemClock func() time.Time
}

// Router is one router of any level.
type Router struct {
	options  Options
	logLevel slog.LevelVar
	logger   *slog.Logger
	metrics  *metrics.Set
	gauges   gauges
	// startConfig is the configuration with which the sockets were bound.
	startConfig bundle.Config
	// configuration is replaced as a whole, by the control goroutine only.
	configuration atomic.Pointer[configuration]

	loop           *eventloop.Loop
	core           node.Core
	keyring        handle.Keyring
	wallClock      walltime.Clock
	neighborClocks walltime.NeighborClocks
	// directoryServer is the core of a portal or relay, enforcer that of a lighthouse, and isIsolated asks that of a portal or spine. Otherwise they are nil.
	directoryServer node.DirectoryServer
	enforcer        node.RevocationEnforcer
	isIsolated      func() bool

	environment node.Environment
	// distributor wraps core, and keyClock wraps distributor unless the router is a portal. The event loop runs outerCore, the last of them.
	distributor *distribution.Distributor
	keyClock    *keyclock.Clock
	outerCore   node.Core
	mailbox     distributionMailbox
	documents   [topology.DocumentKindCount]heldDocument
	revocations installedRevocations
	// drainCore starts the core's own part of a drain.
	drainCore func()
	// reportMove is nil unless the router is a lighthouse.
	reportMove func() *status.Move
	// replica and worker are nil below the lighthouses.
	replica *registry.Replica
	worker  *eventloop.Worker
	// portal and sockets are nil above the lowest level.
	portal  *portal.Portal
	sockets *phonenet.Sockets
	// snapshotFiles does not change after New.
	snapshotFiles []*storage.SnapshotFile
	// acmeManager is nil unless the portal obtains its certificate itself.
	acmeManager *acme.Manager

	linkListener, adminListener net.Listener
	connector                   *linksetup.Connector
	services                    serviceMonitor
	// closers release resources, last first.
	closers []func()

	// keyTime is the latest time by which keyClock has retired keys. The event loop stores it, and signals keyTimeChanged.
	keyTime        atomic.Pointer[time.Time]
	keyTimeChanged chan struct{}
	// epoch is that of the keyring, and lastWarning the time of the last certificate warning.
	epoch       uint64
	lastWarning time.Time

	controlTasks   chan func(context.Context)
	drainRequested chan struct{}
	isDraining     atomic.Bool
}

// configuration is everything that a reload replaces.
type configuration struct {
	*bundle.Bundle
	webSocketCertificate *tls.Certificate
	// addressErr tells which of the topology's addresses the router's sockets cannot serve or dial.
	addressErr error
	// reloadErr tells why the last reload was refused.
	reloadErr error
	// documentVersions holds the version of each kind of update, and updateErr why one is not stored or installed.
	documentVersions map[string]uint64
	updateErr        error
	// installTime is when this process first ran the topology version.
	installTime time.Time
}

// New binds the listeners and loads the stored state. Run releases them.
func New(loaded *bundle.Bundle, options Options) (*Router, error) {
	r := &Router{options: options, metrics: metrics.NewSet(), controlTasks: make(chan func(context.Context)), drainRequested: make(chan struct{})}
	r.wallClock.ReadSystemClock = time.Now
	if options.readSystemClock != nil {
		r.wallClock.ReadSystemClock = options.readSystemClock
	}
	r.logLevel.Set(loaded.Config.LogLevel)
	r.logger = logging.New(options.LogOutput, &r.logLevel).With(logging.KeyRouter, loaded.View.Self.Name)
	if err := r.initialize(loaded); err != nil {
		r.release()
		return nil, err
	}
	if loaded.RefusedUpdate != nil {
		r.recordReloadFailure(loaded.RefusedUpdate)
	}
	return r, nil
}

func (r *Router) initialize(loaded *bundle.Bundle) (err error) {
	certificate, err := loadWebSocketCertificate(loaded)
	if err != nil {
		return err
	}
	r.startConfig = loaded.Config
	r.acmeManager = r.newACMEManager()
	r.configuration.Store(&configuration{Bundle: loaded, webSocketCertificate: certificate, addressErr: r.checkAddresses(loaded), installTime: time.Now()})
	r.loadDocuments(loaded.View)
	r.gauges = newGauges(r.metrics, &loaded.View.Self, r.options.Version)
	r.gauges.registry.MustRegister(&r.services)
	listen := loaded.Config.Listen
	r.keyTime.Store(new(time.Time)) // The keyring starts with the oldest keys of the bundle.
	r.keyTimeChanged = make(chan struct{}, 1)
	if err := errors.Join(r.listen(&r.adminListener, "listen.admin", listen.Admin), r.listen(&r.linkListener, "listen.link", listen.Link),
		loaded.LoadKeyring(&r.keyring, time.Time{})); err != nil {
		return err
	}
	random := crypt.NewRandom()
	r.loop, err = eventloop.New(eventloop.Config{
		View: loaded.View, Credentials: loaded.Credentials, ListenAddress: listen.Link, SourceAddress: loaded.Config.SourceAddress,
		Random: random, Metrics: r.metrics, Logger: r.logger,
	})
	if err != nil {
		return err
	}
	r.closers = append(r.closers, r.loop.Close)
	mesh := r.loop.Mesh
	disputeMonitor := walltime.NewDisputeMonitor(&r.wallClock, &r.neighborClocks, func() *topology.View { return r.configuration.Load().View }, mesh.GetTime)
	r.environment = node.Environment{
		Network: monitoredNetwork{mesh, disputeMonitor}, Random: random, Metrics: r.metrics, Logger: r.logger,
		ReadWallClock: func() time.Time { return r.wallClock.ReadTimeAt(mesh.GetTime()) }, GetBatchPeriod: r.loop.GetBatchPeriod,
		GetIdleShare: r.loop.GetIdleShare,
	}
	return r.createCore(loaded, r.environment)
}

func (r *Router) release() {
	for _, closer := range slices.Backward(r.closers) {
		closer()
	}
}

// Run serves until a drain completes, ctx ends or the core fails, and then releases everything.
func (r *Router) Run(ctx context.Context) error {
	defer r.release()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	current := r.configuration.Load()
	r.logger.Info("router started", "topology_version", current.View.Version)
	r.logLimits(current.Config.Listen.WebSocket.IsValid())
	r.connector = r.loop.NewConnector(r.linkListener, &r.neighborClocks)
	r.mailbox.signal = make(chan struct{}, 1)
	r.distributor = distribution.New(r.environment, current.View, r.core, r.enforcer, &r.mailbox)
	r.distributor.SetStage(current.Stage)
	if r.revocations.version > 0 { // A lighthouse that starts at the same time relies on the first announcement.
		r.distributor.SetDocument(r.documents[topology.KindRevocations].Document)
	}
	r.distributor.ExchangeClocks(r.wallClock.ReadSystemClock, r.neighborClocks.RecordTime)
	r.outerCore = r.distributor
	r.addKeyClock(current.Bundle)

	var goroutines sync.WaitGroup
	goroutines.Go(func() { r.runControl(ctx) })
	goroutines.Go(func() { erasure.RunCollections(ctx, timing.RouterCollectionInterval) })
	goroutines.Go(func() { r.awaitDrain(ctx); stop() })
	if current.View.Self.Level == topology.Lighthouse {
		goroutines.Go(func() { r.monitorServices(ctx) })
		// After a panic in a task, the event loop runs the same code for that frame.
		goroutines.Go(func() { _ = r.runRecovered(func() error { r.worker.Run(ctx); return nil }) })
	}
	if r.adminListener != nil {
		goroutines.Go(func() { r.serveAdmin(ctx) })
	}
	if r.sockets != nil {
		goroutines.Go(func() { r.sockets.ServeWebSocket(ctx, r.selectCertificate) })
		if r.acmeManager != nil {
			goroutines.Go(func() { r.acmeManager.Run(ctx) })
		}
	}
	err := r.runRecovered(func() error { return r.loop.Run(ctx, r.outerCore) })
	stop()
	goroutines.Wait()
	r.connector.Close()
	r.logger.Info("router stopped")
	return err
}

// runRecovered logs a panic of run without its values, and returns errPanic for it.
func (r *Router) runRecovered(run func() error) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			logging.LogPanic(r.logger, recovered)
			err = errPanic
		}
	}()
	return run()
}
