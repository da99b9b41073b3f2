package timing

import "time"

// LogFlushTimeout bounds an exiting program's wait for the reader of its log.
const LogFlushTimeout = time.Second
