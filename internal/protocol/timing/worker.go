package timing

import "time"

// MaxWorkerWait is how long a frame may wait for the public-key operations that another goroutine does for it. It covers the start of
// that goroutine, which a timer slack of 1 ms can delay, and about ten logins. Admission counts the wait, so it must be far below any target.
const MaxWorkerWait = 3 * time.Millisecond
