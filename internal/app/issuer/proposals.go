package issuer

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxWaitingCount bounds the requests for one code that await its row. Phones repeat the rest.
	maxWaitingCount = 8
	// maxPollRowCount bounds the cancellations in the answer to one poll, so that they fit in a socket's buffer.
	maxPollRowCount = 40 * enrollment.MaxCodeRowCount
)

// proposal is a row that the issuer sends until a group reports the committed one.
type proposal struct {
	row    enrollment.CodeRow
	slot   int
	codeID [16]byte
}

func newProposal(codeID [16]byte, row enrollment.CodeRow) *proposal {
	return &proposal{row, row.Key.GetSlot(), codeID}
}

// proposals holds everything that awaits a commit of a lighthouse group.
type proposals struct {
	// baseline and cancellations mirror the database. baseline is nil unless baselineKey is set.
	baseline      *proposal
	cancellations map[enrollment.RowKey]*proposal
	redemptions   map[enrollment.RowKey][]exchange
}

// addRedemption reports whether there was room for e.
func (p *proposals) addRedemption(e *exchange) bool {
	waiting := p.redemptions[e.proposal.row.Key]
	if len(waiting) >= maxWaitingCount || len(p.redemptions) >= queueSize {
		return false
	}
	p.redemptions[e.proposal.row.Key] = append(waiting, *e)
	return true
}

// takeRedemptions returns the requests that have waited for the committed row, each with that row's verdict.
func (p *proposals) takeRedemptions(committed *enrollment.CodeRow) []exchange {
	waiting := p.redemptions[committed.Key]
	delete(p.redemptions, committed.Key)
	for index := range waiting {
		waiting[index].state = rowConflicting
		if waiting[index].proposal.row.Holder == committed.Holder {
			waiting[index].state = rowCommitted
		}
	}
	return waiting
}

// removeExpired drops the requests for each code whose oldest one no lighthouse would answer any more.
func (p *proposals) removeExpired(now time.Time) {
	maps.DeleteFunc(p.redemptions, func(_ enrollment.RowKey, waiting []exchange) bool {
		return now.Sub(waiting[0].arrivalTime) > timing.IssuerReplyTimeout
	})
}

// listRows returns the rows for the leader that serves slots.
func (p *proposals) listRows(slots *enrollment.SlotSet, includesBaseline bool) (rows []enrollment.CodeRow) {
	if includesBaseline && p.baseline != nil && slots.Contains(p.baseline.slot) {
		rows = append(rows, p.baseline.row)
	}
	for _, cancellation := range p.cancellations {
		if len(rows) == maxPollRowCount {
			break
		} else if slots.Contains(cancellation.slot) {
			rows = append(rows, cancellation.row)
		}
	}
	var redemptions []enrollment.CodeRow
	for _, waiting := range p.redemptions {
		if slots.Contains(waiting[0].proposal.slot) {
			redemptions = append(redemptions, waiting[0].proposal.row)
		}
	}
	return slices.Concat(redemptions, rows)
}
