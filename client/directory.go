package client

import (
	"bytes"
	"cmp"
	"errors"
	"reflect"
	"sync"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// knownDirectory is what a profile knows about its network. See journal/directory-for-members.md.
type knownDirectory struct {
	bootstrap *topology.Bootstrap
	// anchor is the bootstrap file from which the phone's trust derives. setBootstrap does not change it.
	anchor *topology.Bootstrap
	// cache is nil unless the profile has a directory of the bootstrap file's network.
	cache *topology.DirectoryCache
	// directory has the portals of both. Until the phone has an acceptable version, it has no group keys, and states the oldest such version.
	directory *topology.Directory
}

// readKnownDirectory ignores a missing or corrupt cache, which the phone downloads again.
func (p *Profile) readKnownDirectory() (known knownDirectory, err error) {
	contents, err := p.readBootstrap()
	if err != nil {
		return known, err
	}
	bootstrap, err := pki.ParseBootstrap(contents)
	if err != nil {
		return known, addLocation(p.storage, bootstrapFileName, err)
	}
	anchor := &topology.Directory{Version: cmp.Or(bootstrap.OldestVersion, bootstrap.Version), Authorities: bootstrap.Authorities, Regions: bootstrap.Regions}
	known = knownDirectory{bootstrap: bootstrap, anchor: bootstrap, directory: anchor}
	if encoded, err := p.storage.Read(directoryFileName); err == nil {
		if cache, err := topology.ParseProfileCache(encoded, bootstrap); err == nil {
			known.setCache(cache)
		}
	}
	if known.directory.Version < anchor.Version {
		known.removeKeys()
		known.directory.Version, known.directory.Authorities = anchor.Version, anchor.Authorities
	}
	return known, nil
}

func (p *Profile) readBootstrap() ([]byte, error) {
	return p.readFile(bootstrapFileName, ErrNoBootstrap)
}

func (p *Profile) readDirectory() (*topology.Directory, error) {
	known, err := p.readKnownDirectory()
	return known.directory, err
}

// isComplete reports whether the directory has the keys with which a phone registers.
func (k *knownDirectory) isComplete() bool { return len(k.directory.Slots) > 0 }

func (k *knownDirectory) setCache(cache *topology.DirectoryCache) {
	k.cache, k.directory = cache, cache.MergeBootstrap(k.bootstrap)
}

// removeKeys makes a phone download the directory before it registers. It still avoids the revoked portals of its links.
func (k *knownDirectory) removeKeys() {
	k.directory = &topology.Directory{
		Version: k.directory.Version, Authorities: k.directory.Authorities, Regions: k.directory.Regions, RevokedPortals: k.directory.RevokedPortals,
	}
}

// setBootstrap adopts the portals of bootstrap, and not its authorities.
func (k *knownDirectory) setBootstrap(bootstrap *topology.Bootstrap) {
	k.bootstrap = bootstrap
	directory := *k.directory
	directory.Regions = bootstrap.Regions
	if k.cache != nil {
		directory.Regions = k.cache.MergeBootstrap(bootstrap).Regions
	}
	k.directory = &directory
}

// isBootstrapAhead reports whether the bootstrap file may lead to portals of region that the phone does not know.
func (k *knownDirectory) isBootstrapAhead(region *topology.Region) bool {
	return k.bootstrap.Version > k.directory.Version || k.bootstrap.Version == k.directory.Version && region.EncryptedCount > 0
}

// bootstrapFile is the part of a Phone that follows the profile's bootstrap file.
type bootstrapFile struct {
	// mutex guards contents, which is nil before the first reload. It is acquired before Phone.mutex.
	mutex    sync.Mutex
	contents []byte
	// isPreferred makes searches start with the file's portals, from its installation to the next registration.
	isPreferred bool
}

// InstallBootstrap is [Profile.InstallBootstrap] with immediate effect on the portals, in any state. A phone that no portal answers tries
// those of the file at once.
func (p *Phone) InstallBootstrap(contents []byte) error {
	return p.changeBootstrap(func() error { return p.store.writer.installBootstrap(contents) })
}

// reloadBootstrap adopts the file that another process has installed. After an error the phone keeps its portals.
func (p *Phone) reloadBootstrap() { _ = p.changeBootstrap(func() error { return nil }) }

// changeBootstrap runs change, and then gives the phone the portals of the profile's file. It does no I/O within a step.
func (p *Phone) changeBootstrap(change func() error) error {
	p.bootstrapFile.mutex.Lock()
	defer p.bootstrapFile.mutex.Unlock()
	if status, _ := p.GetStatus(); errors.Is(status.Err, ErrClosed) {
		return ErrClosed
	}
	if err := change(); err != nil {
		return err
	}
	contents, err := p.store.profile.readBootstrap()
	if err != nil || bytes.Equal(contents, p.bootstrapFile.contents) {
		return err
	}
	p.bootstrapFile.contents = contents
	signed, err := textfile.DecodePEM(contents, topology.BootstrapBlockType)
	if err != nil {
		return err
	}
	return p.runStep(func(now clock.Time) error { p.adoptBootstrap(now, signed); return nil })
}

func (p *Phone) adoptBootstrap(now clock.Time, signed []byte) {
	bootstrap, err := topology.VerifyBootstrap(signed, p.store.directory.Authorities)
	if err != nil || reflect.DeepEqual(bootstrap, p.store.bootstrap) {
		return // Another network's file takes effect at the next Start.
	}
	p.store.setBootstrap(bootstrap)
	p.host.SetDirectory(p.getPermittedDirectory())
	p.bootstrapFile.isPreferred = p.getState() != lifecycle.StateOnline
	if p.sockets != nil && p.cancelSearch != nil && !p.isSearchOptional {
		p.failedRouteCount, p.searchDelay = 0, 0
		p.startSearch(false)
	}
	p.core.Advance(now)
}

// listPreferredPortals returns the value of transport.Query.PreferredPortals.
func (p *Phone) listPreferredPortals() (portals []topology.RouterID) {
	if !p.bootstrapFile.isPreferred {
		return nil
	}
	for _, region := range p.store.bootstrap.Regions {
		for _, portal := range region.Portals {
			portals = append(portals, portal.ID)
		}
	}
	return portals
}

// isProvisional reports whether route can only supply the directory and its key, after which the phone chooses its region among all.
func (p *Phone) isProvisional(route transport.Route) bool {
	chosen, err := p.findUsableRegion()
	return !p.store.isComplete() || !p.store.cache.HasCleartext() || err == nil && route.Set == 0 && route.Region != chosen.ID
}

// canChooseRegion reports whether a search would now have its final result, which may be that Options.Region does not exist.
func (p *Phone) canChooseRegion() bool {
	chosen, err := p.findUsableRegion()
	switch {
	case !p.store.isComplete() || p.core.IsDownloading():
		return false
	case p.options.Region != "" && err != nil:
		return true
	default: // An enrollment is a single request, and gets no key.
		return !p.renewal.isEnrolling && p.store.cache.HasCleartext() && (chosen == nil || chosen.EncryptedCount == 0)
	}
}

// handleDirectoryEvent processes phone.EventDirectoryFetched and phone.EventDirectoryKey.
func (p *Phone) handleDirectoryEvent(now clock.Time, event *phone.Event) {
	cache, err := event.UpdateDirectory(now, p.store.cache, p.store.directory)
	if err != nil {
		p.options.Logger.Warn("rejected a directory from a portal", "error", err)
		return
	}
	if cache != p.store.cache {
		p.adoptDirectory(now, cache)
	}
	if p.isRouteProvisional && p.sockets != nil && p.getState() != lifecycle.StateLoggingOut && p.canChooseRegion() {
		p.core.LeavePortals() // RestartLogin would close the attachments without a detach.
		if p.getState() == lifecycle.StateLoggingIn {
			p.lifecycle.RestartLogin(now)
		}
		p.route.Region, p.isRouteProvisional = 0, false
		// The transport is known by now, and waiting for UDP again would double the time to log in.
		p.startSearch(p.route.Kind == transport.WebSocket)
	}
	p.core.Advance(now)
}

// saveCache is setCache that also schedules a write.
func (s *store) saveCache(cache *topology.DirectoryCache) {
	s.setCache(cache)
	anchor := s.anchor
	s.saver.scheduleWrite(directoryFileName, func() error { return s.writer.writeDirectory(cache.EncodeForProfile(anchor)) })
}

func (p *Phone) adoptDirectory(now clock.Time, cache *topology.DirectoryCache) {
	previous, wasComplete := p.store.directory, p.store.isComplete()
	chosenRegion, _ := p.findRegion(p.options.Region) // It is nil if the user has chosen none.
	p.store.saveCache(cache)
	if wasComplete {
		p.retainRegion(now, chosenRegion)
	}
	p.host.SetDirectory(p.getPermittedDirectory())
	if p.store.directory.Version != previous.Version {
		p.renewal.repeatRequest()
	}
}
