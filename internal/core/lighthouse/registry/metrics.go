package registry

import (
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
)

type replicaMetrics struct {
	bindings, leader, lease, complete, term, pending, witnessed *metrics.Gauge
	movingSlots, inboxRecords, inboxBytes                       *metrics.Gauge
	elections, proposals, transfers                             *metrics.Counter
	historyStart, recoveries, codeRows, revocationRows          *metrics.Gauge
}

func newReplicaMetrics(set *metrics.Set) replicaMetrics {
	return replicaMetrics{
		historyStart: set.NewGauge("registry_history_start_seconds", "The Unix time at which the group last started from empty disks, or named a history of an earlier release. It is 0 before that."),
		recoveries:   set.NewGauge("registry_recoveries", "The forced recoveries of the group's history."),

		bindings:  set.NewGauge("registry_bindings", "Bindings in this replica."),
		leader:    set.NewGauge("registry_leader", "1 if this replica accepts registrations."),
		lease:     set.NewGauge("registry_lease", "1 if this replica holds a read lease."),
		complete:  set.NewGauge("registry_complete", "1 if this replica has rejoined its group."),
		witnessed: set.NewGauge("registry_witnessed", "1 if this replica can rejoin without a demoted member."),
		term:      set.NewGauge("registry_term", "The Raft term, which rises with every election."),
		pending:   set.NewGauge("registry_pending_registrations", "Registrations that await their commit or fence."),
		elections: set.GetEventCounter("registry_election_won"),
		proposals: set.GetEventCounter("registry_proposal"),
		transfers: set.GetEventCounter("registry_snapshot_transfer"),

		codeRows:       set.NewGauge("registry_code_rows", "Spent and canceled invitation codes in this replica."),
		revocationRows: set.NewGauge("registry_revocation_rows", "Committed revocations in this replica."),
		inboxRecords:   set.NewGauge("registry_inbox_records", "Call records that await their acknowledgment."),
		inboxBytes:     set.NewGauge("registry_inbox_bytes", "The size of the inboxes."),
		movingSlots:    set.NewGauge("registry_moving_slots", "Slots whose move this group has not finished."),
	}
}

func (r *Replica) updateGauges(now clock.Time) {
	pendingCount := 0
	if r.leadership != nil {
		pendingCount = r.leadership.registrar.pending.Len()
	}
	r.metrics.historyStart.Set(float64(r.store.history >> historyRandomBitCount))
	r.metrics.recoveries.Set(float64(r.store.state.RecoveryCount))
	r.metrics.pending.Set(float64(pendingCount))
	r.metrics.bindings.Set(float64(r.store.table.bindingCount))
	r.metrics.codeRows.Set(float64(r.store.table.codeRowCount))
	r.metrics.revocationRows.Set(float64(r.store.table.revocationRowCount))
	r.metrics.movingSlots.Set(float64(r.ownership.progress.MovingSlotCount))
	r.metrics.inboxRecords.Set(float64(r.GetInboxTotals().RecordCount))
	r.metrics.inboxBytes.Set(float64(r.GetInboxTotals().Size))
	r.metrics.term.Set(float64(r.store.state.Term % (1 << termCountBitCount)))
	setFlag(r.metrics.leader, r.IsLeader())
	setFlag(r.metrics.lease, r.HasLease(now))
	setFlag(r.metrics.witnessed, r.demotion.hasWitness())
	setFlag(r.metrics.complete, r.IsComplete())
}

func setFlag(gauge *metrics.Gauge, isSet bool) {
	if isSet {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}
