package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// These methods make a phone a modified one, which combines the parts of different calls.

// SetReferrer makes the phone accept the referrals of referrer.
func (p *Phone) SetReferrer(referrer identity.Address) {
	p.host.config.GetReferrer = func() (identity.Address, bool) { return referrer, true }
}

// GetReceiveTime returns the arrival of the latest authentic record of the call with id.
func (p *Phone) GetReceiveTime(id CallID) clock.Time { return p.calls.findCall(id).receiveTime }

// SendQuery sends the query of the call with id to recipient, or to its peer if recipient is nil. No response ends the call.
func (p *Phone) SendQuery(now clock.Time, id CallID, recipient *identity.ID) {
	c := p.calls.findCall(id)
	peer := c.peer
	if recipient != nil {
		c.peer = Caller{ID: *recipient}
	}
	c.sendQuery(now, c.getPreferredPath())
	c.peer, c.query = peer, nil
}

// SendProbe sends a PROBE of the call with id, by the peer's handle in the call with handleCallID.
func (p *Phone) SendProbe(now clock.Time, id, handleCallID CallID) {
	c := p.calls.findCall(id)
	own := c.peerHandle
	c.peerHandle = p.calls.findCall(handleCallID).peerHandle
	c.sendMessage(now, c.getPreferredPath(), record{kind: recordProbe})
	c.peerHandle = own
}

// Target is the address of a message by identity: the box of Referral if that is set, and otherwise a new box for ID.
type Target struct {
	ID       identity.ID
	Referral []byte
}

func (p *Phone) mustParseReferral(encoded []byte) *referral {
	parsed, _, err := p.parseReferral(identity.ID{}, encoded)
	if err != nil {
		panic(err)
	}
	return parsed
}

func (p *Phone) sendToTarget(now clock.Time, target Target, submission signaling.Submission) {
	var route peerRoute
	if target.Referral != nil {
		route = p.mustParseReferral(target.Referral).routes[0]
	} else {
		p.updateRoute(&route, &Caller{ID: target.ID})
	}
	submission.CalleeGroup, submission.Callee = route.groupKey.ID, route.box
	p.registration.sendSubmission(now, path{priority: wire.PriorityNewCall}, &submission)
}

// GetReferralID returns the call ID that the holder of a referral knows.
func (p *Phone) GetReferralID(encoded []byte) CallID { return p.mustParseReferral(encoded).id }

// SendInvite sends target one invite with id, which is encrypted to the key of callee, or to that of its referral.
func (p *Phone) SendInvite(now clock.Time, target, callee Target, id CallID) {
	attempt := Attempt{Callee: callee.ID, Timeout: time.Minute}
	if callee.Referral != nil {
		attempt.referral = p.mustParseReferral(callee.Referral)
	}
	_, parts, _ := sealInvite(id, &attempt, &p.config, p.host.config.Random)
	invite := body{form: formInvite, id: id, fragment: fragment{count: 1}, ciphertext: parts[0]}
	p.sendToTarget(now, target, signaling.Submission{Kind: signaling.KindInvite, Body: invite.append(nil)})
}

// SendCancel sends target the CANCEL of a referral.
func (p *Phone) SendCancel(now clock.Time, target Target, encoded []byte) {
	cancel := body{form: formCancel, secret: p.mustParseReferral(encoded).secret}
	p.sendToTarget(now, target, signaling.Submission{Kind: signaling.KindInvite, Body: signaling.PadBody(cancel.append(nil))})
}

// SendFinalHangup makes the lighthouses of target store a HANGUP of the call with id as an end record.
func (p *Phone) SendFinalHangup(now clock.Time, target Target, id CallID) {
	c := p.calls.findCall(id)
	sealed := c.session.sealRecord(nil, nil, c.id, &record{kind: recordHangup})
	p.sendToTarget(now, target, signaling.Submission{Kind: signaling.KindInvite, IsFinal: true, Body: sealed})
}
