package sipgateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
)

// Config configures a Gateway.
type Config struct {
	// Listen is the address for SIP over UDP and TCP. Port 0 selects a free port.
	Listen netip.AddrPort
	// Password authenticates the softphone, under any user name. Empty disables authentication, which
	// is permitted only on a loopback address.
	Password string
	// Softphone, if valid, receives the incoming calls over UDP while no softphone is registered.
	Softphone netip.AddrPort
	// Storage is the profile's, which keeps the registrations across a restart.
	Storage client.Storage
	// MaxCalls bounds the calls in progress. It must be positive.
	MaxCalls uint16
	// WithholdCallerID applies to every outgoing call.
	WithholdCallerID bool
	// DirectMedia passes SDP unchanged and relays no media, as client.Options.DirectMedia explains.
	DirectMedia bool
	// LocalAddress, if valid, is the source of the packets to TURN servers.
	LocalAddress netip.Addr
	Contacts     *contacts.Store
	Logger       *slog.Logger
}

// maxWaitingCallCount bounds the incoming calls that wait for room in the callTable.
const maxWaitingCallCount = 64

// Gateway translates between softphones and one client.Phone.
type Gateway struct {
	config        Config
	address       netip.AddrPort
	endpoint      *endpoint.Endpoint
	authenticator authenticator
	registrar     registrar
	calls         *callTable
	// phone is set by Serve before it handles a request.
	phone *client.Phone

	// interruptedCalls are those that the previous process did not end.
	interruptedCalls storedCall
	saveMutex        sync.Mutex

	// requestMutex guards pendingRegistrations. handleRequest holds it, so a request that follows the response to a
	// REGISTER also follows the report of its change.
	requestMutex         sync.Mutex
	pendingRegistrations []*pendingRegistration
	// bindingsChanged holds an element while a registration is not saved.
	bindingsChanged chan struct{}

	// registrationConfirmed holds an element after the response to a REGISTER.
	registrationConfirmed chan struct{}
	// reports holds the gateway's own reports until deliverReports takes them.
	reports chan *report

	// dialMutex guards lastDialTime.
	dialMutex    sync.Mutex
	lastDialTime time.Time

	// stopMutex guards isStopping, which is set before Serve waits for goroutines.
	stopMutex  sync.Mutex
	isStopping bool
	goroutines sync.WaitGroup
}

// ParseAddress decodes a SIP endpoint as people write it: IP:PORT, IP, localhost:PORT or a "sip:" URI
// with one of those.
func ParseAddress(text string) (netip.AddrPort, error) {
	endpoint := strings.TrimPrefix(strings.TrimSpace(text), "sip:")
	endpoint = strings.Replace(endpoint[strings.LastIndex(endpoint, "@")+1:], "localhost", "127.0.0.1", 1)
	if address, err := netip.ParseAddr(strings.Trim(endpoint, "[]")); err == nil {
		return netip.AddrPortFrom(address, uint16(sip.DefaultUdpPort)), nil
	}
	address, err := netip.ParseAddrPort(endpoint)
	if err != nil {
		return address, fmt.Errorf("%q is not an IP address and port, such as 127.0.0.1:5060 or [::1]:5060", text)
	}
	return address, nil
}

// Validate checks the addresses.
func (c *Config) Validate() error {
	switch address := c.Listen.Addr(); {
	case address.IsUnspecified():
		return fmt.Errorf("listen address %s is a wildcard; SIP headers need one specific address", c.Listen)
	case c.Password == "" && !address.IsLoopback():
		return fmt.Errorf("listen address %s is not a loopback address, so authentication cannot be disabled", c.Listen)
	case c.Softphone.IsValid() && (c.Softphone.Addr().Is4() != address.Is4() || c.Softphone.Port() == 0):
		return fmt.Errorf("softphone address %s needs a port, and the IP version of listen address %s", c.Softphone, c.Listen)
	case c.MaxCalls == 0:
		return errors.New("the limit of concurrent calls is 0, expected at least 1")
	case c.Storage == nil:
		return errors.New("the profile directory is not set")
	default:
		return nil
	}
}

// Listen binds the gateway's sockets. Requests wait until Serve.
func Listen(config Config) (*Gateway, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	sipEndpoint, err := endpoint.Listen(config.Listen)
	if err != nil {
		return nil, err
	}
	g := &Gateway{
		config: config, address: sipEndpoint.GetAddress(), endpoint: sipEndpoint, bindingsChanged: make(chan struct{}, 1),
		authenticator: authenticator{password: config.Password}, calls: newCallTable(int(config.MaxCalls)),
		registrationConfirmed: make(chan struct{}, 1), reports: make(chan *report, maxQueuedReportCount),
	}
	g.loadState()
	return g, nil
}

// GetAddress returns the address at which the gateway listens.
func (g *Gateway) GetAddress() netip.AddrPort { return g.address }

// GetPhoneOptions returns the options for the phone that Serve takes. The gateway decides when a call
// rings and when the user is busy, because both depend on whether a softphone still runs.
func (g *Gateway) GetPhoneOptions() client.Options {
	return client.Options{
		MaxCalls:   uint16(min(int(g.config.MaxCalls)+maxWaitingCallCount, math.MaxUint16)),
		ScreenCall: g.screenCall, DeferRinging: true, DeferAcknowledgment: true, DirectMedia: g.config.DirectMedia, Logger: g.config.Logger,
	}
}

// screenCall makes the phone look switched off while there is no softphone. The network keeps those calls for a later one.
func (g *Gateway) screenCall(caller client.Peer) client.Verdict {
	verdict := g.config.Contacts.ScreenCall(caller)
	switch {
	case len(g.listSoftphones()) > 0:
		return verdict
	case verdict == client.VerdictIgnore || verdict == client.VerdictReject:
		return client.VerdictIgnore
	default:
		return client.VerdictDefer
	}
}

// Close releases the sockets. Serve does so too.
func (g *Gateway) Close() { g.endpoint.Close() }

func (g *Gateway) handleRequest(ctx context.Context, t serverTransaction) {
	g.requestMutex.Lock()
	defer g.requestMutex.Unlock()
	switch tag, method := getTag(t.request.To().Params), t.request.Method; {
	case !strings.EqualFold(t.request.SipVersion, "SIP/2.0"):
		t.respondStatelessly(statusUnsupportedVersion)
	case method == sip.REGISTER:
		if g.authenticate(t) && t.checkExtensions() {
			g.handleRegister(t)
		}
	case tag != "":
		g.calls.queueRequest(tag, t)
	case method == sip.INVITE:
		if g.authenticate(t) {
			g.handleInvite(ctx, t)
		}
	case method == sip.BYE || method == sip.UPDATE:
		t.respondStatelessly(statusNoSuchCall)
	case method != sip.ACK:
		t.respondWithCapabilities()
		t.Terminate()
	}
}

// authenticate reports whether the request is authentic, and responds if not.
func (g *Gateway) authenticate(t serverTransaction) bool {
	err := g.authenticator.checkRequest(t.request)
	switch {
	case err == nil:
		t.SetFlow(getAuthenticatedFlow(t.request))
	case errors.Is(err, errWrongURI): // RFC 2617, 3.2.2.5.
		t.respondStatelessly(statusBadRequest, newWarningHeader(err.Error()))
	case errors.Is(err, errWrongPassword):
		g.config.Logger.Warn("wrong password", "softphone", t.request.Source())
		fallthrough
	default:
		t.respondStatelessly(statusUnauthorized, g.authenticator.issueChallenge(errors.Is(err, errStaleNonce)))
	}
	return err == nil
}
