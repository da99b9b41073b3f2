package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/sdpfilter"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/turnrest"
)

const directMediaHint = "choose direct media, which shows your address to the other party (--direct-media, or Options.DirectMedia in the SDK)"

// Errors about media.
var (
	ErrNoTURNServer   = errors.New("the network has no TURN server; ask its operator for one, or " + directMediaHint)
	ErrRevealsAddress = errors.New("the session description or candidate would reveal this phone's address")
)

// ICEServer is one URL of a TURN server, with the fields of WebRTC's RTCIceServer.
type ICEServer struct {
	URL        string `json:"urls"`
	Username   string `json:"username"`
	Credential string `json:"credential"`
}

// media is a phone's state for relayed media.
type media struct {
	credential turnrest.Credential
	// credentialTime is when the credential arrived. credentialChanged is then closed and replaced.
	credentialTime    clock.Time
	credentialChanged chan struct{}
	// nextRefreshTime limits the registrations that only fetch a credential.
	nextRefreshTime clock.Time
	// failureTimes holds the recent failures of TURN servers, by their first URL.
	failureTimes   map[string]clock.Time
	directoryCheck directoryCheck
}

func (m *media) setCredential(now clock.Time, credential turnrest.Credential) {
	close(m.credentialChanged)
	m.credential, m.credentialTime, m.credentialChanged = credential, now, make(chan struct{})
}

// GetICEServers returns the URLs of one TURN server, with a credential that is valid for about six hours
// or more and that other members hold too. Call it for each call, and set the ICE transport policy to
// "relay". The server is random, because the nearest or fastest one would reveal the phone's location.
//
// It takes one round trip to a portal, which shows whether the operator has replaced the servers or their secret. Without a
// reply in about 2 s, or if ctx ends first, it returns what the phone has. It registers if it lacks a current credential.
// Like [Phone.Dial], it wakes a suspended phone, and fails with ErrOverloaded if the network refuses that. With the credential of
// its last registration it returns after the wake's handshake, so the application gathers candidates while the wake completes.
func (p *Phone) GetICEServers(ctx context.Context) (servers []ICEServer, err error) {
	err = p.runStep(func(now clock.Time) error {
		if ctx.Err() == nil {
			p.lifecycle.Wake(now)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	startTime := clock.Now()
	for {
		var credentialChanged, statusChanged, checkDone <-chan struct{}
		err = p.runStep(func(now clock.Time) (err error) {
			credentialChanged, statusChanged = p.media.credentialChanged, p.statusChanged
			servers, err = p.listICEServers(now)
			if (p.getState() == lifecycle.StateOnline || p.lifecycle.IsWaking()) && ctx.Err() == nil && p.awaitDirectoryCheck(now, startTime) {
				checkDone = p.media.directoryCheck.done
			}
			return err
		})
		if checkDone != nil && waitForSignal(ctx, checkDone) == nil {
			continue
		}
		if err != nil || servers != nil {
			return servers, err
		}
		select {
		case <-credentialChanged:
		case <-statusChanged:
		case <-time.After(timing.TURNCredentialRetryInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("the network has issued no current TURN credential: %w", ctx.Err())
		}
	}
}

// listICEServers returns nothing while the phone waits for a credential.
func (p *Phone) listICEServers(now clock.Time) (servers []ICEServer, err error) {
	home, m := p.getHome(), &p.media
	hasCredential := len(home.TURNServers) > 0 && m.credential.Expiry != 0 && m.credential.Generation == home.TURNGeneration &&
		now.Sub(m.credentialTime) <= timing.GetMaxRegistrationInterval(p.store.directory.HandleEpoch)
	switch {
	case p.getState() == lifecycle.StateOffline || p.getState() == lifecycle.StateSuspended || p.getState() == lifecycle.StateLoggingOut:
		return nil, ErrNotOnline
	case p.core.IsWakeDeferred():
		return nil, ErrOverloaded
	case p.getState() == lifecycle.StateLoggingIn && (!hasCredential || !p.lifecycle.IsWaking()):
	case len(home.TURNServers) == 0 || p.options.UnlistedOnly && p.findUnlistedTURNURL() == "":
		return nil, ErrNoTURNServer
	case hasCredential:
		for _, url := range p.chooseTURNServer(now).URLs {
			servers = append(servers, ICEServer{url, m.credential.GetUsername(), m.credential.GetPassword()})
		}
	case now >= m.nextRefreshTime:
		m.nextRefreshTime = now.Add(timing.TURNCredentialRetryInterval)
		p.core.RefreshRegistration(now)
	}
	return servers, nil
}

// findUnlistedTURNURL returns that of the portal link in use, or the empty string.
func (p *Phone) findUnlistedTURNURL() string {
	if link := p.unlisted.findLink(p.store.state.Block.Set); link != nil {
		return link.FindTURNURL(p.core.GetHome())
	}
	return ""
}

// chooseTURNServer prefers the URL of the portal link in use, because a censor can block the listed servers too.
func (p *Phone) chooseTURNServer(now clock.Time) topology.TURNServer {
	listed := p.media.chooseServer(now, p.getHome().TURNServers)
	// An unlisted URL that has failed waits for its turn like any other.
	if url := p.findUnlistedTURNURL(); url != "" && (p.options.UnlistedOnly || p.media.failureTimes[url] <= p.media.failureTimes[listed.URLs[0]]) {
		return topology.TURNServer{URLs: []string{url}}
	}
	return listed
}

// chooseServer returns a random server without a recent failure, or else the one whose failure is oldest.
func (m *media) chooseServer(now clock.Time, servers []topology.TURNServer) topology.TURNServer {
	maps.DeleteFunc(m.failureTimes, func(_ string, failureTime clock.Time) bool { return now.Sub(failureTime) > timing.TURNFailureMemory })
	servers = slices.Clone(servers)
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return slices.MinFunc(servers, func(a, b topology.TURNServer) int {
		return cmp.Compare(m.failureTimes[a.URLs[0]], m.failureTimes[b.URLs[0]])
	})
}

// ReportICEServerFailure reports that the server with url gave no relayed candidate. GetICEServers prefers
// the others for five minutes.
func (p *Phone) ReportICEServerFailure(url string) {
	_ = p.runStep(func(now clock.Time) error { // It fails only for a closed phone.
		p.core.CheckDirectory(now) // The server or its secret may have been replaced.
		if url != "" && url == p.findUnlistedTURNURL() {
			p.media.failureTimes[url] = now
		}
		for _, server := range p.getHome().TURNServers {
			if slices.Contains(server.URLs, url) {
				p.media.failureTimes[server.URLs[0]] = now
			}
		}
		return nil
	})
}

// GetRoundTrip returns the round trip to the phone's portals, or zero if it is unknown. A TURN allocation takes
// up to five times as long.
func (p *Phone) GetRoundTrip() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.core.GetRoundTrip()
}

// extendFilter adds the relays of all homes to filter. A call keeps those that were listed earlier in it.
func (p *Phone) extendFilter(filter *sdpfilter.Filter) {
	var servers []topology.TURNServer
	for _, home := range p.store.directory.ListHomes() {
		servers = append(servers, home.TURNServers...)
	}
	for _, server := range servers {
		for _, address := range server.RelayAddresses {
			if !slices.Contains(filter.RelayAddresses, address) {
				filter.RelayAddresses = append(filter.RelayAddresses, address)
			}
		}
	}
}

func (p *Phone) runFilteredStep(filter *sdpfilter.Filter, data []byte, operation func(now clock.Time, filtered []byte) error) error {
	return p.runStep(p.addFilter(filter, data, operation))
}

// addFilter wraps an operation that sends data to a peer. No data reaches the core otherwise.
// After an error nothing was sent, so filter does not count the candidates of data as announced.
func (p *Phone) addFilter(filter *sdpfilter.Filter, data []byte, operation func(now clock.Time, filtered []byte) error) func(clock.Time) error {
	return func(now clock.Time) (stepErr error) {
		if p.options.DirectMedia || len(data) > MaxDescriptionSize { // The core refuses the latter.
			return operation(now, data)
		}
		p.extendFilter(filter)
		previous := filter.Clone()
		defer func() {
			if stepErr != nil {
				*filter = previous
			}
		}()
		switch filtered, err := filter.FilterOutgoing(data); {
		case err == nil:
			return operation(now, filtered)
		case len(filter.RelayAddresses) == 0 && p.store.isComplete():
			return fmt.Errorf("%w: %w: %w", ErrRevealsAddress, err, ErrNoTURNServer)
		default:
			return fmt.Errorf("%w: %w; use only the network's TURN servers, or %s", ErrRevealsAddress, err, directMediaHint)
		}
	}
}

func (c *Call) filterIncoming(data []byte) []byte {
	if c.phone.options.DirectMedia {
		return data
	}
	c.phone.extendFilter(&c.filter)
	return c.filter.FilterIncoming(data)
}
