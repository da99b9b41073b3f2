package client

import (
	"bytes"
	"cmp"
	"errors"
	"reflect"
	"slices"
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
	// earlierFiles holds the bootstrap files that bootstrap has replaced.
	earlierFiles []*topology.Bootstrap
	// anchor is the bootstrap file from which the phone's trust derives. setBootstrap does not change it.
	anchor *topology.Bootstrap
	// cache is nil unless the profile has a directory of the bootstrap file's network.
	cache *topology.DirectoryCache
	// directory has the portals of both. Until the phone has an acceptable version, it has no group keys, and states the oldest such version.
	directory *topology.Directory
	fallback  topology.Fallback
	// home is that of the membership when the profile was read.
	home topology.Home
	// hasUntrustedCache is set if the profile has the directory of an earlier login, but bootstrap has retired the key that signed it.
	hasUntrustedCache bool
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
	known = knownDirectory{bootstrap: bootstrap, earlierFiles: parseEarlierBootstraps(contents), anchor: bootstrap, home: p.GetAddress().value.Home}
	if encoded, err := p.storage.Read(directoryFileName); err == nil {
		if cache, fallback, err := topology.ParseProfileCache(encoded, bootstrap); err == nil {
			known.fallback = fallback
			known.setCache(cache)
		} else {
			known.hasUntrustedCache = topology.HasStoredCleartext(encoded)
		}
	}
	if known.cache == nil {
		known.directory = &topology.Directory{Authorities: bootstrap.Authorities, Regions: known.listBootstrapRegions()}
		known.applyRevocations()
	}
	if oldestVersion := known.getOldestVersion(); known.directory.Version < oldestVersion {
		known.removeKeys()
		known.directory.Version = oldestVersion
	}
	if !known.isComplete() {
		known.directory.Authorities = bootstrap.Authorities
	}
	return known, nil
}

// listRevocations returns those of every directory and bootstrap file that the profile has had.
func (k *knownDirectory) listRevocations() topology.Revocations {
	revocations := k.fallback.Revocations.Merge(k.bootstrap.Revocations)
	for _, file := range k.earlierFiles {
		revocations = revocations.Merge(file.Revocations)
	}
	if k.cache != nil {
		revocations = revocations.Merge(k.cache.Directory.ListRevocations())
	}
	return revocations
}

// getOldestVersion returns that of the oldest directory which neither the bootstrap file nor a revocation has ended.
func (k *knownDirectory) getOldestVersion() uint64 {
	return max(k.bootstrap.GetOldestVersion(k.home), k.listRevocations().GetOldestVersion(k.home))
}

// getFallbackVersion returns the value of topology.Directory.FallbackVersion. A document of an earlier release may follow any revocation.
func (k *knownDirectory) getFallbackVersion() uint64 {
	if k.fallback.Version == 0 || k.cache.Directory.Revocations.OldestVersion == 0 {
		return 0
	}
	return max(k.fallback.Version, k.getOldestVersion())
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

// isFirstLogin reports whether the profile has never had the portals of a directory, whose key only a login supplies.
func (k *knownDirectory) isFirstLogin() bool {
	return !k.hasUntrustedCache && (k.cache == nil || !k.cache.HasCleartext())
}

// hasEndedPortals reports whether a revocation has ended all portals of the stored directory.
func (k *knownDirectory) hasEndedPortals() bool {
	if k.cache == nil {
		return k.hasUntrustedCache
	}
	return k.cache.Directory.Version < k.listRevocations().GetOldestPortalVersion()
}

func (k *knownDirectory) setCache(cache *topology.DirectoryCache) {
	k.cache = cache
	k.directory = cache.MergeBootstrap(k.getUsableBootstrap(), k.listUsableEarlierFiles()...)
	k.applyRevocations()
}

// applyRevocations changes k.directory, which must not be shared yet.
func (k *knownDirectory) applyRevocations() {
	revocations := k.listRevocations()
	if k.cache != nil && k.hasEndedPortals() {
		k.directory.Regions = k.listBootstrapRegions() // The directory may list a revoked portal that revocations lacks.
	}
	k.directory.ApplyRevocations(revocations)
	if oldestVersion := revocations.GetOldestVersion(k.home); k.directory.Version < oldestVersion {
		if k.bootstrap.Version > k.directory.Version {
			k.directory.Authorities = k.bootstrap.Authorities
		}
		k.removeKeys()
		k.directory.Version = oldestVersion
	}
	if k.isComplete() {
		k.directory.FallbackVersion = k.getFallbackVersion()
	}
}

// listUsableEarlierFiles omits the files that may list a revoked portal which listRevocations lacks.
func (k *knownDirectory) listUsableEarlierFiles() []*topology.Bootstrap {
	oldestVersion := k.listRevocations().OldestVersion
	for _, file := range slices.Concat(k.earlierFiles, []*topology.Bootstrap{k.bootstrap}) {
		oldestVersion = max(oldestVersion, cmp.Or(file.Revocations.OldestVersion, file.Version))
	}
	return slices.DeleteFunc(slices.Clone(k.earlierFiles), func(file *topology.Bootstrap) bool { return file.Version < oldestVersion })
}

// getUsableBootstrap omits the portals of the current file if it is from before a revocation, and an earlier installation is not.
func (k *knownDirectory) getUsableBootstrap() *topology.Bootstrap {
	bootstrap := *k.bootstrap
	if bootstrap.Version < k.listRevocations().OldestVersion && len(k.listUsableEarlierFiles()) > 0 {
		bootstrap.Regions = nil
	}
	return &bootstrap
}

// removeKeys makes a phone download the directory before it registers. It still avoids the revoked portals of its links.
func (k *knownDirectory) removeKeys() {
	k.directory = &topology.Directory{
		Version: k.directory.Version, Authorities: k.directory.Authorities, Regions: k.directory.Regions, RevokedPortals: k.directory.RevokedPortals,
	}
}

func (k *knownDirectory) listBootstrapRegions() []topology.Region {
	return k.listRevocations().FilterPortals(k.getUsableBootstrap().MergeRegions(k.listUsableEarlierFiles()...))
}

// setBootstrap adopts the portals and revocations of bootstrap and earlierFiles. It adopts the authorities only if a revocation ends the directory.
func (k *knownDirectory) setBootstrap(bootstrap *topology.Bootstrap, earlierFiles []*topology.Bootstrap) {
	k.bootstrap, k.earlierFiles = bootstrap, earlierFiles
	directory := *k.directory
	directory.Regions = k.listBootstrapRegions()
	if k.cache != nil {
		directory.Regions = k.cache.MergeBootstrap(k.getUsableBootstrap(), k.listUsableEarlierFiles()...).Regions
	}
	k.directory = &directory
	k.applyRevocations()
}

// isBootstrapAhead reports whether a bootstrap file may lead to portals of region that the phone does not know.
func (k *knownDirectory) isBootstrapAhead(region *topology.Region) bool {
	version := k.directory.Version
	if k.cache != nil {
		version = k.cache.Directory.Version // A revocation raises that of k.directory, but adds no portal.
	}
	isAhead := func(file *topology.Bootstrap) bool {
		return file.Version > version || file.Version == version && region.EncryptedCount > 0
	}
	return isAhead(k.bootstrap) || slices.ContainsFunc(k.listUsableEarlierFiles(), isAhead)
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
// those of the file at once. If the file revokes keys that the phone uses, its calls end, and it logs in again with a newer directory.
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
	earlierFiles := parseEarlierBootstraps(contents)
	return p.runStep(func(now clock.Time) error { p.adoptBootstrap(now, signed, earlierFiles); return nil })
}

func (p *Phone) adoptBootstrap(now clock.Time, signed []byte, earlierFiles []*topology.Bootstrap) {
	bootstrap, err := topology.VerifyBootstrap(signed, p.store.directory.Authorities)
	if err != nil || reflect.DeepEqual(bootstrap, p.store.bootstrap) && reflect.DeepEqual(earlierFiles, p.store.earlierFiles) {
		return // Another network's file takes effect at the next Start.
	}
	wasComplete, hadCoreKeys := p.store.isComplete(), len(p.store.directory.Spines) > 0
	p.store.setBootstrap(bootstrap, earlierFiles)
	isRevoked := wasComplete && !p.store.isComplete() || hadCoreKeys && len(p.store.directory.Spines) == 0
	if isRevoked {
		p.leaveRevokedRouters(now)
	}
	p.host.SetDirectory(p.getPermittedDirectory())
	p.bootstrapFile.isPreferred = p.getState() != lifecycle.StateOnline
	if p.sockets != nil && (isRevoked || p.cancelSearch != nil && !p.isSearchOptional) {
		p.failedRouteCount, p.searchDelay = 0, 0
		p.startSearch(false)
	}
	p.core.Advance(now)
}

// leaveRevokedRouters ends the registration and the calls, whose keys a revocation has ended. The caller must start a search.
func (p *Phone) leaveRevokedRouters(now clock.Time) {
	p.retiredRegion = nil
	if p.sockets == nil {
		return
	}
	p.core.LeavePortals()
	switch {
	case p.getState() != lifecycle.StateLoggingOut:
		p.lifecycle.RestartLogin(now)
	case !p.lifecycle.NeedsRegion():
		p.lifecycle.GoOffline(now, ErrNotOnline)
	}
	p.route.Region, p.isRouteProvisional = 0, false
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
	anchor, fallback := s.anchor, s.fallback
	s.saver.scheduleWrite(directoryFileName, func() error { return s.writer.writeDirectory(cache.EncodeForProfile(anchor, fallback)) })
}

// confirmDirectory must follow each registration, after which the phone accepts no older directory.
func (p *Phone) confirmDirectory() {
	if fallback := &p.store.fallback; (fallback.Version != 0 || fallback.RegisteredVersion != 0) && p.store.isComplete() {
		fallback.Version, fallback.RegisteredVersion = 0, 0
		p.store.saveCache(p.store.cache)
		p.host.SetDirectory(p.getPermittedDirectory())
	}
}

func (p *Phone) adoptDirectory(now clock.Time, cache *topology.DirectoryCache) {
	previous, wasComplete := p.store.directory, p.store.isComplete()
	chosenRegion, _ := p.findRegion(p.options.Region) // It is nil if the user has chosen none.
	p.store.updateFallback(cache.Directory)
	p.store.saveCache(cache)
	if wasComplete {
		p.retainRegion(now, chosenRegion)
	}
	p.host.SetDirectory(p.getPermittedDirectory())
	if p.store.directory.Version != previous.Version {
		p.renewal.repeatRequest()
	}
}

// updateFallback must precede the adoption of next.
func (k *knownDirectory) updateFallback(next *topology.Directory) {
	switch fallback := &k.fallback; {
	case k.cache != nil && next.Version < k.cache.Directory.Version:
		fallback.NewestVersion = max(fallback.NewestVersion, k.cache.Directory.Version)
		fallback.Revocations = fallback.Revocations.Merge(k.cache.Directory.ListRevocations())
	case next.Version >= fallback.NewestVersion:
		fallback.NewestVersion, fallback.Revocations = 0, topology.Revocations{}
	}
	if k.fallback.Version != 0 || next.Version <= k.directory.Version {
		return
	}
	k.fallback.RegisteredVersion = cmp.Or(k.fallback.RegisteredVersion, k.directory.Version)
	if !k.isComplete() || phone.ReplacesKeys(k.cache.Directory, next, k.home) {
		k.fallback.Version, k.fallback.RegisteredVersion = k.fallback.RegisteredVersion, 0
	}
}
