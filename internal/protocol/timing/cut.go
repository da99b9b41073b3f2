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
