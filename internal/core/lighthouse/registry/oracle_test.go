package registry

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// oracle checks a group's output against the promises, in true time.
type oracle struct {
	group               *testGroup
	identities          map[identity.ID]*identityRecord
	acknowledgmentCount int
}

type identityRecord struct {
	// bindings holds every version that any replica has shown.
	bindings map[uint64]Binding
	// inviteTimes is keyed by version, and acknowledgmentTimes by tenure.
	inviteTimes, acknowledgmentTimes map[uint64]time.Duration
	// committedVersion and acknowledged are the latest that a result has reported.
	committedVersion uint64
	acknowledged     Binding
}

// minFenceDistance is fenceWindow on the fastest clock that the design allows.
const minFenceDistance = (timing.FrameLifetime + timing.FenceMargin) / 1_000_000 * (1_000_000 - clock.MaxDriftPPM)

// minInviteDistance is the longest lifetime of an invite that a lighthouse sends, and the margin, on that clock.
const minInviteDistance = (timing.CoreLifetime + timing.FenceMargin) / 1_000_000 * (1_000_000 - clock.MaxDriftPPM)

func (o *oracle) fail(format string, arguments ...any) {
	require.FailNow(o.group.t, fmt.Sprintf(format, arguments...), "at %v", o.group.now)
}

func (o *oracle) getRecord(id identity.ID) *identityRecord {
	if o.identities[id] == nil {
		o.identities[id] = &identityRecord{
			bindings: map[uint64]Binding{}, inviteTimes: map[uint64]time.Duration{}, acknowledgmentTimes: map[uint64]time.Duration{},
		}
	}
	return o.identities[id]
}

func (o *oracle) checkBinding(id identity.ID, binding *Binding) *identityRecord {
	record := o.getRecord(id)
	if known, found := record.bindings[binding.Version]; found && known != *binding {
		o.fail("version %d has two bindings", binding.Version)
	}
	record.bindings[binding.Version] = *binding
	return record
}

func (o *oracle) checkInvite(id identity.ID, binding *Binding) {
	record := o.checkBinding(id, binding)
	if binding.Version < record.acknowledged.Version {
		o.fail("invite to version %d after the acknowledgment of version %d", binding.Version, record.acknowledged.Version)
	}
	record.inviteTimes[binding.Version] = o.group.now
}

func (o *oracle) checkResult(result *Result) {
	binding, now := &result.Binding, o.group.now
	record := o.checkBinding(result.Request.Identity, binding)
	if result.Outcome == Conflict || result.Outcome == Superseded {
		// submit stores in CertificateExpiry the version that was known to be committed then.
		if int64(binding.Version) < result.Request.CertificateExpiry {
			o.fail("refusal by version %d of a request submitted after version %d", binding.Version, result.Request.CertificateExpiry)
		}
		return
	}
	if binding.RequestID != result.Request.RequestID {
		o.fail("success reported with the binding of another request")
	}
	record.committedVersion = max(record.committedVersion, binding.Version)
	if result.Outcome != Acknowledged {
		return
	}
	if binding.Tenure < record.acknowledged.Tenure {
		o.fail("acknowledgment of tenure %d after that of tenure %d", binding.Tenure, record.acknowledged.Tenure)
	}
	for version, inviteTime := range record.inviteTimes {
		if version < binding.Version && now-inviteTime < minInviteDistance {
			o.fail("acknowledgment of version %d only %v after an invite to version %d", binding.Version, now-inviteTime, version)
		}
	}
	for tenure, acknowledgmentTime := range record.acknowledgmentTimes {
		if tenure < binding.Tenure && now-acknowledgmentTime < minFenceDistance {
			o.fail("acknowledgment of tenure %d only %v after one of tenure %d", binding.Tenure, now-acknowledgmentTime, tenure)
		}
	}
	record.acknowledgmentTimes[binding.Tenure] = now
	if binding.Version > record.acknowledged.Version {
		record.acknowledged = *binding
	}
	o.acknowledgmentCount++
}

// checkDurability requires m to hold every version that was reported as committed.
func (o *oracle) checkDurability(m *testMember) {
	for id, record := range o.identities {
		binding, _ := m.Lookup(&id)
		o.checkBinding(id, &binding)
		if binding.Version < record.committedVersion {
			o.fail("member %d has version %d, expected at least %d", m.index, binding.Version, record.committedVersion)
		}
	}
}

func makeID(number int) (id identity.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(number))
	return id
}

// buildRequest returns a request with a new route. The device has one incarnation.
func (g *testGroup) buildRequest(identityNumber int, expectedVersion, device uint64) Request {
	request := Request{
		Identity: makeID(identityNumber), ExpectedVersion: expectedVersion,
		Device: device, Incarnation: 100 + device, RequestID: g.random.Uint64(), Route: Route{SpineGroup: 1},
	}
	g.random.Fill(request.Route.SpineHandle[:])
	g.random.Fill(request.Route.Key[:])
	return request
}

func (g *testGroup) buildTakeover(identityNumber int, expectedVersion, device uint64) Request {
	request := g.buildRequest(identityNumber, expectedVersion, device)
	request.Takeover = true
	return request
}

func (m *testMember) submit(request Request) bool {
	request.CertificateExpiry = int64(m.group.oracle.getRecord(request.Identity).committedVersion)
	m.wakeTime = m.group.now
	return m.Submit(m.readClock(), &request)
}

// invite routes an invite if the member may, and returns the version that it used, or zero.
func (m *testMember) invite(identityNumber int) uint64 {
	id := makeID(identityNumber)
	if !m.hasLease() {
		return 0
	}
	binding, found := m.LookupForResponse(m.readClock(), &id)
	if found && binding.Route.SpineGroup != 0 {
		m.group.oracle.checkInvite(id, &binding)
	}
	return binding.Version
}

// readVersion returns the version that the member has under its lease, or zero.
func (m *testMember) readVersion(identityNumber int) uint64 {
	id := makeID(identityNumber)
	if !m.hasLease() {
		return 0
	}
	binding, _ := m.Lookup(&id)
	return binding.Version
}

// moveLeadership makes target the leader, by draining the other members for a while.
func (g *testGroup) moveLeadership(target *testMember) {
	setDraining := func(isDraining bool) {
		for _, m := range g.members {
			m.election.isDraining, m.scheduler.hasWork, m.wakeTime = isDraining && m != target, true, g.now
		}
	}
	setDraining(true)
	g.waitUntil(target.IsLeader)
	setDraining(false)
}

// send retransmits request to the current leader until it has a result that isFinal accepts.
func (g *testGroup) send(request Request, isFinal func(Outcome) bool) (result Result) {
	g.t.Helper()
	isDone := false
	var transmit func()
	transmit = func() {
		if leader := g.findLeader(); !isDone && leader != nil {
			leader.submit(request)
		}
		if !isDone {
			g.schedule(time.Second, transmit)
		}
	}
	g.waitUntil(g.hasLeader)
	seenCount := len(g.results)
	transmit()
	g.waitUntil(func() bool {
		for ; !isDone && seenCount < len(g.results); seenCount++ {
			result = g.results[seenCount]
			isDone = result.Request.RequestID == request.RequestID && isFinal(result.Outcome)
		}
		return isDone
	})
	return result
}

// commit returns the first result of request.
func (g *testGroup) commit(request Request) Result {
	g.t.Helper()
	return g.send(request, func(Outcome) bool { return true })
}

// register requires the acknowledgment of request, and returns the time that it took.
func (g *testGroup) register(request Request) time.Duration {
	g.t.Helper()
	start := g.now
	result := g.send(request, func(outcome Outcome) bool { return outcome != Committed })
	require.Equal(g.t, Acknowledged, result.Outcome)
	return g.now - start
}

// populate registers count new identities from firstNumber on, as fast as the leader accepts them.
func (g *testGroup) populate(firstNumber, count int) {
	leader, _, _ := g.getRoles()
	expectedCount := g.oracle.acknowledgmentCount + count
	for number := firstNumber; number < firstNumber+count; number++ {
		request := g.buildRequest(number, 0, 1)
		g.waitUntil(func() bool { return len(leader.leadership.registrar.queue) < maxQueuedCount })
		require.True(g.t, leader.submit(request))
	}
	g.waitUntil(func() bool { return g.oracle.acknowledgmentCount >= expectedCount })
}

// verifyRecovery requires all members to serve every committed version.
func (g *testGroup) verifyRecovery() {
	g.t.Helper()
	g.run(timing.ReadLease + time.Second) // Earlier leases end.
	g.waitUntil(g.isServing)
	for _, m := range g.members {
		g.oracle.checkDurability(m)
	}
}
