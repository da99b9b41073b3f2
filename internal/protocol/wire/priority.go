package wire

import "github.com/vanterra/mist/internal/protocol/codec"

// Priority is what a phone states about the purpose of a handshake, a registration or an invite. It is outside every
// encrypted layer that the router does not end, so that a refusal needs no public-key operation. No router retains it.
type Priority uint8

const (
	// PriorityBackground is for work on which no call waits, such as a login or the replacement of one portal.
	PriorityBackground Priority = iota
	// PriorityNewCall is for the first step of an attempt: its invite, or the wake of its caller.
	PriorityNewCall
	// PriorityAdmittedCall is for the later steps of admitted work, such as the wake of a pushed callee, and for a roam.
	PriorityAdmittedCall
	// PriorityCount is the number of priorities.
	PriorityCount
)

// In an upward frame, the priority has the bits of the two flags that only downward frames use.
const (
	priorityMask = FlagRegistered | FlagRefusal
	priorityUnit = FlagRegistered
	// priorityWithoutRoute is the spare value of those bits, which encodes Up.OmitsRoute.
	priorityWithoutRoute = PriorityCount
)

// TranscodeUpwardFlags transcodes the byte that holds the flags and the priority of an upward frame.
func TranscodeUpwardFlags(c *codec.Codec, flags *Flags, priority *Priority) {
	transcodePackedFlags(c, flags, priority)
	c.Require(*priority < PriorityCount)
}

func transcodePackedFlags(c *codec.Codec, flags *Flags, priority *Priority) {
	packed := *flags | Flags(*priority)*priorityUnit
	codec.Uint8(c, &packed)
	*flags, *priority = packed&^priorityMask, Priority(packed&priorityMask/priorityUnit)
}
