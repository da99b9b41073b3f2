package timing

import "time"

// MaxCutDuration is how long a region with a home keeps working without the core. The certificates of its routers and of its
// members last that much longer than the others, because their renewal needs the core.
const MaxCutDuration = 30 * 24 * time.Hour

const (
	// RegionalLifetime replaces CoreLifetime on the way from a spine, through a regional lighthouse, to the transit group. The
	// difference covers two crossings of the region's uplink, as for a member abroad.
	RegionalLifetime = CoreLifetime + CoreTransitStep
	// ForwardLifetime is what a frame has left when it passes from a global group to another. The difference to CoreLifetime covers
	// the way from a spine at another site, whose delay a frame from a regional home would otherwise lack.
	ForwardLifetime = CoreLifetime - 100*time.Millisecond
	// CutAttemptTimeout ends an attempt without a receipt while the portals report that a party's home is cut off. Their
	// portal status lags behind a repair, so the first transmissions must have the time to disprove it.
	CutAttemptTimeout = 2 * time.Second
	// RouteTimeout is the time without a receipt after which a message takes another transit group. It outlasts most
	// elections, and leaves an attempt several groups within ReceiptTimeout.
	RouteTimeout = 2 * time.Second
	// HomePollInterval separates the keepalives of a member abroad while its home is cut off.
	HomePollInterval = 10 * time.Second
	// MinHomeSearchInterval separates that member's first two searches for the portals of its home.
	MinHomeSearchInterval = 30 * time.Second
	// MaxHomeSearchInterval ends the doubling of that interval. Each search probes every region, and fails for a member that is really abroad.
	MaxHomeSearchInterval = 10 * time.Minute
)

// The repair of a cut.
const (
	// CutRetryInterval, ± 25%, separates the transmissions of a message that a cut stops. The portals announce the repair, so they
	// matter only if those notices are lost.
	CutRetryInterval = 30 * time.Second
	// RepairSpread bounds the random delay of such a message after that notice. A hang-up has no such delay.
	RepairSpread = 30 * time.Second
	// RepairDetectionTime covers the time from the repair of a region's border until its portals reach a spine.
	RepairDetectionTime = LinkConnectTimeout + 3*HealthInterval
	// OutageBacklogTime is how long a link that ends an outage expects the messages that have waited for it. It leaves
	// their phones half of HangupTimeout.
	OutageBacklogTime = 10 * LinkRefreshInterval
	// OutageQueueTarget is the queue beyond which such a link, while it overflows, sends one of the phones' retransmissions in each
	// OutageRetransmissionInterval. It is below the queue at which the refusal of calls starts.
	OutageQueueTarget            = 2 * UplinkAdmissionTarget
	OutageRetransmissionInterval = time.Second
	// RepairPacingInterval is the period at which a relay adjusts the rate of the waiting logins. It covers a round trip across an uplink.
	RepairPacingInterval = 250 * time.Millisecond
	// RepairQueueTarget is the uplink's queue above which that rate falls. Calls are refused only above UplinkAdmissionTarget.
	RepairQueueTarget = UplinkAdmissionTarget / 2
	// RepairPacingTimeout ends the pacing whatever the uplink's delay. The login that was refused last then retries within a minute of the repair.
	RepairPacingTimeout = time.Minute - RepairDetectionTime - 3*MaxOverloadRetryAfter/2 - HealthInterval
)
