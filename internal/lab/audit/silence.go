package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// minFrameSize exceeds the bytes of two keepalives with their key updates in a socket, and is below those of any frame.
	minFrameSize = 300
	// samplingPeriod exceeds the longest interval between two repetitions of a closing message.
	samplingPeriod, samplingInterval = 6 * time.Second, 500 * time.Millisecond
	// keyUpdatePeriod lets the portals erase the traffic of the logins.
	keyUpdatePeriod = 2 * timing.ErasureInterval
	dialPeriod      = time.Second
	// A finding needs minMarkedCallees of 8, and at most maxMarkedControls of 16. Repeated keepalives can mark any phone.
	minMarkedCallees, maxMarkedControls = 6, 2
)

// silenceCheck looks for what a portal shows of callees after calls in which one party has lost its network.
type silenceCheck struct {
	directory *topology.Directory
	portals   []*dump
	phones    *testPhones
	// abandonedCallees hang up after their callers have gone silent, and silentCallees are called in an outage.
	abandonedCallees, silentCallees []*testPhone
	// tokenCounts holds the number of copies of each phone's tokens in the portals' memory before those calls end.
	tokenCounts map[*testPhone]int
	// markCounts holds the number of samples that mark each phone, among sampleCount.
	markCounts  map[*testPhone]int
	sampleCount int
	hasSockets  bool
}

// checkSilence adds the findings of checkRegistrations, a silenceCheck and checkDeletedKeys to the result, or an omission.
func (a *auditor) checkSilence(ctx context.Context, options Options, issuer *authority.Authority, targets, lighthouses []*target) (err error) {
	c := &silenceCheck{markCounts: map[*testPhone]int{}}
	c.directory, err = options.readDirectory()
	if err != nil {
		return err
	}
	c.portals, err = selectPortals(c.directory, targets)
	if err == nil {
		pairCount := 2 * len(transports) * callCount
		c.phones, err = enrollPhones(ctx, issuer, c.directory, drawSourceAddresses(c.portals[0], options.Secrets, 3*pairCount), pairCount)
	}
	if err == nil {
		defer c.phones.close(ctx)
		err = c.phones.logIn(ctx, c.directory.Regions[0].ID)
	}
	if err == nil {
		err = a.checkRegistrations(ctx, c.phones, c.directory, lighthouses)
	}
	if err == nil {
		err = c.callAndSample(ctx)
	}
	if err == nil {
		c.report(&a.result)
		err = a.checkDeletedKeys(ctx, c.phones, lighthouses)
	} else {
		a.result.Omissions = append(a.result.Omissions, fmt.Sprintf("calls with a silent party: %v", err))
	}
	if err != nil {
		a.result.Omissions = append(a.result.Omissions, fmt.Sprintf("deleted keys of Go maps: %v", err))
	}
	return ctx.Err()
}

func (c *silenceCheck) callAndSample(ctx context.Context) (err error) {
	s := c.phones
	callees := s.parties[len(s.parties)/2:]
	c.abandonedCallees, c.silentCallees = callees[:len(callees)/2], callees[len(callees)/2:]
	for _, p := range s.parties {
		p.descriptionSize = arrivalDescriptionSize
	}
	for _, callee := range c.abandonedCallees {
		callee.peer.dialTime = 0
	}
	err = s.runUntil(ctx, "connect", s.all, func(p *testPhone) bool { return p.isConnected || !slices.Contains(c.abandonedCallees, p) })
	for _, p := range s.all {
		p.hasSentFullSizePacket.Store(false) // From now on, only a keepalive of a callee or a control phone has that size.
	}
	if err := errors.Join(err, s.runTimersFor(ctx, keyUpdatePeriod)); err != nil {
		return err
	}
	state := newStateIndex(s.all)
	err = s.runTimersDuring(ctx, func() (err error) {
		c.tokenCounts, err = c.countTokens(ctx, state)
		return err
	})
	if err != nil {
		return err
	}
	defer func() {
		for _, p := range s.all {
			p.setSilent(false)
		}
	}()
	if err := c.endCalls(ctx); err != nil {
		return err
	}
	for end := clock.Now().Add(samplingPeriod); clock.Now() < end && err == nil; {
		err = errors.Join(s.runTimersDuring(ctx, func() error { return c.takeSample(ctx, state) }), s.runTimersFor(ctx, samplingInterval))
	}
	return err
}

// endCalls returns FrameRetention after the last packet of any caller. Half of the control phones go silent too.
func (c *silenceCheck) endCalls(ctx context.Context) error {
	s := c.phones
	for index, p := range s.all {
		p.setSilent(p.role == roleControl && index%2 == 0 || slices.Contains(c.silentCallees, p) || slices.Contains(c.abandonedCallees, p.peer))
	}
	for _, callee := range c.abandonedCallees {
		if err := callee.core.Hangup(clock.Now(), callee.call); err != nil {
			return err
		}
	}
	for _, callee := range c.silentCallees {
		callee.peer.dialTime = 0
	}
	if err := s.runTimersFor(ctx, dialPeriod); err != nil {
		return err
	}
	for _, callee := range c.silentCallees {
		callee.peer.setSilent(true)
	}
	return s.runTimersFor(ctx, FrameRetention)
}

func (c *silenceCheck) countTokens(ctx context.Context, state *stateIndex) (map[*testPhone]int, error) {
	err := forEach(ctx, c.portals, func(ctx context.Context, d *dump) error { return d.readMemory(ctx, state, nil) })
	counts := map[*testPhone]int{}
	for _, d := range c.portals {
		for _, found := range d.copies {
			if found.kind == stateToken {
				counts[found.phone]++
			}
		}
	}
	return counts, err
}

// takeSample marks each phone for which a portal has a further copy of a token, or a socket with the bytes of a frame.
func (c *silenceCheck) takeSample(ctx context.Context, state *stateIndex) error {
	isMarked, err := c.findMarkedSockets()
	tokenCounts, dumpErr := c.countTokens(ctx, state)
	for p, count := range tokenCounts {
		isMarked[p] = isMarked[p] || count > c.tokenCounts[p]
	}
	c.sampleCount++
	for p, hasMark := range isMarked {
		if hasMark {
			c.markCounts[p]++
		}
	}
	return errors.Join(err, dumpErr)
}

func (c *silenceCheck) findMarkedSockets() (isMarked map[*testPhone]bool, err error) {
	isMarked = map[*testPhone]bool{}
	if slices.ContainsFunc(c.directory.Regions[0].Portals, func(portal topology.PortalEntry) bool { return portal.WebSocketKeepsTraces }) {
		return isMarked, nil
	}
	records, err := readSocketTable(unix.AF_INET)
	ipv6Records, _ := readSocketTable(unix.AF_INET6) // The host may lack IPv6.
	owners := map[tcpConnection]*testPhone{}
	for _, p := range c.phones.all {
		for _, connection := range p.sockets.listTCPConnections() {
			owners[tcpConnection{local: connection.local, peer: connection.peer}] = p
		}
	}
	for _, record := range slices.Concat(records, ipv6Records) {
		if p := owners[tcpConnection{local: record.peer, peer: record.local}]; p != nil {
			// Any phone on a slow link sends full-size keepalives, which exceed a closing message's repetitions.
			hasFullSizeKeepalive := record.receivedSize >= access.MaxPacketSize && p.hasSentFullSizePacket.Load()
			hasRepetition := record.receivedSize >= minFrameSize && !hasFullSizeKeepalive
			c.hasSockets, isMarked[p] = true, isMarked[p] || hasRepetition || record.sendQueueSize >= minFrameSize
		}
	}
	return isMarked, err
}

// report counts a callee by the kind of its call. A repetition marks some samples, and an undelivered invite all.
func (c *silenceCheck) report(result *Result) {
	for _, transport := range transports {
		c.reportCallees(result, c.abandonedCallees, transport, 1, "that hung up on a silent caller")
		c.reportCallees(result, c.silentCallees, transport, c.sampleCount, "that were called in an outage")
	}
	if !c.hasSockets {
		result.Omissions = append(result.Omissions, "sockets after calls with a silent party: the portals keep traces, or are in another network namespace")
	}
	result.addCheck("%d calls with a silent caller and %d with a silent callee; from %v later, %d samples of the portals' memory and sockets",
		len(c.abandonedCallees), len(c.silentCallees), FrameRetention, c.sampleCount)
}

func (c *silenceCheck) reportCallees(result *Result, callees []*testPhone, transport access.Transport, minMarkCount int, description string) {
	countMarked := func(phones []*testPhone, role role) (count int) {
		for _, p := range phones {
			if p.role == role && p.sockets.transport == transport && c.markCounts[p] >= minMarkCount {
				count++
			}
		}
		return count
	}
	calleeCount, controlCount := countMarked(callees, roleCallee), countMarked(c.phones.all, roleControl)
	summary := fmt.Sprintf("frames of %d of %d %s callees %s, and of %d control phones", calleeCount, callCount, transportNames[transport], description, controlCount)
	if controlCount > maxMarkedControls {
		result.Omissions = append(result.Omissions, "inconclusive: "+summary)
	} else if calleeCount >= minMarkedCallees {
		result.addMatch(c.portals[0].newFinding(CalleeState, calleeCount, summary))
	}
}
