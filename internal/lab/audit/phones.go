package audit

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// Each transport has callCount callers, as many callees, and controlCount phones that nobody calls. Their
	// order is random, so chance sets exactly the callees apart with a probability of 1e-7.
	callCount, controlCount = 8, 24
	testPhoneCount          = len(transports) * (2*callCount + controlCount)
	// Each caller delays its packets by minDelay and a different multiple of delayStep.
	minDelay, delayStep = 80 * time.Millisecond, 15 * time.Millisecond

	// stallTimeout is twice the longest delay with which a phone obeys a retry_after. It bounds the time between two
	// phones that complete a step, and not the step, because a portal without spare CPU admits only 4 logins a second.
	stallTimeout  = 3 * timing.MaxRetryAfter
	logoutTimeout = 2 * time.Second
	redialDelay   = 500 * time.Millisecond
	// quietPeriod without a packet ends an exchange.
	quietPeriod        = 400 * time.Millisecond
	timerResolution    = 5 * time.Millisecond
	loginBatchSize     = testPhoneCount
	receiveQueueSize   = 1 << 13
	membershipLifetime = time.Hour
)

var stateNames = [...]string{
	phone.StateOffline: "offline", phone.StateLoggingIn: "logging in", phone.StateRegistered: "registered",
	phone.StateLoggingOut: "logging out", phone.StateSuspending: "suspending",
}

type role uint8

const (
	roleControl role = iota
	roleCaller
	roleCallee
)

var roleNames = [...]string{"control phone", "caller", "callee"}

// testPhone is one of the audit's own phones.
type testPhone struct {
	role role
	id   identity.ID
	home topology.Home
	// peer is the other party of the phone's call, and delay the round trip that it adds to its path.
	peer  *testPhone
	delay time.Duration

	link accessLink

	host    *phone.Host
	core    phone.Phone
	sockets *sockets
	// observed holds the packets that the phone has sent and received, and their layers.
	observed map[string]bool

	// callTime is the start of the phone's latest attempt.
	callTime        clock.Time
	call            phone.CallID
	dialTime        clock.Time
	isConnected     bool
	descriptionSize int
	// shouldHangUp makes a caller end its call once that is connected.
	shouldHangUp bool
	// defersAcknowledgment makes a callee neither answer nor acknowledge a call, so that its record stays.
	defersAcknowledgment bool
	// isLosingPackets discards what the phone sends.
	isLosingPackets bool
	// isSilent stops the phone's timers, and discards what it receives.
	isSilent bool
	// hasSentFullSizePacket is set by each such packet. The goroutine that samples the sockets reads it.
	hasSentFullSizePacket atomic.Bool
	// hasRegistered is set by each phone.EventRegistered.
	hasRegistered bool
	// suspension is the record of the latest phone.EventSuspended.
	suspension   []byte
	subscription push.Subscription
	// firstPackets holds the initiations that have carried the request of a wake.
	firstPackets []access.Packet
}

func (p *testPhone) String() string {
	return fmt.Sprintf("a %s %s", transportNames[p.sockets.transport], roleNames[p.role])
}

type receivedPacket struct {
	phone *testPhone
	data  []byte
}

// testPhones drives the audit's phones. They are silent except during a call of one of its methods.
type testPhones struct {
	all []*testPhone
	// parties holds the callers and the callees.
	parties  []*testPhone
	received chan receivedPacket
	// lastPacketTime is when the latest packet left or arrived.
	lastPacketTime clock.Time
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return data
}

// enrollPhones returns offline phones with the given source addresses. callerCount of them call as many others. Each
// role has equally many phones on each transport.
func enrollPhones(ctx context.Context, issuer *authority.Authority, directory *topology.Directory, addresses []netip.Addr, callerCount int) (*testPhones, error) {
	return enrollMembers(ctx, issuer, directory, addresses, callerCount, func(int) topology.Home { return topology.GlobalHome })
}

// enrollMembers is enrollPhones for phones with the home that getHome returns for the index of their address.
func enrollMembers(ctx context.Context, issuer *authority.Authority, directory *topology.Directory, addresses []netip.Addr, callerCount int,
	getHome func(index int) topology.Home,
) (*testPhones, error) {
	s := &testPhones{received: make(chan receivedPacket, receiveQueueSize)}
	for index, address := range addresses {
		if err := s.addPhone(ctx, issuer, directory, getHome(index), address, transports[index%len(transports)]); err != nil {
			return nil, err
		}
	}
	s.parties = slices.Clone(s.all[:2*callerCount])
	for index, caller := range s.parties[:callerCount] {
		callee := s.parties[callerCount+index]
		caller.role, caller.peer = roleCaller, callee
		callee.role, callee.peer = roleCallee, caller
	}
	mathrand.Shuffle(len(s.all), func(a, b int) { s.all[a], s.all[b] = s.all[b], s.all[a] })
	return s, nil
}

func (s *testPhones) addPhone(ctx context.Context, issuer *authority.Authority, directory *topology.Directory, home topology.Home, address netip.Addr,
	transport access.Transport,
) error {
	key := generateKey(directory, home)
	certificate, err := issuer.IssueMembershipForAddress(identity.Address{ID: key.GetID(), Home: home}, "mist audit", time.Now().Add(membershipLifetime))
	if err != nil {
		return fmt.Errorf("enroll a phone: %w", err)
	}
	p := &testPhone{id: key.GetID(), home: home, observed: make(map[string]bool), dialTime: clock.Never, descriptionSize: phone.MaxDescriptionSize}
	p.sockets = newSockets(ctx, address, transport, func(packet []byte) {
		select {
		case s.received <- receivedPacket{p, packet}:
		default:
		}
	})
	p.host = phone.NewHost(phone.HostConfig{
		Directory: directory, ObserveLayer: p.recordBytes, Random: crypt.NewRandom(), ReadWallClock: p.link.readWallClock,
		SendPacket: func(_ *phone.Phone, portal *topology.PortalEntry, _ wire.Class, packet []byte) {
			p.recordBytes(packet)
			p.recordFirstPacket(packet)
			if p.isLosingPackets {
				return
			}
			if len(packet) >= access.MaxPacketSize {
				p.hasSentFullSizePacket.Store(true)
			}
			delay := p.delay + p.link.recordTransmission(clock.Now())
			p.sockets.sendPacket(portal, packet, delay)
			s.lastPacketTime = max(s.lastPacketTime, clock.Now().Add(delay))
		},
	})
	p.core.Initialize(p.host, phone.Config{PrivateKey: key, Certificate: certificate, Device: mathrand.Uint64() | 1})
	s.all = append(s.all, p)
	return nil
}

func (s *testPhones) logIn(ctx context.Context, region topology.GroupID) error {
	for batch := range slices.Chunk(s.all, loginBatchSize) {
		for _, p := range batch {
			if err := p.core.Login(clock.Now(), region, true); err != nil {
				return err
			}
		}
		err := s.runTimersUntil(ctx, "log in", s.all, func(p *testPhone) bool { return p.core.GetState() != phone.StateLoggingIn })
		if err != nil {
			return err
		}
	}
	return s.runUntil(ctx, "log in", s.all, func(p *testPhone) bool { return p.core.GetState() == phone.StateRegistered })
}

func (s *testPhones) logOut(ctx context.Context, phones []*testPhone) error {
	for _, p := range phones {
		if err := p.core.Logout(clock.Now()); err != nil {
			return err
		}
	}
	return s.runUntil(ctx, "log out", s.all, func(p *testPhone) bool { return p.core.GetState() == phone.StateOffline || !slices.Contains(phones, p) })
}

// exchangeKeepalives makes the control phones as recently active as an idle phone can be.
func (s *testPhones) exchangeKeepalives(ctx context.Context) error {
	for _, p := range s.all {
		p.probePortals()
	}
	return s.runUntil(ctx, "exchange keepalives", nil, nil)
}

// placeCalls connects every caller to its callee, and then ends all calls. The controls are silent during the
// hang-ups, so that every callee's last packet is later than theirs.
func (s *testPhones) placeCalls(ctx context.Context) error {
	callers := s.parties[:len(s.parties)/2]
	for _, caller := range callers {
		caller.dialTime = 0
	}
	if err := s.runUntil(ctx, "connect", s.all, func(p *testPhone) bool { return p.isConnected || p.role == roleControl }); err != nil {
		return err
	}
	for _, caller := range callers {
		// A call can cause losses, which must not mark the callee either.
		caller.peer.isLosingPackets = true
		caller.peer.probePortals()
		caller.peer.isLosingPackets = false
		if err := caller.core.Hangup(clock.Now(), caller.call); err != nil {
			return err
		}
	}
	return s.runUntil(ctx, "hang up", s.parties, func(p *testPhone) bool { return p.core.IsIdle() })
}

// close logs the phones out, as far as the network permits, and closes their sockets.
func (s *testPhones) close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, logoutTimeout)
	defer cancel()
	for _, p := range s.all {
		_ = p.core.Logout(clock.Now()) // It fails only for a phone that is offline.
	}
	_ = s.runUntil(ctx, "log out", s.all, func(p *testPhone) bool { return p.core.GetState() == phone.StateOffline })
	for _, p := range s.all {
		p.sockets.close()
	}
}

// runUntil is runTimersUntil, after which it delivers packets until none has passed for quietPeriod.
func (s *testPhones) runUntil(ctx context.Context, step string, phones []*testPhone, isDone func(*testPhone) bool) error {
	if err := s.runTimersUntil(ctx, step, phones, isDone); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, stallTimeout, fmt.Errorf("the audit's phones still received packets %v after the step %q", stallTimeout, step))
	defer cancel()
	// Timers outlast the step by quietPeriod, for delayed acknowledgments. Keepalives could prolong it forever.
	timersEnd := clock.Now().Add(quietPeriod)
	return s.deliverPackets(ctx, func() bool {
		if clock.Now() >= timersEnd {
			return clock.Now().Sub(s.lastPacketTime) >= quietPeriod
		}
		for _, p := range phones {
			p.runTimers()
		}
		return false
	})
}

// runTimersUntil delivers all packets and runs the timers of phones, until each of those satisfies isDone. It fails
// if the number of the others has not fallen for stallTimeout.
func (s *testPhones) runTimersUntil(ctx context.Context, step string, phones []*testPhone, isDone func(*testPhone) bool) error {
	var pending []*testPhone
	var maxTickInterval time.Duration
	minPendingCount, progressTime, tickTime := len(phones), clock.Now(), clock.Now()
	err := s.deliverPackets(ctx, func() bool {
		maxTickInterval, tickTime = max(maxTickInterval, clock.Now().Sub(tickTime)), clock.Now()
		for _, p := range phones {
			p.runTimers()
		}
		pending = slices.DeleteFunc(append(pending[:0], phones...), isDone)
		if len(pending) < minPendingCount {
			minPendingCount, progressTime = len(pending), clock.Now()
		}
		return len(pending) == 0 || clock.Now().Sub(progressTime) > stallTimeout
	})
	if err == nil && len(pending) > 0 {
		return fmt.Errorf("%d of the audit's phones did not %s, and none has for %v (their timers ran up to %v late): %s",
			len(pending), step, stallTimeout, maxTickInterval.Round(time.Millisecond), describePhones(pending))
	}
	return err
}

// runTimersFor delivers packets and runs the timers of all phones for duration.
func (s *testPhones) runTimersFor(ctx context.Context, duration time.Duration) error {
	end := clock.Now().Add(duration)
	return s.runTimersUntil(ctx, "stay attached", s.all, func(*testPhone) bool { return clock.Now() >= end })
}

// runTimersDuring serves all phones while task runs on another goroutine. A phone that reads a reply late would take its
// link for a slow one, and send full-size keepalives.
func (s *testPhones) runTimersDuring(ctx context.Context, task func() error) error {
	result := make(chan error, 1)
	go func() { result <- task() }()
	err := s.deliverPackets(ctx, func() bool {
		for _, p := range s.all {
			p.runTimers()
		}
		return len(result) > 0
	})
	return errors.Join(err, <-result)
}

// describePhones counts the phones that have the same transport, role and status.
func describePhones(phones []*testPhone) string {
	counts := map[string]int{}
	for _, p := range phones {
		counts[fmt.Sprintf("%v, %s", p, p.describeStatus())]++
	}
	var groups []string
	for _, description := range slices.Sorted(maps.Keys(counts)) {
		groups = append(groups, fmt.Sprintf("%d times %s", counts[description], description))
	}
	return strings.Join(groups, "; ")
}

func (p *testPhone) describeStatus() string {
	portals := p.core.GetPortals()
	status := fmt.Sprintf("%s with %d attachments", stateNames[p.core.GetState()], len(slices.DeleteFunc(portals[:], func(id topology.RouterID) bool { return id == 0 })))
	if p.core.IsRegistering() {
		status += " and an unacknowledged registration"
	}
	if err := p.sockets.getLastError(); err != nil {
		status += fmt.Sprintf(" (last socket error: %v)", err)
	}
	return status
}

// deliverPackets calls handleTick every timerResolution, until that returns true.
func (s *testPhones) deliverPackets(ctx context.Context, handleTick func() (isDone bool)) error {
	for ticks := time.Tick(timerResolution); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case packet := <-s.received:
			s.deliverPacket(packet)
		case <-ticks:
			// If a tick took longer than timerResolution, every other selection would be a tick, and replies would expire in the queue.
			for range len(s.received) {
				s.deliverPacket(<-s.received)
			}
			if handleTick() {
				return nil
			}
		}
	}
}

func (s *testPhones) deliverPacket(packet receivedPacket) {
	if p := packet.phone; !p.isSilent && p.link.recordArrival(clock.Now(), packet.data) {
		s.lastPacketTime = max(s.lastPacketTime, clock.Now())
		p.core.HandlePacket(clock.Now(), slices.Clone(packet.data))
		p.recordBytes(packet.data)
		p.handleEvents()
	}
}

func (p *testPhone) probePortals() {
	for _, portal := range p.core.GetPortals() {
		p.core.ProbePortal(clock.Now(), portal)
	}
}

// setSilent starts or ends an outage of the phone's network.
func (p *testPhone) setSilent(isSilent bool) {
	p.isSilent = isSilent
	p.sockets.setInputBlocked(isSilent)
}

func (p *testPhone) runTimers() {
	if p.isSilent {
		return
	}
	now := clock.Now()
	if now >= p.dialTime {
		var err error
		p.dialTime, p.callTime = clock.Never, now
		p.call, err = p.core.Call(now, phone.Attempt{Callee: p.peer.id, CalleeHome: p.peer.home, Description: generateRandomBytes(p.descriptionSize)})
		if err != nil {
			p.dialTime = now.Add(redialDelay)
		}
	}
	if now >= p.core.GetNextTimer() {
		p.core.Advance(now)
	}
	p.handleEvents()
}

func (p *testPhone) handleEvents() {
	for event, exists := p.host.PollEvent(); exists; event, exists = p.host.PollEvent() {
		switch {
		case event.Kind == phone.EventSuspended:
			p.suspension = event.Data
		case event.Kind == phone.EventRegistered:
			p.hasRegistered = true
		case event.Kind == phone.EventCallReport, event.Kind == phone.EventRing && p.defersAcknowledgment:
			p.takeCall(event.Call)
		case event.Kind == phone.EventRing:
			p.takeCall(event.Call)
			_ = p.core.Answer(clock.Now(), event.Call, generateRandomBytes(p.descriptionSize)) // After a failure, the step times out.
		case event.Kind == phone.EventCalleeConnected, event.Kind == phone.EventOutcome && event.Outcome == phone.OutcomeConnected:
			p.isConnected = true
			if p.shouldHangUp {
				_ = p.core.Hangup(clock.Now(), event.Call) // After a failure, the step times out.
			}
		case event.Kind == phone.EventOutcome:
			p.dialTime = clock.Now().Add(redialDelay)
		}
	}
}

// takeCall follows a ring or a report.
func (p *testPhone) takeCall(id phone.CallID) {
	p.call = id
	if !p.defersAcknowledgment {
		p.core.AcknowledgeCall(clock.Now(), id)
	}
}
