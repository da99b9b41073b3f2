package timing

import "time"

// Unlisted portals.
const (
	// UnlistedDelay is how long a search tries only the portals that it prefers, listed or unlisted. A connection to an unlisted portal
	// shows it to the access network, so the delay covers WebSocketDelay and a WebSocket probe on a path of 450 ms.
	UnlistedDelay = 2500 * time.Millisecond
	// UnlistedSetDelay separates the first probes of a phone's sets, so that a set which answers keeps the older ones unexposed.
	UnlistedSetDelay = 700 * time.Millisecond
	// BlockCheckInterval is the period at which an awake phone with a portal link probes its portals. With KeepaliveSchedule and
	// UnlistedDelay, it leaves 7 s of 30 s for the new attachments and the registration.
	BlockCheckInterval = 12 * time.Second
	// WebsiteTimeout bounds a response of an unlisted portal's website, and the wait for the next request.
	WebsiteTimeout = time.Minute
	// A phone on unlisted portals probes the listed ones after MinListedCheckInterval, and then at doubling intervals.
	MinListedCheckInterval = time.Minute
	MaxListedCheckInterval = time.Hour
)
