package timing

import "time"

// The wall-clock times in the handshake of a wake. They bound replays, and no promise but unlinkability depends on them.
const (
	// TimestampStep is the multiple to which a phone rounds the time in its initiation.
	TimestampStep = 2 * time.Second
	// MaxPhoneClockError is how far a phone's wall clock may have been from its last portal's, for it to state the time.
	MaxPhoneClockError = 2 * time.Second
	// InitiationWindow is how far that time may be from the portal's. It leaves a second for the transit.
	InitiationWindow = TimestampStep/2 + MaxPhoneClockError + time.Second
)
