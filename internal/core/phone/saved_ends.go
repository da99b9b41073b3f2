package phone

import (
	"errors"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// ErrInvalidEnds is the error of RestoreEnds.
var ErrInvalidEnds = errors.New("the saved ends of calls are malformed")

const savedEndFormat = 1

// savedEnd is the part of an outgoingEnd that outlives the process. It holds no key, no time and nothing from which the handset can
// read the peer's identity.
type savedEnd struct {
	body       []byte
	peerHandle handle.Peer
	// peerRoute may be zero. Only its box and the ID of its groupKey are saved.
	peerRoute
	resumptionCount uint8
	// isAddressedByIdentity selects box in place of peerHandle.
	isAddressedByIdentity bool
	// isIdentityKnown is false if the call may have been hidden.
	isIdentityKnown bool
}

// hasDeliveredPrefix reports whether a body that has arrived with prefix names the call of e.
func (e *outgoingEnd) hasDeliveredPrefix(prefix signaling.CallPrefix) bool {
	if !e.isIdentityKnown {
		prefix = signaling.MaskPrefix(prefix, e.tag)
	}
	return prefix == e.callID.GetPrefix()
}

func (s *savedEnd) transcode(c *codec.Codec) {
	format := uint8(savedEndFormat)
	codec.Uint8(c, &format)
	c.Require(format == savedEndFormat)
	codec.Uint8(c, &s.resumptionCount)
	c.Bits(&s.isAddressedByIdentity, &s.isIdentityKnown)
	c.Array(s.peerHandle[:])
	codec.Uint16(c, &s.groupKey.ID)
	c.Array(s.box[:])
	transcodeData(c, &s.body, signaling.MaxFinalBodySize)
	c.Require(s.resumptionCount <= maxResumptionCount && len(s.body) <= signaling.MaxFinalBodySize && getPadding(len(s.body)) == 0)
}

// markEndAsSaved adds the address that outlasts the peer's handle.
func (p *Phone) markEndAsSaved(e *outgoingEnd) {
	e.saveTime = clock.Never
	p.sealEndBox(e)
}

// EncodeEnds returns the ends of calls whose peers may still be answered or connected, and that no lighthouse has stored within
// timing.ClosingPeriod or before the phone went offline. It is usually empty. A driver saves it whenever it changes, for RestoreEnds.
func (p *Phone) EncodeEnds() (encoded []byte) {
	for _, e := range p.outbox.entries {
		if e.saveTime == clock.Never && e.expiryTime == clock.Never && !e.hasReceipt {
			encoded = codec.Append(encoded, e.transcode)
		}
	}
	return encoded
}

// RestoreEnds gives a new phone the result of EncodeEnds, which it sends after its first commit. The phone retains encoded.
func (p *Phone) RestoreEnds(encoded []byte) error {
	var restored outbox
	for len(encoded) > 0 {
		e := &outgoingEnd{tag: drawNonzero[uint32](p.host.config.Random), expiryTime: clock.Never, saveTime: clock.Never}
		var b body
		if !codec.Parse(encoded, func(c *codec.Codec) { e.transcode(c); c.Rest(&encoded) }) || !b.parse(e.body) || b.form < formCancel {
			return ErrInvalidEnds
		}
		e.callID = b.id
		restored.insert(e, p.getMaxOutboxCount())
	}
	p.outbox = restored
	return nil
}

// resumeRestoredEnd sends the restored end of the call with prefix to the handle of a screened query, and reports whether there is one.
// Its saved addresses may have lost their keys. A CANCEL needs the peer's identity, so recordGone replaces it.
func (p *Phone) resumeRestoredEnd(now clock.Time, prefix signaling.CallPrefix, query *signaling.Delivery) bool {
	for _, e := range p.outbox.entries {
		if e.hasDeliveredPrefix(prefix) && query.HasFrom() && !signaling.IsCancelBody(e.body) {
			e.peerHandle, e.isAddressedByIdentity = query.From, false
			e.restart(now)
			return true
		}
	}
	return false
}

func (p *Phone) getMaxOutboxCount() int { return maxOutboxCount + int(p.config.MaxCalls) }
