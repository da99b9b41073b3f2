package client

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// incomingQueueSize bounds the unread incoming calls beyond Options.MaxCalls.
const incomingQueueSize = 16

// Options configures a Phone. The zero value is a good default.
type Options struct {
	// MaxCalls bounds the calls in progress; further callers get OutcomeBusy. Zero means one.
	MaxCalls uint16
	// ScreenCall decides what happens to each incoming call before it rings. Nil lets every call ring.
	// It is asked again before the phone responds to a retransmission of a call that is not in progress,
	// and before it reports a missed call, so that a block takes effect at once.
	// When overload refuses an outgoing call, it is also asked once about a withheld caller.
	// It must return quickly, and must not use the Phone or its calls.
	ScreenCall func(caller Peer) Verdict
	// DeferRinging keeps an incoming call from its caller until [Call.ConfirmRinging], Answer or a
	// rejection, so that a ringback means that something rings. It is off because the ringback then waits for the
	// application. Set it in a gateway, which must first find out whether anything can ring. Start no ring while
	// [Call.GetPeerSilence] reports the caller as silent, which is after 8 s. The call ends after 17 s of silence. See journal/phone-call-state.md.
	DeferRinging bool
	// DeferAcknowledgment leaves the acknowledgment of each incoming call to [Call.Acknowledge], in place of the read
	// from Incoming. Set it in a binding that queues calls before its application gets them.
	DeferAcknowledgment bool
	// PreviewCall, if set, is called in place of a ring, about every 3 s while the caller waits. The call then still rings at the
	// next phone that starts on the profile, unless the result is VerdictReject. Set it in a process that can only show a
	// notification, such as a service worker. It must return quickly, and must not use the Phone.
	PreviewCall func(caller Peer) Verdict
	// DirectMedia passes descriptions and candidates unfiltered, so that media can bypass the TURN servers.
	// That saves their detour and works in a network without one, but it shows the phone's address to the
	// other party, even one who never answers. Set it only if the user accepts that. See journal/relayed-media.md.
	DirectMedia bool
	// ServesHotline passes the requests of a hotline's operators, callers and standby to Incoming. Only `mist hotline` can answer
	// them, so any other phone refuses them without a ring. See journal/hotline.md.
	ServesHotline bool
	// AdmitHotlineCall, if set, is that command's admission. It is called once for each call that ScreenCall lets ring, whose caller gets
	// OutcomeBusy unless it returns true. description may be incomplete. hasSpareQuota is false while the phone's calls need its quota of frames.
	// It must return quickly, and must not use the Phone.
	AdmitHotlineCall func(caller Peer, description []byte, hasSpareQuota bool) bool
	// Region restricts the phone to the listed portals of the named region, and those of its portal links. Empty means the nearest region.
	Region string
	// UnlistedOnly keeps the phone from contacting any listed portal, which would show the access network that it uses mist. It is off
	// because the phone is then unreachable whenever the few portals of its links are. Set it for a user who must not be seen
	// to use mist. See journal/unlisted-portals.md.
	UnlistedOnly bool
	// SpineGroup restricts the phone to the spine group with this ID, so that a monitor can test that group.
	// Leave it zero for a user: a restricted phone has no failover, and its visits can be linked. See journal/probe.md.
	SpineGroup uint16
	// ListenPacket creates a new UDP socket. The phone needs two at the start and after each network change,
	// of which the second only measures the NAT's timeout, and two more while it renews its membership. Nil means a
	// dual-stack socket on a random port. If it fails, the phone uses WebSocket. An application that
	// sets it must call ReportNetworkChange, because the phone cannot tell which route the socket uses.
	ListenPacket func() (net.PacketConn, error)
	// DialContext creates the TCP connections of the WebSocket fallback. Nil means a [net.Dialer] whose Control is
	// [ConfigureTCPSocket], which any other must apply too. A wrapper of a [net.TCPConn] must keep its SetLinger and
	// SyscallConn, by which a failed Login withdraws its request.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Resolver finds the NAT64 prefix, and is asked only if the network has no route to a portal's IPv4
	// address. Nil means [net.DefaultResolver].
	Resolver *net.Resolver
	// Logger receives warnings that no method can return, such as a rejected directory. Nil discards
	// them.
	Logger *slog.Logger
}

func (o *Options) getLogger() *slog.Logger { return cmp.Or(o.Logger, slog.New(slog.DiscardHandler)) }

// Phone is a running client: one identity on one device.
type Phone struct {
	options    Options
	goroutines sync.WaitGroup
	closeOnce  sync.Once
	// suspendCallCount counts the calls of Suspend from their first step until they return.
	suspendCallCount atomic.Int32

	// mutex serializes the core, and guards the fields below and those of every Call.
	mutex     sync.Mutex
	isClosed  bool
	store     *store
	host      *phone.Host
	core      phone.Phone
	lifecycle *lifecycle.Lifecycle
	timer     *time.Timer
	// wipeTimer is nil unless the profile is a directory.
	wipeTimer *time.Timer
	// calls holds each call until it is released.
	calls map[phone.CallID]*Call
	// status is that at the end of the latest step.
	status        Status
	statusChanged chan struct{}
	media         media
	incoming      trackedChannel[*Call]
	reports       reportQueue
	waiters       []*waiter
	renewal       renewal
	hotline       hotlineState
	unlisted      unlistedPortals
	bootstrapFile bootstrapFile
	connection
}

// Start locks the profile and returns an offline phone, which sends nothing before [Phone.Login] or
// [Phone.Resume]. The profile needs a membership certificate and a bootstrap file.
func Start(profile *Profile, options Options) (*Phone, error) {
	certificate, err := profile.readCertificate()
	if err != nil {
		return nil, err
	}
	store, err := openStore(profile, options.getLogger())
	if err != nil {
		return nil, err
	}
	if err := profile.storage.getCompletionError(); err != nil {
		options.getLogger().Warn("some records of the profile are not yet encrypted under its secret; the next start tries again", "error", err)
	}
	p := newPhone(store, certificate, options, nil)
	if profile.GetDirectory() != "" {
		p.scheduleWipeCheck()
	}
	return p, nil
}

func newPhone(store *store, certificate identity.Certificate, options Options, enrollment *phone.Enrollment) *Phone {
	options.Logger = options.getLogger()
	p := &Phone{
		options:       options,
		incoming:      trackedChannel[*Call]{channel: make(chan *Call, incomingQueueSize+int(options.MaxCalls))},
		reports:       newReportQueue(reportQueueSize + int(options.MaxCalls)),
		store:         store,
		renewal:       renewal{isEnrolling: enrollment != nil},
		calls:         make(map[phone.CallID]*Call),
		status:        Status{State: StateOffline},
		statusChanged: make(chan struct{}),
		media:         media{credentialChanged: make(chan struct{}), failureTimes: map[string]clock.Time{}},
	}
	p.bootstrapFile.isPreferred = store.bootstrap.Version > store.directory.Version
	var err error
	if p.unlisted.record, err = store.profile.readPortalLinks(); err != nil {
		options.Logger.Warn("cannot read the portal links", "error", err)
	}
	p.unlisted.links = parsePortalLinks(p.unlisted.record)
	p.host = phone.NewHost(phone.HostConfig{
		Directory:           p.getPermittedDirectory(),
		Random:              crypt.NewRandom(),
		SendPacket:          p.sendPacket,
		SendMappingProbe:    p.sendMappingProbe,
		UsesWebSocket:       func(*phone.Phone) bool { return p.route.Kind == transport.WebSocket },
		IsPortalProbed:      p.isPortalProbed,
		ScreenCaller:        p.screenCaller,
		AdmitCall:           adaptAdmission(options.AdmitHotlineCall),
		GetReferrer:         p.getReferrer,
		NeedsDirectory:      p.needsDirectory,
		ReloadCertificate:   p.reloadCertificate,
		ReadWallClock:       time.Now,
		DeferRinging:        options.DeferRinging,
		DriverSelectsRegion: true,
		IsSearchRefused:     p.isSearchRefused,
		FetchDirectory:      enrollment == nil || enrollment.Code != nil,
		NeedsDirectoryKey:   func() bool { return p.isRouteProvisional },
		Enrollment:          enrollment,
		PreviewCall:         p.adaptPreview(options.PreviewCall),
	})
	config := phone.Config{
		PrivateKey: store.profile.getPrivateKey(), Certificate: certificate, MaxCalls: options.MaxCalls,
		Device: store.state.Device, VersionHint: store.state.BindingVersion, IsOnlyRun: true,
	}
	config.SetSupersedingVersion(store.state.SupersedingVersion)
	p.core.Initialize(p.host, config)
	if options.ServesHotline {
		p.core.RestoreAcknowledgedVersion(store.state.AcknowledgedVersion)
	}
	p.lifecycle = lifecycle.New(&p.core, driver{p}, store.loadLifecycle(clock.Now()))
	p.media.restoreCredential(clock.Now(), store.state.Suspension)
	p.timer = time.AfterFunc(math.MaxInt64, func() {
		_ = p.runStep(func(now clock.Time) error { p.core.Advance(now); return nil })
	})
	return p
}

// Incoming returns the channel of incoming calls, each of which is ringing or has already ended. While
// Options.MaxCalls plus 16 are unread, further callers get OutcomeBusy. Close closes the channel.
//
// Reading a call acknowledges it. If the process ends before that, the next login gets a [CallReport] of the call.
func (p *Phone) Incoming() <-chan *Call { return p.incoming.channel }

// runStep runs operation with exclusive access to the core, and then handles the events that it caused.
func (p *Phone) runStep(operation func(now clock.Time) error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return ErrClosed
	}
	now, startTime := clock.Now(), time.Now()
	p.checkSuspend(now)
	p.acknowledgeReadCalls(now)
	err := operation(now)
	p.advanceRetirement(now)
	p.advanceUDPRetry(now)
	p.advanceBlockCheck(now)
	p.handleEvents(now)
	p.advanceRenewal(now)
	p.advanceListedCheck(now)
	p.handleEvents(now) // A suspension may have waited for these two.
	p.advanceHotline(now)
	p.advanceHomeSearch(now)
	p.advanceCalls(now)
	p.reports.fillChannels()
	p.publishStatus()
	p.notifyWaiters(now)
	p.stepTime = p.stepTime.Add(time.Since(startTime)) // A slow storage is no suspend, during which Go's clock stops.
	if p.sockets != nil {
		p.flushPackets()
		p.closeSpareWebSockets()
		p.timer.Reset(p.getNextStepTime(now).Sub(now))
	}
	return translateError(err)
}

func (p *Phone) getNextStepTime(now clock.Time) clock.Time {
	interval := timing.SuspendCheckInterval
	if len(p.waiters) > 0 && p.reports.hasReportSince(now.Add(-timing.ReportAcknowledgmentWait)) {
		interval = timing.ChannelPollInterval
	}
	return min(p.core.GetNextTimer(), p.lifecycle.GetNextTimer(), p.getHotlineTimer(now), now.Add(interval))
}

// handleEvents returns when neither the core nor the lifecycle has anything left to do at now.
func (p *Phone) handleEvents(now clock.Time) {
	for isReconciled := false; ; {
		event, exists := p.host.PollEvent()
		switch {
		case exists:
			p.handleEvent(now, &event)
			isReconciled = false
		case isReconciled:
			return
		default:
			p.lifecycle.Reconcile(now)
			isReconciled = true
		}
	}
}

func (p *Phone) handleEvent(now clock.Time, event *phone.Event) {
	p.lifecycle.HandleEvent(now, event)
	switch event.Kind {
	case phone.EventRegistered, phone.EventResumed:
		p.media.setCredential(now, event.TURN)
		p.confirmListedPortals()
		p.handleRegistered()
	case phone.EventCommitted:
		p.media.setCredential(now, event.TURN)
	case phone.EventCertified:
		p.handleCertified(now, identity.Certificate(event.Data))
	case phone.EventUnreachable:
		p.handleUnreachable(now)
	case phone.EventDirectoryFetched, phone.EventDirectoryKey:
		p.handleDirectoryEvent(now, event)
	case phone.EventCallReport:
		p.handleReport(now, event)
	case phone.EventDroppedReports:
		p.handleDroppedReports(now, event.Count)
	case phone.EventRing:
		p.handleRing(now, event)
	default:
		if call := p.calls[event.Call]; !p.handleHotlineEvent(now, event) && call != nil {
			call.queueEvent(now, event)
		}
	}
}

func (p *Phone) sendMappingProbe(_ *phone.Phone, portal *topology.PortalEntry, packet []byte) bool {
	return p.sockets != nil && p.sockets.SendMappingProbe(p.route.Kind, portal, packet)
}

func (p *Phone) isPortalProbed(portal topology.RouterID) bool {
	return portal == p.answeringPortal || p.sockets != nil && p.sockets.HasUnusedWebSocket(portal)
}

func (p *Phone) sendPacket(_ *phone.Phone, portal *topology.PortalEntry, _ wire.Class, packet []byte) {
	if p.sockets != nil {
		p.pendingPackets = append(p.pendingPackets, pendingPacket{p.route.Kind, *portal, bytes.Clone(packet)})
	}
}

// flushPackets runs after a step's events, so that no peer learns of a ring before the application can.
func (p *Phone) flushPackets() {
	for _, packet := range p.pendingPackets {
		p.sockets.Send(packet.kind, &packet.portal, packet.data)
	}
	p.pendingPackets = nil
}
