package report

import (
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

// Builder computes a Report from the events of one run. It decides eligibility as events arrive, and
// marks the eligible attempts with Call.IsMarked.
type Builder struct {
	symbols *history.Symbols
	state   replay.State
	// phases starts with the span before the first phase event.
	phases []phaseRecord
	// phaseCounts holds the number of phase events of each shard. The first shard to enter a phase
	// starts it.
	phaseCounts map[uint16]int
	faults      []history.Event
	eligibility
	// registrations counts acknowledgments by second of Report.Series.
	registrations []int
	lastTime      time.Duration
	pendingLogins map[replay.PhoneID]pendingLogin
	// lastLogins holds the incarnation of each identity's pending login, which its next login replaces.
	lastLogins   map[history.Identity]uint64
	measurements []Measurements
}

type pendingLogin struct {
	start      time.Duration
	phaseIndex int
}

type phaseRecord struct {
	name                                     string
	start                                    time.Duration
	registrationCount                        int
	registrationDelays                       []time.Duration
	slowestLogin                             time.Duration
	pushCount, awakePushCount, lostPushCount int
	droppedReportCount                       int
}

// NewBuilder returns a Builder for events that refer to symbols.
func NewBuilder(symbols *history.Symbols) *Builder {
	return &Builder{
		symbols: symbols, phaseCounts: make(map[uint16]int), eligibility: eligibility{candidates: make(map[*replay.Call]*candidate)},
		pendingLogins: make(map[replay.PhoneID]pendingLogin), lastLogins: make(map[history.Identity]uint64),
	}
}

// Observe accounts for the next event. Events must arrive in time order.
func (b *Builder) Observe(event *history.Event) {
	if b.phases == nil {
		b.phases = []phaseRecord{{name: "setup", start: event.Time}}
	}
	b.lastTime = event.Time
	b.decideEligibility(event.Time)
	b.trackLogin(event)
	switch event.Kind {
	case history.KindPhase:
		b.phaseCounts[event.Shard]++
		if b.phaseCounts[event.Shard] == len(b.phases) {
			b.phases = append(b.phases, phaseRecord{name: b.symbols.GetNote(event.Note).Name, start: event.Time})
		}
	case history.KindFault:
		b.faults = append(b.faults, *event)
		b.state.ApplyCut(event, b.symbols.GetNote(event.Note).Name)
	case history.KindRegisterAck:
		b.countRegistration(event)
	case history.KindPush, history.KindPushLost:
		b.observePush(event)
	case history.KindReportsDropped:
		b.phases[len(b.phases)-1].droppedReportCount += int(event.Count)
	case history.KindMeasurements:
		b.addEncodedMeasurements(b.symbols.GetNote(event.Note).Name)
	default:
	}
	call, isRepeated := b.state.Apply(event)
	if event.Kind == history.KindCallStart && !isRepeated {
		b.addCandidate(call)
	}
}

// trackLogin counts a wake as a login.
func (b *Builder) trackLogin(event *history.Event) {
	id := replay.PhoneID{Identity: event.Identity, Incarnation: event.Incarnation}
	switch event.Kind {
	case history.KindLogin, history.KindWake:
		if event.Kind == history.KindLogin {
			b.endLogin(replay.PhoneID{Identity: event.Identity, Incarnation: b.lastLogins[event.Identity]})
			b.lastLogins[event.Identity] = event.Incarnation
		}
		b.endLogin(id)
		b.pendingLogins[id] = pendingLogin{event.Time, len(b.phases) - 1}
	case history.KindRegisterAck, history.KindPowerOff, history.KindLogout, history.KindKilled, history.KindWakeAbandoned:
		b.endLogin(id)
	default:
	}
}

// endLogin ends the wait of the phone's pending login, if it has one, at the time of the last event.
func (b *Builder) endLogin(id replay.PhoneID) {
	if login, isPending := b.pendingLogins[id]; isPending {
		phase := &b.phases[login.phaseIndex]
		phase.slowestLogin = max(phase.slowestLogin, b.lastTime-login.start)
		delete(b.pendingLogins, id)
		if b.lastLogins[id.Identity] == id.Incarnation {
			delete(b.lastLogins, id.Identity)
		}
	}
}

// countRegistration attributes a registration to the phase of its acknowledgment.
func (b *Builder) countRegistration(event *history.Event) {
	phase := &b.phases[len(b.phases)-1]
	phase.registrationCount++
	phone := b.state.GetPhone(replay.PhoneID{Identity: event.Identity, Incarnation: event.Incarnation})
	if start := min(phone.LoginTime, phone.WakeTime); start != replay.Never {
		phase.registrationDelays = append(phase.registrationDelays, event.Time-start)
	} else if event.Delay > 0 {
		phase.registrationDelays = append(phase.registrationDelays, event.Delay)
	}
	if second, isInSeries := b.getSecond(event.Time); isInSeries {
		*growTo(&b.registrations, second)++
	}
}

// growTo returns the element at index, after extending the slice with zero values to include it.
func growTo[T any](slice *[]T, index int) *T {
	if missing := index + 1 - len(*slice); missing > 0 {
		*slice = append(*slice, make([]T, missing)...)
	}
	return &(*slice)[index]
}
