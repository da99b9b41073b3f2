package timing

import "time"

// WebSocketAckTimeout closes a phone's connection whose bytes are not acknowledged. A portal does not reset a connection
// that it no longer has.
const WebSocketAckTimeout = 10 * time.Second
