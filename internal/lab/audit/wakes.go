package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// wakeCalleeCount phones of each group are called, and as many are not.
	wakeCalleeCount = 32
	// maxWakePortalCount lets a wake replace both of its portals twice.
	maxWakePortalCount = 6
	// wakeInterval separates the logins, and the calls.
	wakeInterval = 10 * time.Millisecond
	// renewalGroupName is that of the sdkPhones.
	renewalGroupName = "a due renewal"
)

var wakeConditions = map[string]linkConditions{
	"a cellular radio":              {roundTrip: 60 * time.Millisecond, radioStartDelay: 400 * time.Millisecond},
	"a radio that starts in 3.5 s":  {roundTrip: 60 * time.Millisecond, radioStartDelay: 3500 * time.Millisecond},
	"a slow link and a lost packet": {roundTrip: 1200 * time.Millisecond, lostResponseCount: 1},
	"a round trip of 3.5 s":         {roundTrip: 3500 * time.Millisecond},
	"a wrong clock":                 {roundTrip: 60 * time.Millisecond, radioStartDelay: 300 * time.Millisecond, lostResponseCount: 1, wallClockOffset: time.Minute},
}

// wakeCheck does what an adversary would who calls a sleeping phone on a real access link, and then seizes its portals: it looks for
// anything that tells the callees from phones on the same kind of link that nobody has called.
type wakeCheck struct {
	issuer    *authority.Authority
	directory *topology.Directory
	portals   []*dump
	// phones holds the callers and all other phones but sdkPhones.
	phones    *testPhones
	sdkPhones []*sdkPhone
	// groups holds the callees and the controls by the name of their conditions.
	groups   map[string][]*testPhone
	findings []Finding
}

// CheckWakes runs only the comparison of woken phones with idle ones on a local cluster. It uses Cluster and Secrets of options.
func CheckWakes(ctx context.Context, options Options) ([]Finding, error) {
	issuer, err := options.Cluster.ReadAuthority()
	if err != nil {
		return nil, err
	}
	targets, err := readTargets(options.Cluster, issuer)
	if err != nil {
		return nil, err
	}
	c := &wakeCheck{issuer: issuer}
	err = c.runCheck(ctx, options, targets)
	return c.findings, err
}

// checkWakes adds the findings of a wakeCheck to the result, and an omission if the network does not permit all of it.
func (a *auditor) checkWakes(ctx context.Context, options Options, issuer *authority.Authority, targets []*target) {
	c := &wakeCheck{issuer: issuer}
	err := c.runCheck(ctx, options, targets)
	for _, finding := range c.findings {
		a.result.addMatch(finding)
	}
	if err != nil {
		a.result.Omissions = append(a.result.Omissions, fmt.Sprintf("wakes on slow and cellular links: %v", err))
		return
	}
	if c.directory.Issuer == nil {
		a.result.Omissions = append(a.result.Omissions, "wakes with a due renewal: the network has no issuer")
	}
	a.result.addCheck("2 calls to each of %d sleeping phones with radios, slow links, lost handshakes and wrong clocks; %v later, %d portals for anything that tells them from idle phones",
		len(c.groups)*wakeCalleeCount, FrameRetention, len(c.portals))
}

func (c *wakeCheck) runCheck(ctx context.Context, options Options, targets []*target) (err error) {
	if c.directory, err = options.readDirectory(); err != nil {
		return err
	}
	if c.portals, err = selectPortalsUpTo(c.directory, targets, maxWakePortalCount); err != nil {
		return err
	}
	if !c.portals[0].Address.Addr().IsLoopback() {
		return errors.New("the phones need addresses of their own, which only a cluster on one machine gives them")
	}
	profileDirectory, err := os.MkdirTemp("", "mist-audit-")
	if err != nil {
		return err
	}
	c.phones = &testPhones{received: make(chan receivedPacket, receiveQueueSize)}
	defer func() {
		c.phones.close(ctx)
		err = errors.Join(err, runOnSDKPhones(ctx, c.sdkPhones, (*sdkPhone).logOut), os.RemoveAll(profileDirectory))
	}()
	if err := c.enrollGroups(ctx, options, profileDirectory); err != nil {
		return err
	}
	if err := c.logInPhones(ctx); err != nil {
		return err
	}
	suspend := func(isSelected func(*testPhone) bool) func(context.Context) error {
		return func(ctx context.Context) error { return c.suspendPhones(ctx, isSelected) }
	}
	compare := func(state string) func(context.Context) error {
		return func(ctx context.Context) error { return c.compareGroups(ctx, state) }
	}
	for _, step := range []func(context.Context) error{
		suspend(isCallee), c.callCallees, compare("awake"),
		suspend(func(p *testPhone) bool { return p.role != roleCaller }), c.callCallees, suspend(isCallee), compare("asleep again"),
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *wakeCheck) enrollGroups(ctx context.Context, options Options, profileDirectory string) error {
	s, addresses := c.phones, options.Secrets.drawUnusedAddresses(3*wakeCalleeCount*(len(wakeConditions)+1))
	addPhone := func() (*testPhone, error) {
		if err := s.addPhone(ctx, c.issuer, c.directory, topology.GlobalHome, addresses[len(s.all)+len(c.sdkPhones)], access.TransportUDP); err != nil {
			return nil, err
		}
		p := s.all[len(s.all)-1]
		p.descriptionSize = len("answer")
		return p, nil
	}
	c.groups = map[string][]*testPhone{}
	for name, conditions := range wakeConditions {
		for range 2 * wakeCalleeCount {
			p, err := addPhone()
			if err != nil {
				return err
			}
			p.link.linkConditions, c.groups[name] = conditions, append(c.groups[name], p)
		}
	}
	for index := 0; index < 2*wakeCalleeCount && c.directory.Issuer != nil; index++ {
		p, err := createSDKPhone(ctx, filepath.Join(profileDirectory, strconv.Itoa(index)), options.Cluster.GetBootstrapPath(), c.directory.Regions[0].Name, addresses[len(s.all)+index])
		if err != nil {
			return err
		}
		if err := p.installMembership(c.issuer, c.directory.Issuer.Lifetime); err != nil {
			return err
		}
		c.sdkPhones, c.groups[renewalGroupName] = append(c.sdkPhones, p), append(c.groups[renewalGroupName], p.owner)
	}
	for _, group := range c.groups {
		for _, index := range rand.Perm(len(group))[:wakeCalleeCount] {
			caller, err := addPhone()
			if err != nil {
				return err
			}
			caller.role, caller.peer, caller.shouldHangUp = roleCaller, group[index], true
			group[index].role, group[index].peer = roleCallee, caller
		}
	}
	rand.Shuffle(len(s.all), func(a, b int) { s.all[a], s.all[b] = s.all[b], s.all[a] })
	return nil
}

// runOnSDKPhones runs action for each of phones on a goroutine of its own, and starts those wakeInterval apart.
func runOnSDKPhones(ctx context.Context, phones []*sdkPhone, action func(*sdkPhone, context.Context) error) error {
	var goroutines sync.WaitGroup
	errs := make([]error, len(phones))
	for index, p := range phones {
		goroutines.Go(func() { errs[index] = action(p, ctx) })
		time.Sleep(wakeInterval)
	}
	goroutines.Wait()
	if index := slices.IndexFunc(errs, func(err error) bool { return err != nil }); index >= 0 {
		return errs[index]
	}
	return nil
}

// runOnSelectedSDKPhones serves the other phones meanwhile.
func (c *wakeCheck) runOnSelectedSDKPhones(ctx context.Context, isSelected func(*testPhone) bool, action func(*sdkPhone, context.Context) error) error {
	selected := slices.DeleteFunc(slices.Clone(c.sdkPhones), func(p *sdkPhone) bool { return !isSelected(p.owner) })
	return c.phones.runTimersDuring(ctx, func() error { return runOnSDKPhones(ctx, selected, action) })
}

// logInPhones gives the phones no radio delay and no loss, so that the controls have no trace of a wake. No step of a wakeCheck
// uses runUntil, whose pause of the timers would outlast the first lease on a slow link.
func (c *wakeCheck) logInPhones(ctx context.Context) error {
	s := c.phones
	for _, p := range s.all {
		p.core.AssumeRoundTrip(p.link.roundTrip)
		if err := errors.Join(p.core.Login(clock.Now(), c.directory.Regions[0].ID, true), s.runTimersFor(ctx, wakeInterval)); err != nil {
			return err
		}
	}
	if err := c.runOnSelectedSDKPhones(ctx, func(*testPhone) bool { return true }, (*sdkPhone).startPhone); err != nil {
		return err
	}
	return s.runTimersUntil(ctx, "log in", s.all, func(p *testPhone) bool { return p.core.GetState() == phone.StateRegistered })
}

func (c *wakeCheck) suspendPhones(ctx context.Context, isSelected func(*testPhone) bool) error {
	s := c.phones
	if err := c.runOnSelectedSDKPhones(ctx, isSelected, (*sdkPhone).closePhone); err != nil {
		return err
	}
	var suspensionErr error
	// A phone that is in a login or a call cannot start, and a late invite abandons a suspension.
	err := s.runTimersUntil(ctx, "suspend", s.all, func(p *testPhone) bool {
		if isSelected(p) && p.core.GetState() == phone.StateRegistered && p.core.IsIdle() {
			if err := p.startSuspension(c.directory); !errors.Is(err, phone.ErrCallInProgress) {
				suspensionErr = errors.Join(suspensionErr, err)
			}
		}
		return !isSelected(p) || p.core.GetState() == phone.StateOffline || suspensionErr != nil
	})
	return errors.Join(err, suspensionErr)
}

// callCallees wakes each callee for one call, and returns once all calls have ended.
func (c *wakeCheck) callCallees(ctx context.Context) error {
	s := c.phones
	for _, caller := range c.listCallers() {
		caller.isConnected = false
		if callee := caller.peer; callee.host != nil {
			if callee.suspension != nil {
				caller.dialTime = 0
			}
			callee.link.startWake(clock.Now())
			if err := errors.Join(callee.wakePhone(c.directory.Regions[0].ID), s.runTimersFor(ctx, wakeInterval)); err != nil {
				return err
			}
		}
	}
	err := c.runOnSelectedSDKPhones(ctx, isCallee, func(p *sdkPhone, ctx context.Context) error {
		if err := p.installMembership(c.issuer, c.directory.Issuer.Lifetime/4); err != nil {
			return err
		}
		return p.startPhone(ctx)
	})
	if err != nil {
		return err
	}
	if err := s.runTimersUntil(ctx, "wake", s.all, func(p *testPhone) bool { return p.core.GetState() != phone.StateLoggingIn }); err != nil {
		return err
	}
	for _, caller := range c.listCallers() {
		if caller.peer.suspension == nil {
			caller.dialTime = clock.Now().Add(time.Second) // An attempt must be younger than the callee's login.
		}
	}
	return s.runTimersUntil(ctx, "end their calls", s.all, func(p *testPhone) bool { return p.core.IsIdle() && (p.role != roleCaller || p.isConnected) })
}

func isCallee(p *testPhone) bool { return p.role == roleCallee }

func (c *wakeCheck) listCallers() []*testPhone {
	return slices.DeleteFunc(slices.Clone(c.phones.all), func(p *testPhone) bool { return p.role != roleCaller })
}

// compareGroups dumps the portals after FrameRetention. state describes the callees and the controls.
func (c *wakeCheck) compareGroups(ctx context.Context, state string) error {
	if err := c.phones.runTimersFor(ctx, FrameRetention); err != nil {
		return err
	}
	var compared []*testPhone
	for _, group := range c.groups {
		compared = append(compared, group...)
	}
	callers := c.listCallers()
	index := newStateIndex(slices.Concat(compared, callers))
	return c.phones.runTimersDuring(ctx, func() error {
		err := forEach(ctx, c.portals, func(ctx context.Context, d *dump) error {
			d.copies = nil
			return d.readMemory(ctx, index, nil)
		})
		if err != nil {
			return err
		}
		copies := groupCopies(c.portals)
		if !slices.ContainsFunc(c.portals, func(d *dump) bool { return d.hasCopy(stateAddress) }) {
			return errors.New("no portal shows the address of any of the audit's phones")
		}
		addFindings := func(name string, phones []*testPhone) {
			for _, text := range (wakeComparison{phones, copies}).findDifferences() {
				c.findings = append(c.findings, c.portals[0].newFinding(CalleeState, 1, fmt.Sprintf("among phones with %s that are %s, %s", name, state, text)))
			}
		}
		for name, group := range c.groups {
			addFindings(name, group)
		}
		addFindings("any link", compared)
		return nil
	})
}
