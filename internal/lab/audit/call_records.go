package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// recordedCallCount callees ring and do not acknowledge it, and as many are logged out.
	recordedCallCount = len(transports) * callCount / 2
	// checkpointAllowance covers the writes of a checkpoint, and a dump.
	checkpointAllowance = 15 * time.Second
	erasurePollInterval = 5 * time.Second
	// bindingsPerChunk is the number of bindings that add timing.RowErasureDelayPerChunk.
	bindingsPerChunk = 512
)

// recordCheck leaves call records at the lighthouses, searches them for what they show of their calls, acknowledges them, and
// requires their erasure.
type recordCheck struct {
	lighthouses []*target
	// keyHolders has one router of each group of spines and lighthouses.
	keyHolders      []*target
	coversAllGroups bool
	phones          *testPhones
	region          topology.GroupID
	window          callWindow
	calls           []recordedCall
	// acknowledgmentTime is after the commit of the last acknowledgment.
	acknowledgmentTime clock.Time
}

type recordedCall struct {
	caller *testPhone
	id     signaling.CallID
	// body is the first fragment of the invite.
	body []byte
	// layers holds what the caller and the callee have sent and received, at each layer.
	layers  [][]byte
	hasRung bool
}

// CheckCallRecords runs only the searches of call records, which take about as long as the records' erasure.
func CheckCallRecords(ctx context.Context, options Options) (*Result, error) {
	issuer, err := options.Cluster.ReadAuthority()
	if err != nil {
		return nil, err
	}
	targets, err := readTargets(options.Cluster, issuer)
	if err != nil {
		return nil, err
	}
	a := new(auditor)
	a.checkRecordErasure(ctx, a.checkRecordContents(ctx, options, issuer, targets, sampleTargets(targets, options.SampleSize)[topology.Lighthouse]))
	return &a.result, ctx.Err()
}

// checkRecordContents adds its findings to the result, and returns the check for checkRecordErasure. It adds an omission and
// returns nil if the network does not permit the check.
func (a *auditor) checkRecordContents(ctx context.Context, options Options, issuer *authority.Authority, targets, lighthouses []*target) *recordCheck {
	c := new(recordCheck)
	if err := c.searchAndAcknowledge(ctx, options, issuer, targets, lighthouses, &a.result); err != nil {
		a.result.Omissions = append(a.result.Omissions, fmt.Sprintf("call records: %v", err))
		return nil
	}
	return c
}

func (c *recordCheck) searchAndAcknowledge(ctx context.Context, options Options, issuer *authority.Authority, targets, lighthouses []*target, result *Result) error {
	directory, _, err := options.Cluster.ReadDirectory()
	if err != nil {
		return err
	}
	portals, err := selectPortals(directory, targets)
	if err != nil {
		return err
	}
	c.selectRouters(directory, targets, lighthouses)
	c.phones, err = enrollPhones(ctx, issuer, directory, drawSourceAddresses(portals[0], options.Secrets, 4*recordedCallCount), 2*recordedCallCount)
	if err != nil {
		return err
	}
	defer c.phones.close(ctx)
	if err := c.leaveRecords(ctx); err != nil {
		return err
	}
	if err := c.phones.runTimersDuring(ctx, func() error { return c.searchContents(ctx, result) }); err != nil {
		return err
	}
	return c.acknowledgeRecords(ctx)
}

func (c *recordCheck) selectRouters(directory *topology.Directory, targets, lighthouses []*target) {
	c.region = directory.Regions[0].ID
	c.lighthouses = slices.DeleteFunc(slices.Clone(lighthouses), func(router *target) bool { return router.pid == 0 })
	c.coversAllGroups = hasRunningMemberOfEachGroup(directory, c.lighthouses)
	for _, router := range targets {
		isListed := slices.ContainsFunc(c.keyHolders, func(holder *target) bool { return holder.getGroupID() == router.getGroupID() })
		if router.Level >= topology.Spine && !isListed {
			c.keyHolders = append(c.keyHolders, router)
		}
	}
}

// leaveRecords returns once the lighthouses may keep nothing of the attempts but their records.
func (c *recordCheck) leaveRecords(ctx context.Context) error {
	s := c.phones
	callers, absentCallees := s.parties[:2*recordedCallCount], s.parties[3*recordedCallCount:]
	if err := s.logIn(ctx, c.region); err != nil {
		return err
	}
	if err := s.logOut(ctx, absentCallees); err != nil {
		return err
	}
	c.window = callWindow{start: clock.Now(), wallTime: time.Now()}
	for _, caller := range callers {
		caller.dialTime, caller.descriptionSize, caller.peer.defersAcknowledgment = 0, arrivalDescriptionSize, true
	}
	err := s.runTimersUntil(ctx, "ring", s.all, func(p *testPhone) bool {
		return p.role != roleCallee || p.call != phone.CallID{} || slices.Contains(absentCallees, p)
	})
	if err := errors.Join(err, s.runTimersFor(ctx, dialPeriod)); err != nil {
		return err
	}
	for _, caller := range callers {
		_ = caller.core.Cancel(clock.Now(), caller.call) // It fails if the attempt was refused.
		caller.handleEvents()
		caller.dialTime = clock.Never
		layers := slices.Concat(caller.takeObservations(), caller.peer.takeObservations())
		if body := findFirstFragment(layers, caller.call); body != nil {
			c.calls = append(c.calls, recordedCall{caller, caller.call, body, layers, caller.peer.call == caller.call})
		}
	}
	if err := s.logOut(ctx, callers); err != nil {
		return err
	}
	c.window.duration = clock.Now().Sub(c.window.start)
	return s.runTimersFor(ctx, timing.AttemptRetention+timing.ErasureInterval)
}

// findFirstFragment returns that of the attempt with id, or nil if layers lacks it.
func findFirstFragment(layers [][]byte, id signaling.CallID) []byte {
	for _, layer := range layers {
		var invite signaling.Submission
		if invite.Parse(layer) && invite.Kind == signaling.KindInvite && invite.GetCallID() == id && !signaling.IsCancelBody(invite.Body) {
			if index, _ := signaling.GetFragmentPosition(invite.Body); index == 0 {
				return invite.Body
			}
		}
	}
	return nil
}

// acknowledgeRecords reduces c.calls to those whose callees have had them, and have a confirmation of their acknowledgment.
func (c *recordCheck) acknowledgeRecords(ctx context.Context) error {
	s := c.phones
	callees := s.parties[2*recordedCallCount:]
	for _, callee := range callees {
		callee.defersAcknowledgment = false
		if callee.core.GetState() != phone.StateOffline {
			callee.core.AcknowledgeCall(clock.Now(), callee.call)
		} else if err := callee.core.Login(clock.Now(), c.region, true); err != nil {
			return err
		}
	}
	err := s.runUntil(ctx, "acknowledge their calls", callees, func(p *testPhone) bool {
		return p.core.GetState() == phone.StateRegistered && p.core.IsInboxSynchronized()
	})
	c.calls = slices.DeleteFunc(c.calls, func(call recordedCall) bool { return call.caller.peer.call != call.id })
	c.acknowledgmentTime = clock.Now()
	if err == nil && len(c.calls) < recordedCallCount {
		return fmt.Errorf("only %d of %d calls have rung or were reported", len(c.calls), 2*recordedCallCount)
	}
	return err
}

// checkRecordErasure dumps each lighthouse until it has nothing of the acknowledged records, or its time for that has passed.
// It does nothing for nil.
func (a *auditor) checkRecordErasure(ctx context.Context, c *recordCheck) {
	if c == nil {
		return
	}
	index := c.newBodyIndex()
	err := forEach(ctx, c.lighthouses, func(ctx context.Context, lighthouse *target) error {
		findings, err := c.waitForErasure(ctx, lighthouse, index)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for _, finding := range findings {
			a.result.addMatch(finding)
		}
		return err
	})
	if err != nil {
		a.result.Omissions = append(a.result.Omissions, fmt.Sprintf("%s: %v", AcknowledgedRecords, err))
		return
	}
	a.result.AcknowledgedRecordCount = len(c.calls)
	a.result.addCheck("%d lighthouses for the invites and the callers' handles of %d acknowledged records, after a checkpoint and a garbage collection were due",
		len(c.lighthouses), len(c.calls))
}

func (c *recordCheck) waitForErasure(ctx context.Context, lighthouse *target, index *bodyIndex) ([]Finding, error) {
	report, err := lighthouse.FetchStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the number of bindings of %s: %w", lighthouse.Name, err)
	}
	chunkCount := 1 + int(report.Metrics["mist_registry_bindings"])/bindingsPerChunk
	checkpointDelay := timing.RowErasureDelay + time.Duration(chunkCount)*timing.RowErasureDelayPerChunk
	deadline := c.acknowledgmentTime.Add(checkpointDelay + checkpointAllowance + timing.RouterCollectionInterval)
	for {
		isDue := clock.Now() >= deadline
		findings, err := c.findResidue(ctx, lighthouse, index)
		if err != nil || len(findings) == 0 || isDue {
			return findings, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(erasurePollInterval):
		}
	}
}
