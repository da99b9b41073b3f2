package timing

import "time"

// VersionFloorTolerance is the clock error above which a lighthouse replaces its version floor. It exceeds the rounding and
// the delay of a neighbor's announcement, because a floor that followed those would date logins.
const VersionFloorTolerance = 5 * time.Second
