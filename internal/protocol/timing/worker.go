package timing

import "time"

// MaxWorkerWait is how long a frame may wait for the public-key operations that another goroutine does for it. It covers the start of
// that goroutine, which a timer slack of 1 ms can delay, and a burst of about 25 logins. Neighbors and admission see the wait as queue delay.
const MaxWorkerWait = 6 * time.Millisecond
