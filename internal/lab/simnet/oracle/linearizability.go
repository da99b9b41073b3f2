package oracle

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// maxSearchSteps makes a search that would not end fail instead. Unlike a timeout, it is deterministic.
const maxSearchSteps = 5_000_000

const (
	deviceVersionGap   = 1_000_000
	takeoverVersionGap = 100_000
	// versionOffsetLimit bounds the random number that is added to a version which starts a tenure or equals a floor.
	versionOffsetLimit = 1024
	// minVersionFloor is less than the floor of any leader, which is its Unix boot time times deviceVersionGap.
	minVersionFloor = 1_000_000_000 * deviceVersionGap
	// firstVersionStep divides the floor of a first login without takeover, which is below minVersionFloor.
	firstVersionStep = 1 << 18
)

// findVersionFloor returns the floor from which version may have resulted, or zero.
func findVersionFloor(version uint64) uint64 {
	step := uint64(deviceVersionGap)
	if version < minVersionFloor {
		step = firstVersionStep
	}
	if version < minVersionFloor/10 || version%step >= versionOffsetLimit {
		return 0
	}
	return version - version%step
}

// registrations is the history of one binding, in the terms of registerModel.
//
// A request may take effect at any time after it first reached a lighthouse, or never, so it is a write
// that does not return. Each reply is a read of the state that it reports, between that time and its own.
type registrations struct {
	operations []porcupine.Operation
	writes     map[write]bool
	// readStarts holds the latest start of each distinct read.
	readStarts map[read]time.Duration
	// firstArrivals holds the time at which each request ID first reached a lighthouse.
	firstArrivals map[uint64]time.Duration
	// noticeVersions holds the versions that lighthouses have told to displaced phones.
	noticeVersions []uint64
}

// binding is the state of the specification, which shares no code with the registry.
type binding struct {
	version, tenure, device, incarnation, requestID uint64
	// hasUnknownOffset is set while version lacks its random offset. The next operation that names the version decides it.
	hasUnknownOffset bool
	// hasUnknownTenure is set while version and tenure both lack the offset of the version before, until the next read.
	hasUnknownTenure bool
	// isFinal is set by the last operation. Writes that had no effect are ordered after it.
	isFinal bool
}

type write struct {
	expectedVersion, device, incarnation, requestID uint64
	takeover, logout, renewsTenure                  bool
	// floor is the least version that the write produces.
	floor                   uint64
	heldVersion, heldTenure uint64
}

type read struct {
	version, tenure, incarnation uint64
	// requestID is zero unless the reply says that the request made the binding.
	requestID uint64
}

type finalOperation struct{}

var registerModel = porcupine.Model{
	Init: func() any { return binding{} },
	Step: func(state, input, _ any) (bool, any) {
		current := state.(binding)
		switch input := input.(type) {
		case write:
			return current.apply(input)
		case read:
			current = current.resolveTenure(input.tenure).resolveOffset(input.version)
			return current.matches(input), current
		default:
			return true, binding{isFinal: true}
		}
	},
}

func (b binding) resolveOffset(version uint64) binding {
	if b.hasUnknownOffset && version >= b.version && version < b.version+versionOffsetLimit {
		b.version, b.hasUnknownOffset = version, false
	}
	return b
}

func (b binding) resolveTenure(tenure uint64) binding {
	if b.hasUnknownTenure && tenure >= b.tenure && tenure < b.tenure+versionOffsetLimit {
		b.version, b.tenure, b.hasUnknownTenure = b.version+tenure-b.tenure, tenure, false
	}
	return b
}

// apply refuses a write that would have no effect, instead of skipping it. The search would otherwise try
// every subset of the retransmitted and outdated requests.
func (b binding) apply(w write) (bool, binding) {
	if b.isFinal {
		return true, b
	}
	b = b.resolveOffset(w.expectedVersion)
	isHeldByOtherDevice := b.incarnation != 0 && b.device != w.device
	isTakeoverOfSameHolder := w.takeover && b.device != w.device && w.expectedVersion != 0 &&
		w.expectedVersion <= b.version && b.version < w.expectedVersion+takeoverVersionGap
	if w.expectedVersion != b.version && !isTakeoverOfSameHolder || isHeldByOtherDevice && !w.takeover {
		return false, b
	}
	next := binding{version: b.version + 1, tenure: b.tenure, device: w.device, incarnation: w.incarnation, requestID: w.requestID}
	if b.version != 0 && b.device != w.device {
		next.version += deviceVersionGap
	} else if b.version != 0 && w.takeover {
		next.version += takeoverVersionGap
	}
	next.hasUnknownTenure = b.hasUnknownOffset && next.version >= w.floor
	next.version = max(next.version, w.floor)
	next.hasUnknownOffset = next.version == w.floor
	if w.logout {
		next.incarnation = 0
	}
	isWake := b.incarnation != 0 && b.device == w.device && b.version == w.heldVersion && b.tenure == w.heldTenure
	if w.logout || next.incarnation != b.incarnation && !isWake || w.renewsTenure {
		next.tenure, next.hasUnknownOffset = next.version, true
	}
	return true, next
}

func (b binding) matches(r read) bool {
	return !b.isFinal && b.version == r.version && b.tenure == r.tenure && b.incarnation == r.incarnation &&
		(r.requestID == 0 || r.requestID == b.requestID)
}

func (r *registrations) addRequest(now time.Duration, request *signaling.Registration) {
	if r.writes == nil {
		r.writes, r.readStarts, r.firstArrivals = map[write]bool{}, map[read]time.Duration{}, map[uint64]time.Duration{}
	}
	if _, isKnown := r.firstArrivals[request.RequestID]; !isKnown {
		r.firstArrivals[request.RequestID] = now
	}
	w := write{
		request.ExpectedVersion, request.Device, request.Incarnation, request.RequestID, request.Takeover, request.Logout,
		request.RenewsTenure, 0, request.HeldVersion, request.HeldTenure,
	}
	if !r.writes[w] {
		r.writes[w] = true
		r.operations = append(r.operations, porcupine.Operation{Input: w, Call: int64(now), Return: math.MaxInt64})
	}
}

func (r *registrations) addReply(now time.Duration, delivery *signaling.Delivery) {
	if delivery.Kind == signaling.KindRefusal && !slices.Contains(r.noticeVersions, delivery.Version) {
		r.noticeVersions = append(r.noticeVersions, delivery.Version)
	}
	if delivery.Kind != signaling.KindRegistration {
		return
	}
	reply := &delivery.Reply
	observed := read{version: reply.Version, tenure: reply.Tenure, incarnation: reply.Incarnation}
	if reply.Status == signaling.StatusCommitted || reply.Status == signaling.StatusAcknowledged {
		observed.requestID = reply.RequestID
	}
	// A read whose interval contains that of an equal read proves nothing new, and the search would try
	// every subset of such reads.
	start := r.firstArrivals[reply.RequestID]
	if previous, exists := r.readStarts[observed]; !exists || start > previous {
		r.readStarts[observed] = start
		r.addRead(start, now, observed)
	}
}

func (r *registrations) addRead(start, end time.Duration, observed read) {
	r.operations = append(r.operations, porcupine.Operation{Input: observed, Call: int64(start), Return: int64(end)})
}

func (r *registrations) isLinearizable() bool {
	final := porcupine.Operation{Input: finalOperation{}, Call: math.MaxInt64 - 1, Return: math.MaxInt64}
	model, stepCount := registerModel, 0
	model.Step = func(state, input, output any) (bool, any) {
		stepCount++
		isLegal, next := registerModel.Step(state, input, output)
		return isLegal && stepCount <= maxSearchSteps, next
	}
	return porcupine.CheckOperations(model, append(inferRequestIDs(r.addFloorWrites()), final))
}

// inferRequestIDs gives each read without a requestID that of another read of the same binding. Every write raises the version, so
// both have seen the same write. The search would otherwise try every subset of those reads after each competing write.
func inferRequestIDs(operations []porcupine.Operation) []porcupine.Operation {
	completeReads := map[read]read{}
	for _, operation := range operations {
		if observed, _ := operation.Input.(read); observed.requestID != 0 {
			completeReads[read{version: observed.version, tenure: observed.tenure, incarnation: observed.incarnation}] = observed
		}
	}
	for index, operation := range operations {
		if observed, isRead := operation.Input.(read); isRead && completeReads[observed].requestID != 0 {
			operations[index].Input = completeReads[observed]
		}
	}
	return operations
}

// addFloorWrites returns the operations with a copy of each takeover or first login for each floor that it may have written: one
// that a read shows for its incarnation, or that only a notice shows. No phone can have expected any other.
func (r *registrations) addFloorWrites() []porcupine.Operation {
	var floors []read
	for _, operation := range r.operations {
		if observed, _ := operation.Input.(read); findVersionFloor(observed.version) != 0 {
			observed.version = findVersionFloor(observed.version)
			floors = append(floors, observed)
		}
	}
	for _, version := range r.noticeVersions {
		isRead := slices.ContainsFunc(r.operations, func(operation porcupine.Operation) bool {
			observed, _ := operation.Input.(read)
			return observed.version == version
		})
		if floor := findVersionFloor(version); floor != 0 && !isRead {
			floors = append(floors, read{version: floor}) // A notice names no incarnation.
		}
	}
	operations, isAdded := slices.Clone(r.operations), map[write]bool{}
	for _, operation := range r.operations {
		w, isWrite := operation.Input.(write)
		isFirstLogin := w.expectedVersion == 0 && w.heldVersion == 0 && !w.logout
		if !isWrite || !w.takeover && !isFirstLogin {
			continue
		}
		for _, floor := range floors {
			w.floor = floor.version
			if (floor.incarnation == w.incarnation || floor.tenure == 0) && w.takeover == (w.floor >= minVersionFloor) && !isAdded[w] {
				operation.Input, isAdded[w] = w, true
				operations = append(operations, operation)
			}
		}
	}
	return operations
}

// checkLinearizability ends the history with a read of the leader's binding, so that a write that was
// lost counts even if no later request revealed it.
func (o *Oracle) checkLinearizability(member *simnet.Identity) {
	history, now := &o.getRecord(member).registrations, o.network.GetTime()
	if leader := o.network.GetLeader(member.Group); leader != nil {
		current, _ := leader.GetReplica().Lookup(&member.ID)
		history.addRead(now, now, read{current.Version, current.Tenure, current.Incarnation, current.RequestID})
	}
	if history.isLinearizable() {
		return
	}
	var lines strings.Builder
	for _, operation := range history.operations {
		fmt.Fprintf(&lines, "\n    %.6f to %.6f %T%+v",
			time.Duration(operation.Call).Seconds(), min(time.Duration(operation.Return), now).Seconds(), operation.Input, operation.Input)
	}
	o.network.AddViolation(RuleNotLinearizable, "found no order that explains the registrations of %s:%s", member.Name, lines.String())
}
