package timing

import "time"

// MaxCutDuration is how long a region with a home keeps working without the core. The certificates of its routers and of its
// members last that much longer than the others, because their renewal needs the core.
const MaxCutDuration = 30 * 24 * time.Hour
