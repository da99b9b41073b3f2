package timing

import "time"

// LeaderStarvationTimeout is how long a leader may lack CPU time, while a follower has enough, before it hands over.
const LeaderStarvationTimeout = 3 * time.Second
