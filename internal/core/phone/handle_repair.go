package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A rotation of the lighthouse keys retires both handles of a call whose parties exchange nothing meanwhile. A party that is
// present has the lighthouses renew its handle. In case neither is, a PROBE later
// also travels by identity, as the data of repairFragment, and its delivery carries a new handle. That also moves a call
// whose transit group is down to another.

// maxRepairProbeCount limits the PROBEs by identity after a change of keys or during one silence, because they also reach the peer's later tenures.
// A peer that returns later sends its own.
const maxRepairProbeCount = 6

// repairFragment is no part of an invite, so it causes no push and cannot ring.
var repairFragment = fragment{index: 1, count: 1}

// invertCallID converts between the ID of a call and that of its repairFragment. The fragment's age is not that of the attempt, so
// under the call's ID it would lower the age of that attempt's pending invite at another device.
func invertCallID(id CallID) CallID {
	for index := range id {
		id[index] = ^id[index]
	}
	return id
}

func transcodeWrappedRecord(c *codec.Codec, sealed *[]byte) {
	size := uint16(len(*sealed))
	codec.Uint16(c, &size)
	c.Slice(sealed, int(size))
	transcodeTrailer(c)
}

// needsHandleRenewal reports whether the peer does not respond to PROBEs after a change of keys, and so sends no new handle.
func (c *call) needsHandleRenewal() bool {
	return c.hasSeenRotation && c.isProbing() && c.transmissionCount > 1
}

// needsHandleRepair reports whether a PROBE by identity must follow a record of kind. Only the caller can send one without a caller ID.
func (c *call) needsHandleRepair(now clock.Time, kind recordKind) bool {
	mayHaveLostKeys := c.hasSeenRotation && now.Sub(c.receiveTime) > c.getProbeInterval()+timing.SilenceTimeout
	mayHaveLostTransit := c.isPeerSilent && c.phone.mayChangeRoute(&c.peer) && !c.phone.visit.isCutOffFrom(c.peer.Home)
	return (kind == recordProbe && mayHaveLostKeys || mayHaveLostTransit) &&
		c.state == stateConnected && !c.peer.Withheld && c.repairProbeCount < maxRepairProbeCount && now >= c.nextRepairTime
}

func (c *call) sendProbeByIdentity(now clock.Time, via path) {
	c.repairProbeCount++
	c.nextRepairTime = now.Add(min(timing.SilentProbeInterval, c.getProbeInterval()))
	p := c.phone
	var route peerRoute
	p.changeRoute(&route, &c.peer)
	if !p.updateRoute(&route, &c.peer) {
		return
	}
	sealed := c.session.sealRecord(nil, p.host.outbound[0][:], c.id, &record{kind: recordProbe})
	wrapper := body{form: formInvite, id: invertCallID(c.id), fragment: repairFragment}
	wrapper.ciphertext = codec.Append(nil, func(coder *codec.Codec) { transcodeWrappedRecord(coder, &sealed) })
	p.registration.sendSubmission(now, via, &signaling.Submission{
		Kind: signaling.KindInvite, Tag: c.lighthouseTag, IsLifetimeExtended: via.isLongLived,
		CalleeGroup: route.groupKey.ID, Callee: route.box, Body: signaling.PadBody(wrapper.append(nil)),
	})
}

// receiveRecordByIdentity reports whether wrapper holds an authentic record of c.
func (c *call) receiveRecordByIdentity(now clock.Time, via path, delivery *signaling.Delivery, wrapper *body) bool {
	var sealed []byte
	var b body
	return wrapper.fragment == repairFragment && codec.Parse(wrapper.ciphertext, func(coder *codec.Codec) { transcodeWrappedRecord(coder, &sealed) }) &&
		b.parse(sealed) && b.form == formRecord && c.receiveRecord(now, via, delivery, &b)
}
