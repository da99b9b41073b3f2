package wire

// Class is a frame's traffic class. Lower values are served first.
type Class uint8

// The traffic classes.
const (
	// ClassControl is link control and replication. Phones cannot use it.
	ClassControl Class = iota
	ClassInCall
	ClassRegister
	ClassInvite
	// ClassCount is the number of classes.
	ClassCount
)
