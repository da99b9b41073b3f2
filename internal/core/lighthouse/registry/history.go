package registry

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/tracker"
)

// A history is the log that a group has written since it last started from three empty disks. Terms, indexes and
// recovery counts are comparable only within one history. See journal/bugs/disk-from-before-data-loss.md.

var errOtherHistory = errors.New("this member's data is from another history of the group: the group has lost all its disks since, " +
	"or an earlier release had not finished rebuilding this member; empty its data directory and start it again")

// historyID names a history by the Unix time of its start and historyRandomBitCount random bits. It is zero for a
// history that started in storage format 3 or earlier, until leadership.nameHistory gives it an ID without random bits.
type historyID uint64

const historyRandomBitCount = 28

// buildHistoryID returns the ID that this boot proposes for a new history.
func (g *group) buildHistoryID() historyID {
	return historyID(max(g.environment.ReadWallClock().Unix(), 1))<<historyRandomBitCount | historyID(g.boot>>(64-historyRandomBitCount))
}

func (h historyID) getUnixTime() uint32 { return uint32(h >> historyRandomBitCount) }

// termCountBitCount leaves room for two million elections in the low bits of a term.
const termCountBitCount = 21

// getFirstTerm returns the term before the first election of history h. Storage formats 1 to 3 have no historyID, but do
// have terms. See journal/bugs/second-upgrade-refuses-data.md.
func (h historyID) getFirstTerm() uint64 {
	return uint64(h>>historyRandomBitCount) << termCountBitCount
}

// includesTerm reports whether term is from history h.
func (h historyID) includesTerm(term uint64) bool {
	return term>>termCountBitCount == uint64(h>>historyRandomBitCount)
}

// deriveHistoryID returns the ID without random bits that includes term.
func deriveHistoryID(term uint64) historyID {
	return historyID(term>>termCountBitCount) << historyRandomBitCount
}

// nameHistory gives a history with ID zero the ID of its current term, once all three logs end in that term. The followers then adopt
// it, and every disk from before that term counts as one of an earlier history.
func (l *leadership) nameHistory() {
	if l.store.history != 0 || !l.isCurrent {
		return
	}
	term, isReplicated := l.store.getLastPosition().Term, true
	l.consensus.visitFollowers(func(_ *peer, progress tracker.Progress) {
		isReplicated = isReplicated && l.store.getPosition(progress.Match).Term == term
	})
	if isReplicated {
		l.store.saveHistory(deriveHistoryID(term))
		for _, peer := range l.group.peers {
			peer.requestHello(true)
		}
		l.scheduler.hasWork = true
	}
}

// hasOtherHistory reports whether the latest frame of peer named another history than this replica's.
func (g *group) hasOtherHistory(peer *peer) bool {
	return peer.status != nil && peer.status.History != g.store.history
}

// compareHistories must be called after each hello. It returns errOtherHistory if the group runs without this
// replica's history.
func (j *rejoin) compareHistories(sender *peer) error {
	if j.store.isEmpty() && j.floor.Index == 0 {
		j.adoptHistory()
	}
	if j.store.history == 0 && j.group.hasOtherHistory(sender) && sender.status.History.includesTerm(j.store.getLastPosition().Term) {
		j.store.saveHistory(sender.status.History)
		j.helloTime = distantPast
	}
	for _, peer := range j.group.peers {
		if !j.group.hasOtherHistory(peer) {
			continue
		}
		peer.report, j.demotion.getState(peer).report = nil, demotionReport{}
		if peer.status.HasData && peer.status.HasJoined && !j.store.isEmpty() && !j.consensus.isStarted() {
			return errOtherHistory
		}
	}
	return nil
}

// adoptHistory gives an empty replica the history of the member with the highest rank. A new group thus agrees on
// the highest ID.
func (j *rejoin) adoptHistory() {
	best := j.group.buildStatus()
	for _, peer := range j.group.peers {
		if peer.status != nil && slices.Compare(peer.status.getRank(), best.getRank()) > 0 {
			best = *peer.status
		}
	}
	if best.History != j.store.history {
		if !j.store.state.IsForced && j.store.state.RecoveryCount != 0 {
			// The count came from a member of the previous history, and would exclude those of this one.
			j.store.state.RecoveryCount, j.store.state.RecoveryTime, j.isForced = 0, 0, false
			j.store.saveState()
		}
		j.store.saveHistory(best.History)
		j.helloTime = distantPast
	}
}

// getRank orders members by their claim to hold the group's current history.
func (s *memberStatus) getRank() []uint64 {
	switch {
	case s.HasData && s.HasJoined:
		return []uint64{3, uint64(s.History)}
	case s.HasData && s.IsForced:
		return []uint64{2, uint64(s.History)}
	case s.HasData:
		return []uint64{1, uint64(s.History)}
	default:
		return []uint64{0, uint64(s.History)}
	}
}

// hasEarlierHistory reports whether the disk of peer precedes this replica's data, and so counts as empty. A later
// history never does: two old disks must not resume the group without a current one.
func (g *group) hasEarlierHistory(peer *peer) bool {
	return peer.status != nil && peer.status.HasData && peer.status.History < g.store.history && !g.store.isEmpty()
}

func (s *store) saveHistory(history historyID) {
	s.history = history
	s.appendRequiredRecord(appendFixed(startRecord(recordHistory), history))
}
