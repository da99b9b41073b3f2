package signaling

// The fields of a KindInvite body that the callee's lighthouse reads to hold the invite for a wake.
// docs/calls.md defines the body.
const (
	cancelForm          = 3
	fragmentIndexOffset = 17
	fragmentCountOffset = 18
)

// IsCancelBody reports whether the body of a parsed KindInvite is a CANCEL.
func IsCancelBody(body []byte) bool { return body[0] == cancelForm }

// GetFragmentIndex returns which part of an invite the body of a parsed KindInvite holds, if it holds one.
func GetFragmentIndex(body []byte) (index int, isFragment bool) {
	return int(body[fragmentIndexOffset]), !IsCancelBody(body) && body[fragmentIndexOffset] < body[fragmentCountOffset]
}

// CallPrefixSize is the length of a CallPrefix.
const CallPrefixSize = 4

// CallPrefix is the start of a call's ID.
type CallPrefix [CallPrefixSize]byte

// GetCallPrefix returns the prefix in the body of a parsed KindInCall, or of a KindInvite that is no CANCEL.
func GetCallPrefix(body []byte) CallPrefix { return CallPrefix(body[1:]) }

// MaxHeldInvites is the most that a lighthouse holds for one callee, so that the callers of one phone cannot evict the
// invites of others.
const MaxHeldInvites = 16
