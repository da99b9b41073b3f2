package timing

import "time"

// MaxPushQueueDelay is the wait for the push gateways beyond which a leader refuses new attempts. It exceeds PushFailoverTimeout, so that
// the requests for a gateway that has just failed are no overload.
const MaxPushQueueDelay = time.Second

// FullCPUBatchPeriod is the shortest period of a router's batches that only full CPUs cause.
const FullCPUBatchPeriod = MaxBatchPeriod / 2

// HomeAdmissionTarget is the delay of one home alone that a relay permits. With the AdmissionTarget that both homes may have, it is
// the tolerable delay, so a busy home that carries its load is not throttled. The relay still starts to refuse before a spine.
const HomeAdmissionTarget = AdmissionTolerance

// MaxRefusalDelay is the time after the tap at which RefusalGrace ends, so that the user learns of a refusal within 2 s.
const MaxRefusalDelay = 1900 * time.Millisecond

// CallAdmissionLifetime is how long after the commit of a caller's wake its first attempt counts as admitted. It covers a TURN allocation.
const CallAdmissionLifetime = 10 * time.Second

// DeferredWakeDelay is how long, ± 50%, the wake of a refused caller waits before it continues as background work. Most applications have
// dialed again or suspended by then.
const DeferredWakeDelay = 30 * time.Second

// An overload, as against the backlog after a stall.
const (
	// OverloadDetectionTime is how long a CPU's delay must stay high without draining before a limiter starts. After a stall of 500 ms, the delay
	// behind the stalled router rises for up to as long, while the backlog passes.
	OverloadDetectionTime = time.Second
	// MaxStallDelay is the most that stalls of 500 ms at two levels add to a delay. A higher one may stand only for LongDelayDetectionTime,
	// which covers the lag of its reports, because the calls behind it would not ring in time.
	MaxStallDelay          = time.Second
	LongDelayDetectionTime = 6 * AdmissionInterval
	// LastResortDetectionTime replaces OverloadDetectionTime at a lighthouse. The work of the calls that were admitted before the
	// portals and spines began to refuse follows for that long.
	LastResortDetectionTime = 3 * time.Second
	// EagerDetectionTime is the same for an uplink, whose buffer overflows sooner, and for CPUs without idle time.
	EagerDetectionTime = 2 * AdmissionInterval
	// FullCPUTolerance, one scheduler tick, replaces AdmissionTolerance on CPUs without idle time. Their delay grows from the target
	// to that at which phones retransmit within a second, and the work of the calls admitted by then is yet to come.
	FullCPUTolerance = 4 * time.Millisecond
	// MaxBacklogDrainTime is the longest time in which a falling delay must become tolerable. A stall of 500 ms at 85% of the capacity takes that long.
	MaxBacklogDrainTime = 3 * time.Second
)

// A full uplink.
const (
	// CallBaselinePeriod is the time over which a router averages the calls that its uplink has carried. It ends CallBaselineLag
	// ago, because most frames of the later calls are yet to come.
	CallBaselinePeriod = 5 * time.Second
	CallBaselineLag    = 3 * time.Second
	// Logins get their whole share of a full uplink once they have been refused for LoginYieldTime, or are told to wait for LoginYieldWait.
	// Their real wait is then up to twice that, because retries are overbooked. Their share starts to grow at half of either time.
	LoginYieldTime = 40 * time.Second
	LoginYieldWait = 20 * time.Second
	// SpeculationPeriod is the age of a message up to which its retransmissions are speculative.
	SpeculationPeriod = 2 * time.Second
	// MaxSpeculativeQueueDelay is the uplink's queue beyond which a relay drops those. A wake's response then misses its
	// first timeout without any loss, and each call would double its bytes.
	MaxSpeculativeQueueDelay = 100 * time.Millisecond
	// StandingQueueTime is the age at which a queue in the network is another flow's, or a longer route. Admission drains
	// that of a surge sooner, although the frames of each admitted call follow for seconds.
	StandingQueueTime = 3 * LinkRefreshInterval
	// StandingQueueMemory covers the time in which a download refills the queue after a loss.
	StandingQueueMemory = 30 * time.Second
	// ForeignQueueTime is for how long a queue must keep its length, although logins are refused, to count as another flow's.
	// Admission then ignores that length for ForeignQueueMemory.
	ForeignQueueTime   = 2 * time.Second
	ForeignQueueMemory = 10 * time.Second
)
