package client

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// savedRecord holds a record of the core, and the time at which it was saved.
type savedRecord struct {
	Record   []byte      `json:"record"`
	Clock    clock.Time  `json:"clock,string"`
	UnixNano int64       `json:"unix_nano,string"`
	Route    *savedRoute `json:"route,omitempty"`
	// originalRecord is nil until eraseShownCalls has removed the calls from Record. This process still wakes from it.
	originalRecord []byte
}

func newSavedRecord(now clock.Time, record []byte) *savedRecord {
	return &savedRecord{Record: record, Clock: now, UnixNano: time.Now().UnixNano()}
}

func (s *savedRecord) getOriginalRecord() []byte {
	if s.originalRecord != nil {
		return s.originalRecord
	}
	return s.Record
}

// savedRoute is the result of a search, which a wake on the same network uses again.
type savedRoute struct {
	Region    topology.GroupID `json:"region"`
	Kind      transport.Kind   `json:"kind"`
	RoundTrip time.Duration    `json:"round_trip"`
	// Network is the result of getNetworkDigest, and SearchUnix the time of the search.
	Network    uint32 `json:"network"`
	SearchUnix int64  `json:"search_unix"`
}

// getAge returns a lower bound on the time since the record was saved. The clock either has the origin that it
// had then, or has since restarted from zero. The wall clock only lowers the bound, for a profile that was
// moved to another machine.
func (s *savedRecord) getAge(now clock.Time, wallTime time.Time) time.Duration {
	age := now.Sub(s.Clock)
	if age < 0 {
		age = now.Sub(0)
	}
	return min(age, wallTime.Sub(time.Unix(0, s.UnixNano)))
}

// getNetworkDigest changes with the phone's source addresses. It is too short to show an IPv4 address.
func (p *Phone) getNetworkDigest() uint32 {
	digest := sha256.Sum256(fmt.Append(nil, p.options.Region, transport.FindSourceAddresses(p.listWatchedAddresses())))
	return uint32(digest[0])<<8 | uint32(digest[1])
}

// noteSearchResult keeps the result of a search for the next record.
func (p *Phone) noteSearchResult(reply transport.Reply) {
	p.searchResult = &savedRoute{reply.Region, reply.Kind, reply.RoundTrip, p.getNetworkDigest(), time.Now().Unix()}
}

// reuseRoute starts a pending wake on the saved route, and reports whether it did. A route that no longer
// works causes a search like any other.
func (p *Phone) reuseRoute() bool {
	if !p.isAsleep() || p.store.state.Suspension.Route == nil {
		return false
	}
	saved := p.store.state.Suspension.Route
	if time.Since(time.Unix(saved.SearchUnix, 0)).Abs() > timing.SavedRouteLifetime || saved.Network != p.getNetworkDigest() {
		return false
	}
	p.route.Region, p.roundTrip = saved.Region, saved.RoundTrip
	if saved.Kind != transport.UDP4 && saved.Kind != transport.UDP6 {
		p.startSearch(true) // The search opens the WebSocket.
		return true
	}
	p.stopSearch()
	p.searchResult = saved
	p.useRoute(p.stepTime, transport.Reply{Route: transport.Route{Region: saved.Region, Kind: saved.Kind}, RoundTrip: saved.RoundTrip})
	return true
}

// forgetRoute makes the next wake search for a region.
func (p *Phone) forgetRoute() {
	if saved := p.store.state.Suspension; saved != nil && saved.Route != nil {
		saved.Route = nil
		p.warnIfUnsaved(p.store.saveState())
	}
}

func (p *Phone) saveRecord(now clock.Time, event *phone.Event) error {
	p.store.state.BindingVersion = event.Version
	p.store.state.Suspension = newSavedRecord(now, event.Data)
	p.store.state.Suspension.Route = p.searchResult
	return p.store.saveState()
}

func (p *Phone) handleRecord(now clock.Time, event *phone.Event) {
	p.warnIfUnsaved(p.saveRecord(now, event))
}

func (p *Phone) discardSuspension() {
	if p.store.state.Suspension != nil {
		p.store.state.Suspension = nil
		p.warnIfUnsaved(p.store.saveState())
	}
}

func (p *Phone) warnIfUnsaved(err error) {
	if err != nil {
		p.options.Logger.Warn("cannot save the phone's state", "error", err)
	}
}

// isAsleep reports whether the network may hold a push token of this device, and the core has not woken.
func (p *Phone) isAsleep() bool {
	return p.store.state.Suspension != nil && p.core.GetState() == phone.StateOffline
}

// logInCore wakes the core if the profile holds a record. If the record is damaged, the phone starts a new tenure instead.
func (p *Phone) logInCore(now clock.Time, region topology.GroupID) error {
	saved := p.store.state.Suspension
	if saved == nil || p.core.Wake(now, region, saved.getOriginalRecord(), saved.getAge(now, time.Now())) != nil || p.takeover {
		if err := p.core.Login(now, region, p.takeover); err != nil {
			return err
		}
	}
	if p.status.State == StateLoggingOut {
		return p.core.Logout(now)
	}
	return nil
}
