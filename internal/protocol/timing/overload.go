package timing

import "time"

// MaxPushQueueDelay is the wait for the push gateways beyond which a leader refuses new attempts. It exceeds PushFailoverTimeout, so that
// the requests for a gateway that has just failed are no overload.
const MaxPushQueueDelay = time.Second

// CallAdmissionLifetime is how long after the commit of a caller's wake its first attempt counts as admitted. It covers a TURN allocation.
const CallAdmissionLifetime = 10 * time.Second

// DeferredWakeDelay is how long, ± 50%, the wake of a refused caller waits before it continues as background work. Most applications have
// dialed again or suspended by then.
const DeferredWakeDelay = 30 * time.Second
