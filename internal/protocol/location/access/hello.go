package access

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const helloSize = 4 + crypt.LayerKeySize + 1 + 3

// Hello is the payload of the phone's handshake message. The portal's static key opens it, and anyone can replay it.
// It has only a Seed unless the phone wakes or replaces an attachment.
type Hello struct {
	// Timestamp is the result of NewTimestamp. Unless it IsFresh, the portal ignores Packet.EarlyFrame.
	Timestamp uint32
	// Seed is random, or with IsSuccessor a DeliverySecret.
	Seed crypt.LayerKey
	// IsRetry lets the attachment replace that of an earlier handshake with the same Seed, whose response may be lost.
	IsRetry bool
	// IsStandby becomes the wire.Up.IsStandby of Packet.EarlyFrame.
	IsStandby bool
	// IsSuccessor requests the delivery ID of an attachment that the phone has lost.
	IsSuccessor bool
	// Lease has only a Policy. An initiation proves nothing, so the portal ignores Seconds.
	Lease Lease
}

func (h *Hello) transcode(c *codec.Codec) {
	codec.Uint32(c, &h.Timestamp)
	c.Array(h.Seed[:])
	c.Bits(&h.IsRetry, &h.IsStandby, &h.IsSuccessor)
	h.Lease.transcode(c)
	c.Padding(handshakeResponseSize - helloSize)
}

// NewTimestamp rounds wallTime to timing.TimestampStep, so that it does not show the error of a phone's clock.
func NewTimestamp(wallTime time.Time) uint32 {
	return uint32(wallTime.Round(timing.TimestampStep).Unix())
}

// IsFresh reports whether the phone has sent h within a few seconds of the portal's wallTime.
func (h *Hello) IsFresh(wallTime time.Time) bool {
	return h.Timestamp != 0 && wallTime.Sub(time.Unix(int64(h.Timestamp), 0)).Abs() <= timing.InitiationWindow
}

// SealEarlyFrame returns the Packet.EarlyFrame that holds the encoded Request of a registration.
func (h *Hello) SealEarlyFrame(request []byte) []byte {
	return h.Seed.Seal(nil, crypt.Uplink, request)
}

// OpenEarlyFrame decrypts sealed into buffer, and parses it into request.
func (h *Hello) OpenEarlyFrame(buffer, sealed []byte, request *Request) bool {
	plaintext, isAuthentic := h.Seed.Open(buffer[:0], crypt.Uplink, sealed)
	return isAuthentic && request.Parse(plaintext) && request.Kind == MessageFrame && request.Class == wire.ClassRegister
}
