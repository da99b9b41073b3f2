package portal

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A member can register any number of attachments, and a portal must not know whose they are. A portal that is half full therefore removes
// each one that is not validated within a round, which only an attachment of a member's current binding can be. See journal/validation.md.

const (
	// validationThreshold is the number of registered attachments from which a round starts.
	validationThreshold = maxAttachments / 2
	// validationRequestCount passes over the table request validations. One more pass removes the attachments that lack theirs.
	validationRequestCount = 4
)

// validationRound visits one batch of attachments in each timing.NoticeInterval. It is zero between rounds.
type validationRound struct {
	// batchCount is the number of batches that it has visited.
	batchCount uint64
	timer      clock.Time
	isActive   bool
}

// StartValidation starts a round, unless one is in progress. A driver calls it if registered attachments exhaust its connections.
func (p *Portal) StartValidation() { p.validation.isActive = true }

// advanceValidation returns when it must run again.
func (p *Portal) advanceValidation(now clock.Time) clock.Time {
	round := &p.validation
	if p.attachments.getCount()-p.attachments.unregisteredCount >= validationThreshold {
		p.StartValidation()
	}
	// The phones of a group that is down cannot be validated, and the attachments that wait would show who they are.
	if round.isActive && (p.groupOutage.IsActive || p.announcer.portalStatus.Isolated) {
		p.cancelValidation()
	}
	if round.isActive && now >= round.timer {
		p.validateNextBatch(now)
	}
	if !round.isActive {
		return clock.Never
	}
	return round.timer
}

func (p *Portal) cancelValidation() {
	if p.validation.batchCount > 0 {
		for entry := range p.attachments.visitBatch(0, 1) {
			entry.needsValidation = false
		}
	}
	p.validation = validationRound{}
}

// validateNextBatch sets needsValidation only together with the first request, so that the flag does not show which attachments are new.
func (p *Portal) validateNextBatch(now clock.Time) {
	round := &p.validation
	passIndex := round.batchCount / noticeBatchCount
	for entry := range p.attachments.visitBatch(round.batchCount%noticeBatchCount, noticeBatchCount) {
		if passIndex == 0 {
			entry.needsValidation = entry.isRegistered
		}
		switch {
		case !entry.needsValidation:
		case passIndex < validationRequestCount:
			p.sendRefusal(now, entry, wire.Refusal{Reason: wire.ReasonValidationRequired})
		default:
			p.Metrics.CountDrop("unvalidated_attachment_evicted")
			p.sendPacket(entry.endpoint, new(p.newReset(entry.session.ID)))
			p.removeAttachment(entry)
		}
	}
	round.batchCount, round.timer = round.batchCount+1, now.Add(timing.NoticeInterval)
	if round.batchCount == (validationRequestCount+1)*noticeBatchCount {
		*round = validationRound{}
	}
}
