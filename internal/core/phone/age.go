package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// An invite only proves that its attempt started no earlier than its arrival minus its age and
// timing.FrameLifetime. The age rule can therefore refuse an attempt that started after the callee's login.
// The callee then sends AGE_QUERY. The caller's report leaves after that query, so the attempt started no
// earlier than the query minus the reported age, however long any frame took. See journal/age-query.md.

// ageQuery is a callee's state of that exchange.
type ageQuery struct {
	// nonce is zero until the first query, which left at firstTime.
	nonce     uint32
	firstTime clock.Time
	// earliestStart is a lower bound on the attempt's start, if hasReport is set.
	earliestStart clock.Time
	hasReport     bool
	// isForMissedCall is set if the invite cannot ring, and the report decides only whether it is shown as missed.
	isForMissedCall bool
}

func (q *ageQuery) isPending() bool { return q.nonce != 0 && !q.hasReport }

// ageReport is the data of an invite fragment whose index equals its count. It travels as an invite because
// only an invite's arrival may cause a ring.
type ageReport struct {
	// nonce and queryMilliseconds are copied from the AGE_QUERY. The latter counts from ageQuery.firstTime.
	nonce, queryMilliseconds uint32
	// age is rounded up, so that it does not show the caller's distance.
	age time.Duration
}

func (r *ageReport) transcode(c *codec.Codec) {
	codec.Uint32(c, &r.nonce)
	codec.Uint32(c, &r.queryMilliseconds)
	c.Milliseconds(&r.age)
	transcodeTrailer(c)
}

func (r *ageReport) parse(source []byte) bool {
	return codec.Parse(source, func(c *codec.Codec) { r.transcode(c) })
}

// needsAgeQuery reports whether the invite fails only the age rule, and by so little that a report can
// satisfy it. Of two crossed attempts the phone's own rings instead. A stale invite needs a report even if it passes.
// So does one for which mayBeMissedAfterReport holds.
func (t *callTable) needsAgeQuery(now clock.Time, partial *partialInvite) bool {
	age, caller := partial.delivery.Age, &partial.opened.caller
	isStale := partial.delivery.IsStale
	mayRingAfterReport := (isStale || !partial.ageQuery.hasReport && !t.isNewerThanTenure(now, age)) &&
		t.isNewerThanTenure(now, age-timing.FrameLifetime) && t.isCurrent(now, &partial.delivery)
	if !mayRingAfterReport && !t.mayBeMissedAfterReport(now, partial) {
		return false
	}
	_, isDecided := t.memory.findVerdict(partial.id)
	return !isDecided && (isStale || t.findCrossedAttempt(caller) == nil) && t.phone.screenCaller(*caller) != ScreeningIgnore
}

// mayBeMissedAfterReport reports whether only callMemory.takeoverHorizon prevents the invite from being shown as missed
// at once, and by so little that a report can satisfy it. With HostConfig.DeferRinging, the caller must get no response.
// The query must not abandon a suspension either.
func (t *callTable) mayBeMissedAfterReport(now clock.Time, partial *partialInvite) bool {
	delivery := &partial.delivery
	return t.memory.mayPrecedeTakeover(now, delivery.Age) && !t.memory.mayPrecedeTakeover(now, delivery.Age-timing.FrameLifetime) &&
		!delivery.IsStale && !partial.ageQuery.hasReport && t.mayBeMissed(now, delivery) && t.getMissedCallDelay(now, delivery) == 0 &&
		t.memory.isUnreported(partial.id) && t.findMissedCall(partial.id) == nil &&
		!t.phone.host.config.DeferRinging && t.phone.registration.state != StateSuspending
}

// resolveMissedCall discards an invite that has the report for mayBeMissedAfterReport, and shows it unless it may have rung elsewhere.
func (t *callTable) resolveMissedCall(now clock.Time, partial *partialInvite) {
	// Unlike the age from applyReport, this one can be negative, because the horizon can be in the future.
	age := now.Sub(partial.ageQuery.earliestStart) - timing.FrameLifetime
	if t.mayBeMissed(now, &partial.delivery) && !t.memory.mayPrecedeTakeover(now, age) {
		t.scheduleMissedCall(partial.id, &partial.opened.caller, now)
	}
	t.discardInvite(now, partial.id)
}

// startAgeQuery returns the next AGE_QUERY, and keeps the invite in the table until the report arrives.
func (t *callTable) startAgeQuery(now clock.Time, partial *partialInvite) record {
	q := &partial.ageQuery
	if q.nonce == 0 {
		q.nonce, q.firstTime = drawNonzero[uint32](t.phone.host.config.Random), now
		if len(partial.parts) == 1 {
			t.insertPartialInvite(now, partial)
		}
		if t.mayBeMissedAfterReport(now, partial) {
			q.isForMissedCall = true
			t.dismissInvite(now, partial.id) // Without a report nothing is shown, so a second push would be useless.
		}
	}
	return record{kind: recordAgeQuery, peerSequence: q.nonce, sequence: uint32(now.Sub(q.firstTime).Milliseconds())}
}

// handleAgeQuery sends the caller's report.
func (c *call) handleAgeQuery(now clock.Time, via path, query *record) {
	usable := c.phone.registration.binding.attachments
	if c.state != stateInviting || usable == 0 || !c.claimResponse(now, via) {
		return
	}
	report := ageReport{query.peerSequence, query.sequence, roundUpAge(now.Sub(c.invite.startTime))}
	encoded, count := codec.Append(nil, func(coder *codec.Codec) { report.transcode(coder) }), uint8(len(c.outgoing.parts))
	via.attachmentIndex = c.phone.visit.selectAttachment(via.attachmentIndex, usable)
	via.tag = drawNonzero[uint32](c.phone.host.config.Random) // A refusal by a portal, relay or spine names it.
	c.tags = [2]uint32{via.tag, c.tags[0]}
	if c.invite.isRefused {
		c.deadline = min(c.invite.deadline, now.Add(timing.SessionRefusalGrace))
	}
	c.sendByIdentity(now, via, &body{form: c.getInviteForm(), id: c.id, fragment: fragment{index: count, count: count}, ciphertext: encoded})
}

// acceptReport ignores a fragment that is not the report for one of the queries.
func (q *ageQuery) acceptReport(now clock.Time, b *body) {
	var report ageReport
	if !q.isPending() || b.fragment.index < b.fragment.count || !report.parse(b.ciphertext) || report.nonce != q.nonce {
		return
	}
	queryTime := min(now, q.firstTime.Add(time.Duration(report.queryMilliseconds)*time.Millisecond))
	q.earliestStart, q.hasReport = queryTime.Add(-report.age), true
}

// applyReport returns delivery with the lowest age for which the attempt still started no earlier than
// now minus that age and timing.FrameLifetime. Every use of an age for safety relies on that bound alone.
func (q *ageQuery) applyReport(now clock.Time, delivery signaling.Delivery) *signaling.Delivery {
	if q.hasReport {
		delivery.Age = min(delivery.Age, max(now.Sub(q.earliestStart)-timing.FrameLifetime, 0))
	}
	return &delivery
}
