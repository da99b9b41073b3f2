package phone

import (
	"crypto/sha256"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A party whose peer is silent asks by identity whether the call still exists. This query is the first fragment of an
// invite, with a PROBE of the call as its description. A process that has the call processes the PROBE, whose delivery carries a new
// handle, also after a change of keys or of the transit group. Any other screens the sender like a caller, and responds with GONE. See journal/call-queries.md.

// denseQueryCount is the number of queries that follow each other like PROBEs, after the start of a silence or a change of keys.
const denseQueryCount = 6

// maxQueryReceiptCount ends the pushes, of which the fifth follows about 25 minutes of silence.
const maxQueryReceiptCount = 32

// callQuery is the state of the queries since the peer's latest record.
type callQuery struct {
	// session opens the response to the latest query.
	session  session
	nextTime clock.Time
	count    uint8
	// receiptCount is the number of queries that the peer's leader has had. hasReceipt is set if it includes the latest.
	receiptCount uint8
	hasReceipt   bool
}

// invertCallID converts between the ID of a call and that of its queries. A query's age is not that of the attempt, so
// under the call's ID it would lower the age of that attempt's pending invite at another device.
func invertCallID(id CallID) CallID {
	for index := range id {
		id[index] = ^id[index]
	}
	return id
}

// getQueryID returns the ID of the call's queries, of which the peer compares only the prefix. The caller of a referral must not learn the
// rest of its callee's call ID.
func (c *call) getQueryID() CallID {
	id := c.id
	if c.peer.Referral != nil {
		digest := sha256.Sum256(id[:])
		copy(id[signaling.CallPrefixSize:], digest[:])
	}
	return invertCallID(id)
}

// recordRotation follows a directory that has replaced keys.
func (c *call) recordRotation() {
	if c.hasSeenRotation = true; c.query != nil {
		c.query.count, c.query.nextTime = 0, 0
	}
}

// needsHandleRenewal reports whether the peer does not respond to requests after a change of keys, and so sends no new handle.
func (c *call) needsHandleRenewal() bool {
	return c.hasSeenRotation && (c.isProbing() || c.state == stateAnswered || c.state == stateConnected) && c.transmissionCount > 1
}

// isQueryDue is false for a call that has a deadline, and for a party that does not know its peer.
func (c *call) isQueryDue(now clock.Time) bool {
	return c.isPeerSilent && (c.state == stateAnswered || c.state == stateConnected) && !c.peer.Withheld &&
		!c.phone.visit.isCutOffFrom(c.peer.Home) && (c.query == nil || now >= c.query.nextTime)
}

func (c *call) sendQuery(now clock.Time, via path) {
	p, id := c.phone, c.getQueryID()
	if c.query == nil {
		c.query = new(callQuery)
	}
	query, interval := c.query, c.getProbeInterval()
	if query.count = incrementSaturating(query.count); query.count < denseQueryCount && c.checkInterval == 0 {
		interval = min(interval, timing.SilentProbeInterval)
	}
	query.nextTime = now.Add(interval)
	var route peerRoute
	p.drawRoute(now, &route, &c.peer)
	probe := c.session.sealRecord(nil, p.host.outbound[0][:], c.id, &record{kind: recordProbe})
	attempt, inviteForm := Attempt{Callee: c.peer.ID, Description: probe, WithholdCallerID: c.isWithheld}, c.getInviteForm()
	if c.side == SideCallee {
		attempt.WithholdCallerID, inviteForm = true, formWithheldInvite // A caller could otherwise get the callee's name by falling silent.
	}
	querySession, parts, ok := sealInvite(id, &attempt, &p.config, p.host.config.Random)
	if !ok || !p.updateRoute(&route, &c.peer) {
		return // The directory holds an invalid group key, or no transit group is left.
	}
	query.session = querySession
	message := body{form: inviteForm, id: id, fragment: fragment{index: 1, count: 1}, ciphertext: parts[0]}
	if query.hasReceipt = false; query.requestsPush() {
		message.fragment.serial = signaling.WakingQuerySerial
	}
	p.registration.sendSubmission(now, via, &signaling.Submission{
		Kind: signaling.KindInvite, Tag: c.lighthouseTag, HidesSender: c.isHidden(), IsLifetimeExtended: via.isLongLived, CalleeGroup: route.groupKey.ID, Callee: route.box,
		Age:  timing.PriorityAge, // It leaves the priority to the phone's attempts.
		Body: signaling.PadBody(message.append(nil)),
	})
}

func (q *callQuery) handleReceipt() {
	if !q.hasReceipt {
		q.hasReceipt, q.receiptCount = true, min(q.receiptCount+1, maxQueryReceiptCount)
	}
}

// requestsPush is true after 1, 3, 7, 15 and 31 receipts. A push may be lost, and overload may delay its wake until the query has expired.
// The backoff spares a phone that ignores this peer.
func (q *callQuery) requestsPush() bool {
	return q.receiptCount > 0 && q.receiptCount&(q.receiptCount+1) == 0
}

// answersQueries reports whether the callee of c, which has ended, can learn that from a later process by a query. A callee's query is withheld.
func (c *call) answersQueries() bool {
	return !c.isWithheld && !c.phone.host.config.DeferRinging && !c.phone.screenCaller(Caller{Withheld: true}).isSilent()
}

// isQuery reports whether an invite's fragment is a query. No invite of one fragment requests an acknowledgment.
func (f fragment) isQuery() bool { return f.index == 1 && f.count == 1 }

func (t *callTable) handleQuery(now clock.Time, via path, delivery *signaling.Delivery, query *body) {
	p, prefix := t.phone, invertCallID(query.id).GetPrefix()
	opened, isCertified := p.openInvite(query.id, query.form == formWithheldInvite, query.ciphertext)
	var probe body
	if !isCertified && !opened.hasUnlistedSigner || !opened.openRest(nil) || !probe.parse(opened.description) {
		return
	}
	// No lighthouse masks the prefix of a query, so it names no hidden call.
	switch {
	case slices.ContainsFunc(t.entries, func(c *call) bool { return c.getDeliveredPrefix(c.id.GetPrefix()) == prefix }):
		t.dispatchRecord(now, via, delivery, &probe)
	case p.outbox.contains(func(e *outgoingEnd) bool { return e.hasDeliveredPrefix(prefix) && e.kind != 0 }):
		p.resumeEndForPeer(now, prefix, delivery) // GONE would overtake an end that has the true reason.
	case isCertified && p.registration.acceptsInvites(delivery.Tenure) && t.maySendGone() &&
		!p.screenCaller(opened.caller).isSilent() && t.claimRejection(now):
		if !p.resumeRestoredEnd(now, prefix, delivery) {
			t.respondToInvite(now, query.id, &incomingInvite{assembly: assembly{via: via}, delivery: *delivery, opened: &opened}, record{kind: recordGone})
		}
	}
}

// maySendGone is false for a phone that defers ringing, unless the peer of one of its calls knows that this identity is online.
func (t *callTable) maySendGone() bool {
	return !t.phone.host.config.DeferRinging || slices.ContainsFunc(t.entries, func(c *call) bool { return c.isActive() && !c.isSuppressed && !c.isHidden() })
}

// receiveQueryResponse reports whether b is an authentic response to the latest query, which ends the call.
func (c *call) receiveQueryResponse(now clock.Time, b *body) bool {
	if c.query == nil || !c.isActive() || b.id.GetPrefix() != c.getDeliveredPrefix(invertCallID(c.id).GetPrefix()) {
		return false
	}
	var response record
	if _, ok := c.query.session.openRecord(c.phone.host.inbound[1][:], b, &response); !ok || response.kind != recordGone {
		return false
	}
	c.reportEnd(now, OutcomeTimedOut, ReasonGone)
	c.close(now)
	return true
}
