package report

import "github.com/vanterra/mist/internal/lab/history"

// Report is the result of a run. [Builder] fills what follows from the history; the fields marked
// "measured" come from [Measurements], except Violations, which is the caller's to set.
type Report struct {
	// Violations is the number of promise violations (measured).
	Violations int `json:"violations"`
	// RouterCount is the number of router processes (measured).
	RouterCount int `json:"router_count"`
	// Audit is nil if no audit ran (measured).
	Audit *Audit `json:"audit,omitempty"`
	// Warnings says why figures may not describe the routers. Failures lists the audit findings and the routers' exits
	// of a run on several machines (measured).
	Warnings []string `json:"warnings,omitempty"`
	Failures []string `json:"failures,omitempty"`
	// Phases holds the workload's phases, in order.
	Phases []Phase `json:"phases"`
	// Setup covers the time before the first phase.
	Setup    *Phase  `json:"setup,omitempty"`
	Drain    *Phase  `json:"drain,omitempty"`
	RollCall *Phase  `json:"roll_call,omitempty"`
	Faults   []Fault `json:"faults,omitempty"`
	Cuts     []Cut   `json:"cuts,omitempty"`
	// Series has one element for each second from the start of the first phase.
	Series []Second `json:"series,omitempty"`
}

// Audit summarizes an audit of the routers.
type Audit struct {
	Routers  int `json:"routers"`
	Findings int `json:"findings"`
}

// Phase describes the attempts and registrations that started in one phase.
type Phase struct {
	Name string `json:"name"`
	// StartSeconds is the offset from the start of the first phase.
	StartSeconds    float64 `json:"start_seconds"`
	DurationSeconds float64 `json:"duration_seconds"`
	Attempts        int     `json:"attempts"`
	// Skipped counts arrivals with no idle caller (measured).
	Skipped  int      `json:"skipped"`
	Outcomes Outcomes `json:"outcomes"`
	// Reasons counts the attempts by "outcome/reason".
	Reasons map[string]int `json:"reasons,omitempty"`
	RingFigures
	// LateMissReasons counts by "outcome/reason" the attempts that RingFigures.LateRingSuccess misses.
	LateMissReasons map[string]int `json:"miss_reasons_20s,omitempty"`
	// SlowestLoginMilliseconds is the longest wait of a login that started in the phase. One that is never
	// acknowledged waits until its phone powers off, its identity logs in again or the history ends.
	SlowestLoginMilliseconds float64     `json:"slowest_login_ms"`
	ConnectedPerSecond       float64     `json:"connected_per_second"`
	PostDialMilliseconds     Percentiles `json:"post_dial_ms"`
	// RingMilliseconds is the time from the tap to the ring, as PostDialMilliseconds is to the ringback.
	RingMilliseconds Percentiles `json:"ring_ms"`
	// RefusalMilliseconds is the time from the tap to each outcome of busy that the callee did not cause.
	RefusalMilliseconds  Percentiles `json:"refusal_ms"`
	Registrations        int         `json:"registrations"`
	RegisterMilliseconds Percentiles `json:"register_ms"`
	// RouterCPUSeconds and RouterRSSBytes are sums over the routers of each level (measured).
	RouterCPUSeconds Levels[float64] `json:"router_cpu_seconds"`
	RouterRSSBytes   Levels[int64]   `json:"router_rss_bytes"`
	// RouterCPUMicrosecondsPerCall is the CPU time of all levels per attempt. SetRouterUsage sets it.
	RouterCPUMicrosecondsPerCall float64 `json:"router_cpu_us_per_call"`
	// RouterDiscards counts the packets and frames that routers refused or dropped, by reason (measured).
	RouterDiscards map[string]int64 `json:"router_discards,omitempty"`
	// Links is the traffic on each kind of link (measured).
	Links Links `json:"links,omitzero"`
	// Generator holds the load generator's figures about itself, by name (measured).
	Generator map[string]float64 `json:"generator,omitempty"`
	// Overload is nil in a cohort.
	Overload *Overload `json:"overload,omitempty"`
	// Handsets is nil if no push was delivered and no attempt went to a killed phone. In a cohort, its counts of
	// delivered pushes, lost pushes and dropped reports are zero.
	Handsets *Handsets `json:"handsets,omitempty"`
	// PushGatewayCPUSeconds is the sum over the gateways that the simulator started (measured).
	PushGatewayCPUSeconds float64 `json:"push_gateway_cpu_seconds,omitempty"`
	// Cohorts describes the attempts of each cohort like a phase of their own.
	Cohorts map[string]Phase `json:"cohorts,omitempty"`
	Regions *Regions         `json:"regions,omitempty"`
	Homes   *Homes           `json:"homes,omitempty"`
	// Misses samples the eligible attempts that had no ring or no ringback in time.
	Misses []Miss `json:"misses,omitempty"`
}

// SetRouterUsage records the routers' resource use during the phase.
func (p *Phase) SetRouterUsage(cpuSeconds Levels[float64], rssBytes Levels[int64]) {
	p.RouterCPUSeconds, p.RouterRSSBytes = cpuSeconds, rssBytes
	if p.Attempts > 0 {
		p.RouterCPUMicrosecondsPerCall = cpuSeconds.Sum() * 1e6 / float64(p.Attempts)
	}
}

// Outcomes counts attempts by outcome.
type Outcomes struct {
	Connected int `json:"connected"`
	Rejected  int `json:"rejected"`
	Busy      int `json:"busy"`
	TimedOut  int `json:"timed_out"`
}

// Percentiles summarizes a distribution.
type Percentiles struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Levels holds one value for each level of routers.
type Levels[T int64 | float64] struct {
	Portal     T `json:"portal"`
	Relay      T `json:"relay"`
	Spine      T `json:"spine"`
	Lighthouse T `json:"lighthouse"`
}

// Sum returns the total over the levels.
func (l Levels[T]) Sum() T { return l.Portal + l.Relay + l.Spine + l.Lighthouse }

// Fault is one fault event or recovery.
type Fault struct {
	AtSeconds float64  `json:"at_seconds"`
	Action    string   `json:"action"`
	Routers   []string `json:"routers"`
}

// Second describes the attempts that started, and the registrations that completed, in one second.
type Second struct {
	Attempts      int      `json:"attempts"`
	Eligible      int      `json:"eligible"`
	Missed        int      `json:"missed"`
	Outcomes      Outcomes `json:"outcomes"`
	Registrations int      `json:"registrations"`
	// PostDialMilliseconds is zero if no attempt had a ringback.
	PostDialMilliseconds Percentiles `json:"post_dial_ms"`
}

// Miss is an eligible attempt that had no ring or no ringback in time.
type Miss struct {
	Call      string  `json:"call"`
	Caller    string  `json:"caller"`
	Callee    string  `json:"callee"`
	AtSeconds float64 `json:"at_seconds"`
	// Regions and Homes hold the caller's and the callee's.
	Regions [2]history.Region `json:"regions,omitzero"`
	Homes   [2]history.Region `json:"homes,omitzero"`
	// Result is "outcome/reason".
	Result string `json:"result"`
	// RingMilliseconds and RingbackMilliseconds count from the start of the attempt. They are omitted
	// if the event never happened.
	RingMilliseconds     float64 `json:"ring_ms,omitempty"`
	RingbackMilliseconds float64 `json:"ringback_ms,omitempty"`
	// PushDelayMilliseconds is the delay that extended the attempt's limit.
	PushDelayMilliseconds float64 `json:"push_delay_ms,omitempty"`
}
