package push

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	datagramVersion      = 2
	requestPlaintextSize = 3*optionSize + 1 + len(AttemptID{}) + 8 + SealedTokenSize

	echoOptionType    = codec.OptionBit | 1
	maxWaitOptionType = codec.OptionBit | 2
	retryOptionType   = codec.OptionBit | 3
	optionSize        = 2 + 4

	// RequestSize is the length of a sealed Request with all its optional fields.
	RequestSize = 1 + crypt.LayerOverhead + requestPlaintextSize
	// ReplySize is the length of a sealed Reply with all its optional fields.
	ReplySize = 1 + crypt.LayerOverhead + optionSize + 1 + 1 + len(AttemptID{})
)

// A leader has two budgets for each subscription, which each gain one push per timing.PushRefillInterval. A gateway permits their sum.
const (
	// UrgentBurstSize is the budget for the first pushes of attempts of priority.
	UrgentBurstSize = 10
	// OrdinaryBurstSize is the budget for all other pushes.
	OrdinaryBurstSize = 4
	// BudgetCount is the number of those budgets.
	BudgetCount = 2
)

// AttemptID names one push to a gateway, which merges the requests that have it. It is random.
type AttemptID [16]byte

// Request is the datagram by which a lighthouse asks a gateway for one push. It is
// repeated until a Reply has a status other than StatusPending.
type Request struct {
	// GatewayIndex is the lighthouse's reference for the gateway, below 128.
	GatewayIndex uint8
	// Attempt is zero in a probe, which only asks for a Reply.
	Attempt AttemptID
	// Time is in Unix seconds.
	Time  int64
	Token SealedToken
	// Echo is copied to the immediate Reply, so that the lighthouse can measure the delay of each datagram.
	Echo uint32
	// MaxWaitMilliseconds is the longest wait in the gateway's socket after which this datagram may start the push. The lighthouse may
	// ask another gateway after that. Zero means no limit.
	MaxWaitMilliseconds uint32
	// IsRetry is set after a failure of this push.
	IsRetry bool
}

// IsLate reports whether r must start no push after wait in the gateway's socket.
func (r *Request) IsLate(wait time.Duration) bool {
	return r.MaxWaitMilliseconds != 0 && wait >= time.Duration(r.MaxWaitMilliseconds)*time.Millisecond
}

// IsDeferred reports whether r must fail after the queueDelay of a QueueMeter, so that retries use only spare capacity.
func (r *Request) IsDeferred(queueDelay time.Duration) bool {
	return r.IsRetry && queueDelay >= timing.MaxPushRetryWait
}

func (r *Request) transcode(c *codec.Codec) {
	codec.Uint8(c, &r.GatewayIndex)
	c.Array(r.Attempt[:])
	codec.Uint64(c, &r.Time)
	c.Array(r.Token[:])
}

// Seal appends the datagram to destination.
func (r *Request) Seal(destination []byte, key crypt.LayerKey) []byte {
	var plaintext [requestPlaintextSize]byte
	defer clear(plaintext[:])
	options := codec.AppendUint32Option(codec.AppendUint32Option(plaintext[:0], echoOptionType, r.Echo), maxWaitOptionType, r.MaxWaitMilliseconds)
	var isRetry [4]byte
	if r.IsRetry {
		isRetry[3] = 1
	}
	options = codec.AppendOption(options, retryOptionType, isRetry[:]) // The size of the datagram does not show the value.
	encoded := codec.Append(options, func(c *codec.Codec) { r.transcode(c) })
	return key.Seal(append(destination, datagramVersion), crypt.Uplink, encoded)
}

// Open overwrites r and reports whether datagram is authentic and well formed.
func (r *Request) Open(datagram []byte, key crypt.LayerKey) bool {
	plaintext, isAuthentic := openDatagram(datagram, key, crypt.Uplink)
	r.Echo, r.MaxWaitMilliseconds = codec.GetUint32Option(plaintext, echoOptionType), codec.GetUint32Option(plaintext, maxWaitOptionType)
	r.IsRetry = codec.GetUint32Option(plaintext, retryOptionType) != 0
	return isAuthentic && codec.Parse(codec.SkipOptions(plaintext), func(c *codec.Codec) { r.transcode(c) })
}

// Status is the state of an attempt's push at a gateway.
type Status uint8

const (
	// StatusPending means that the push service has not responded yet.
	StatusPending Status = iota + 1
	// StatusAccepted means that the push service has accepted the message.
	StatusAccepted
	// StatusGone means that the subscription no longer exists.
	StatusGone
	// StatusRefused means that no repetition can succeed.
	StatusRefused
	// StatusFailed means that a later request, to any gateway, may succeed.
	StatusFailed
)

// Reply answers each Request, and is sent once more when a pending push completes. A Request that has waited too long to start its
// push is answered as a probe.
type Reply struct {
	Status Status
	// GatewayIndex and Attempt are those of the Request.
	GatewayIndex uint8
	Attempt      AttemptID
	// Echo is that of the Request, and zero in the Reply that follows a completed push.
	Echo uint32
}

func (r *Reply) transcode(c *codec.Codec) {
	codec.Uint8(c, &r.Status)
	c.Require(r.Status >= StatusPending && r.Status <= StatusFailed)
	codec.Uint8(c, &r.GatewayIndex)
	c.Array(r.Attempt[:])
}

// Seal appends the datagram to destination.
func (r *Reply) Seal(destination []byte, key crypt.LayerKey) []byte {
	encoded := codec.Append(codec.AppendUint32Option(make([]byte, 0, ReplySize), echoOptionType, r.Echo), func(c *codec.Codec) { r.transcode(c) })
	return key.Seal(append(destination, datagramVersion), crypt.Downlink, encoded)
}

// Open overwrites r and reports whether datagram is authentic and well formed.
func (r *Reply) Open(datagram []byte, key crypt.LayerKey) bool {
	plaintext, isAuthentic := openDatagram(datagram, key, crypt.Downlink)
	r.Echo = codec.GetUint32Option(plaintext, echoOptionType)
	return isAuthentic && codec.Parse(codec.SkipOptions(plaintext), func(c *codec.Codec) { r.transcode(c) })
}

func openDatagram(datagram []byte, key crypt.LayerKey, direction crypt.Direction) (plaintext []byte, isAuthentic bool) {
	if len(datagram) == 0 || datagram[0] != datagramVersion {
		return nil, false
	}
	return key.Open(nil, direction, datagram[1:])
}
