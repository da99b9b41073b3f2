package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// arrivalDescriptionSize keeps the calls of many tries from overloading a slow machine.
const arrivalDescriptionSize = 1000

// ArrivalOptions sizes the check of arrivals.
type ArrivalOptions struct {
	// TryCount phones are woken over each transport, and as many stay awake. It is at least CandidateCount.
	TryCount int
	// MaxOwnAttachments bounds the anonymous attachments that the caller makes at each portal before each wake.
	MaxOwnAttachments int
}

// defaultArrivalOptions finds a trace that ranks the woken phone among the first sixth of the awake ones.
var defaultArrivalOptions = ArrivalOptions{TryCount: 72, MaxOwnAttachments: 6}

// arrivalTry is one wake.
type arrivalTry struct {
	target *testPhone
	// tokens holds, for each portal, the token of the attachment that the caller ended just before the wake.
	tokens map[topology.RouterID]wire.Token
}

// arrivalCheck does what an adversary would who wakes a person's phone between attachments of its own, and then
// seizes a portal: it looks for the phone whose state is most like that of its own latest attachments.
type arrivalCheck struct {
	ArrivalOptions
	directory *topology.Directory
	portals   []*dump
	phones    *testPhones
	own       ownAttachments
	// tries is in the order of the wakes. The first of each transport serves only as the caller's own phone.
	tries []arrivalTry
}

// CheckArrivals calls and wakes phones of its own on a local cluster, dumps two portals FrameRetention later, and
// scores the guesses of the woken phones' addresses. Without a push gateway the phones log in instead.
func CheckArrivals(ctx context.Context, manifest *cluster.Manifest, options ArrivalOptions) ([]ArrivalScore, error) {
	issuer, err := manifest.ReadAuthority()
	if err != nil {
		return nil, err
	}
	directory, _, err := manifest.ReadDirectory()
	if err != nil {
		return nil, err
	}
	var targets []*target
	for index := range manifest.Routers {
		targets = append(targets, &target{Router: manifest.Routers[index]})
	}
	c := &arrivalCheck{ArrivalOptions: options, directory: directory}
	c.portals, err = selectPortals(directory, targets)
	if err != nil {
		return nil, err
	}
	return c.scoreArrivals(ctx, issuer, new(Secrets))
}

// checkArrivals adds the findings of an arrivalCheck to the result, or an omission if the network does not permit one.
func (a *auditor) checkArrivals(ctx context.Context, options Options, issuer *authority.Authority, targets []*target) error {
	directory, err := options.readDirectory()
	if err != nil {
		return err
	}
	c := &arrivalCheck{ArrivalOptions: defaultArrivalOptions, directory: directory}
	var scores []ArrivalScore
	c.portals, err = selectPortals(directory, targets)
	if err == nil {
		scores, err = c.scoreArrivals(ctx, issuer, options.Secrets)
	}
	if err != nil {
		a.result.Omissions = append(a.result.Omissions, fmt.Sprintf("%s: %v", Arrivals, err))
		return ctx.Err()
	}
	for _, score := range scores {
		for _, finding := range score.Findings {
			a.result.addMatch(finding)
		}
	}
	if slices.ContainsFunc(directory.Regions[0].Portals, func(portal topology.PortalEntry) bool { return portal.WebSocketKeepsTraces }) {
		a.result.Omissions = append(a.result.Omissions, "the ages of sockets: the topology sets websocket_keeps_traces")
	}
	a.result.ArrivalCount = len(scores) * c.TryCount
	kind := "phones that had just logged in"
	if directory.Push != nil {
		kind = "suspended phones, which woke"
	}
	a.result.addCheck("%d calls to %s; %v later, %d portals and their sockets for the time and order of those arrivals",
		a.result.ArrivalCount, kind, FrameRetention, len(c.portals))
	return nil
}

func (c *arrivalCheck) scoreArrivals(ctx context.Context, issuer *authority.Authority, secrets *Secrets) (scores []ArrivalScore, err error) {
	// Each try has a caller, a callee and a control phone.
	pairCount := len(transports) * (c.TryCount + 1)
	c.phones, err = enrollPhones(ctx, issuer, c.directory, drawSourceAddresses(c.portals[0], secrets, 3*pairCount), pairCount)
	if err != nil {
		return nil, err
	}
	defer c.phones.close(ctx)
	defer c.own.close()
	if err := c.wakeTargets(ctx); err != nil {
		return nil, err
	}
	state := newStateIndex(c.phones.all)
	features := make([]portalFeatures, len(c.portals))
	for index, d := range c.portals {
		err = errors.Join(err, d.readMemory(ctx, state, nil))
		features[index] = listFeatures(d, c.phones.all)
		features[index].addSocketFeatures(d.pid, c.phones.all)
		if c.directory.Regions[0].Portals[index].WebSocketKeepsTraces {
			delete(features[index], inodeFeature)
		}
	}
	for _, transport := range transports {
		score, scoreErr := c.scoreTransport(transport, features)
		findings, searchErr := c.searchFirstPackets(ctx, transport)
		score.Findings = append(score.Findings, findings...)
		scores, err = append(scores, score), errors.Join(err, scoreErr, searchErr)
	}
	return scores, err
}

// drawSourceAddresses returns addresses that secrets does not have, or zeros if portal is on another host's network.
func drawSourceAddresses(portal *dump, secrets *Secrets, count int) []netip.Addr {
	if portal.Address.Addr().IsLoopback() {
		return secrets.drawUnusedAddresses(count)
	}
	return make([]netip.Addr, count)
}

// wakeTargets returns FrameRetention after the last call has ended. All phones keep their attachments meanwhile.
func (c *arrivalCheck) wakeTargets(ctx context.Context) error {
	s, region := c.phones, &c.directory.Regions[0]
	callees := slices.Clone(s.parties[len(s.parties)/2:])
	rand.Shuffle(len(callees), func(a, b int) { callees[a], callees[b] = callees[b], callees[a] })
	if err := s.logIn(ctx, region.ID); err != nil {
		return err
	}
	if err := s.suspendPhones(ctx, callees, c.directory); err != nil {
		return err
	}
	for _, callee := range callees {
		try := arrivalTry{callee, map[topology.RouterID]wire.Token{}}
		for index := range region.Portals {
			token, err := c.own.attachAndDetach(ctx, &region.Portals[index], 1+rand.IntN(c.MaxOwnAttachments))
			if err != nil {
				return err
			}
			try.tokens[token.GetPortal()] = token
		}
		if err := c.callAndWake(ctx, callee, region.ID); err != nil {
			return err
		}
		c.tries = append(c.tries, try)
	}
	if err := s.runTimersUntil(ctx, "end their calls", s.all, func(p *testPhone) bool { return p.role == roleControl || p.isConnected && p.core.IsIdle() }); err != nil {
		return err
	}
	return s.runTimersFor(ctx, FrameRetention)
}

// callAndWake returns once callee has registered, through new sockets.
func (c *arrivalCheck) callAndWake(ctx context.Context, callee *testPhone, region topology.GroupID) error {
	caller, isSuspended := callee.peer, callee.suspension != nil
	caller.descriptionSize, callee.descriptionSize, caller.shouldHangUp = arrivalDescriptionSize, arrivalDescriptionSize, true
	if isSuspended {
		caller.dialTime = 0
		caller.runTimers()
	}
	callee.sockets = callee.sockets.reopen(ctx)
	if err := callee.wakePhone(region); err != nil {
		return err
	}
	err := c.phones.runTimersUntil(ctx, "wake", c.phones.all, func(*testPhone) bool { return callee.core.GetState() == phone.StateRegistered })
	if !isSuspended {
		caller.dialTime = clock.Now().Add(time.Second) // An attempt must be younger than the callee's login.
	}
	return err
}
