package router

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/core/lighthouse"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/portal"
	"github.com/vanterra/mist/internal/core/relay"
	"github.com/vanterra/mist/internal/core/spine"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/phonenet"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/router/storage"
	"github.com/vanterra/mist/internal/router/walltime"
)

// spineSnapshotFile is in a spine's data directory.
const spineSnapshotFile = "spine.snapshot"

// monitoredNetwork is the node.Network of a router's core.
type monitoredNetwork struct {
	*link.Mesh
	*walltime.DisputeMonitor
}

func (r *Router) createCore(loaded *bundle.Bundle, environment node.Environment) error {
	r.drainCore = func() {}
	switch loaded.View.Self.Level {
	case topology.Portal:
		return r.createPortal(loaded, environment)
	case topology.Relay:
		core := relay.New(environment, loaded.View, &r.keyring)
		r.core, r.directoryServer = core, core
		r.loop.SetBacklogObserver(core)
		r.installDirectory(loaded)
	case topology.Spine:
		core := spine.New(environment, loaded.View, &r.keyring)
		core.LoadSnapshot(clock.Now(), r.openSnapshotFile(filepath.Join(loaded.Config.DataDirectory, spineSnapshotFile)))
		r.core, r.isIsolated = core, core.IsIsolated
		r.loop.SetBacklogObserver(core)
	case topology.Lighthouse:
		return r.createLighthouse(loaded, environment)
	}
	return nil
}

func (r *Router) openSnapshotFile(path string) *storage.SnapshotFile {
	file := storage.OpenSnapshotFile(path, r.logger)
	r.closers, r.snapshotFiles = append(r.closers, file.Close), append(r.snapshotFiles, file)
	return file
}

func (r *Router) installDirectory(loaded *bundle.Bundle) {
	if r.directoryServer != nil {
		r.directoryServer.SetDirectory(loaded.DirectoryVersion, loaded.Directory)
	}
	// A retiring portal is no longer listed, and keeps its policy.
	if entry := loaded.FindPortalEntry(); r.sockets != nil && entry.ID != 0 {
		r.sockets.SetPortalEntry(&entry)
	}
}

func (r *Router) createPortal(loaded *bundle.Bundle, environment node.Environment) error {
	r.sockets = phonenet.New(r.loop, r.metrics)
	r.closers = append(r.closers, r.sockets.Close)
	udpAddresses, isUnlisted := loaded.Config.Listen.UDP, loaded.View.Unlisted != nil
	if isUnlisted {
		udpAddresses = nil // Its ports are closed, like those of any web server.
	}
	for _, address := range udpAddresses {
		if err := r.sockets.ListenUDP(address); err != nil {
			return fmt.Errorf("listen.udp: %w", err)
		}
	}
	if address := loaded.Config.Listen.WebSocket; address.IsValid() {
		if err := r.sockets.ListenWebSocket(address); err != nil {
			return fmt.Errorf("listen.websocket: %w", err)
		}
	}
	if isUnlisted {
		r.sockets.EnableWebsite(filepath.Join(loaded.Config.BundleDirectory, bundle.WebsiteDirectory))
	}
	r.portal = portal.New(environment, loaded.View, portal.Config{StaticKey: loaded.StaticKey, Socket: r.sockets})
	r.sockets.SetCore(r.portal)
	r.core, r.drainCore = r.portal, r.portal.Drain
	r.directoryServer, r.isIsolated = r.portal, r.portal.IsIsolated
	r.loop.SetBacklogObserver(r.portal)
	r.installDirectory(loaded)
	return nil
}

func (r *Router) createLighthouse(loaded *bundle.Bundle, environment node.Environment) error {
	disk, err := storage.Open(loaded.Config.DataDirectory, r.loop.Wake)
	if err != nil {
		return fmt.Errorf("data_directory: %w", err)
	}
	r.closers = append(r.closers, func() {
		if err := disk.Close(); err != nil {
			r.logger.Error("closing the data directory failed", "error", err)
		}
	})
	replica, err := registry.New(environment, loaded.View, disk)
	if err != nil {
		return fmt.Errorf("data_directory %s: %w", loaded.Config.DataDirectory, err)
	}
	inboxLimits := inbox.DefaultLimits
	inboxLimits.Retention = loaded.Config.GetRecordRetention()
	replica.SetInboxLimits(inboxLimits)
	replica.SetMajorityClock(func() time.Time { return r.wallClock.ReadMajorityTime(r.loop.Mesh.GetTime()) })
	core := lighthouse.New(environment, loaded.View, &r.keyring, replica)
	r.attachPushSockets(core, loaded.Config.SourceAddress)
	r.loadRevocations(core, loaded.View)
	r.attachIssuerSocket(core, loaded.Config.SourceAddress)
	r.reportMove = func() *status.Move { return buildMoveReport(replica, r.configuration.Load().View) }
	r.core, r.replica, r.drainCore = core, replica, replica.Drain
	r.enforcer, r.worker = core, r.loop.NewWorker(core)
	return nil
}
