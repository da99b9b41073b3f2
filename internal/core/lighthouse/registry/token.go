package registry

import (
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/push"
)

// Presence is what one replica knows about a phone that has a push token. It is a hint, which is neither
// replicated nor stored: a wrong one causes a needless push or a delay, and violates no promise.
type Presence uint8

const (
	// PresenceAwake means that the replica has heard of no suspension since it applied the binding. It is also
	// the presence of every binding without a push token.
	PresenceAwake Presence = iota
	// PresenceSuspended means that the phone has left the binding's route.
	PresenceSuspended
	// PresenceUnknown means that the replica may have missed a suspension, because it has restarted or
	// lost its lease since the binding was committed.
	PresenceUnknown
)

// tokenEntry is a binding's push token, and the replica's hints about its phone.
type tokenEntry struct {
	token push.SealedToken
	// suspendedVersion is the highest version at which the phone has reported a suspension.
	suspendedVersion uint64
	// awakePeriod is the table.leasePeriod in which the replica applied the binding, or zero.
	awakePeriod uint64
}

// tokenIndex finds the tokenEntry of a row. Every frame reads it, and a map would miss the cache twice more.
type tokenIndex struct {
	entries []*tokenEntry
	count   int
}

// get returns nil if the row at index has no token.
func (x *tokenIndex) get(index rowIndex) *tokenEntry {
	if int(index) >= len(x.entries) {
		return nil
	}
	return x.entries[index]
}

// insert requires that the row at index has no token.
func (x *tokenIndex) insert(index rowIndex, entry *tokenEntry) {
	x.entries = append(x.entries, make([]*tokenEntry, max(int(index)+1-len(x.entries), 0))...)
	x.entries[index] = entry
	x.count++
}

// remove requires that the row at index has a token.
func (x *tokenIndex) remove(index rowIndex) {
	x.entries[index] = nil
	x.count--
}

func (t *table) getPresence(entry *tokenEntry, binding *Binding) Presence {
	switch {
	case entry.suspendedVersion >= binding.Version || binding.Route.SpineGroup == 0:
		return PresenceSuspended
	case entry.awakePeriod == t.leasePeriod:
		return PresenceAwake
	default:
		return PresenceUnknown
	}
}

// mergePushToken applies the token of a row that replaces the one at index. token is nil unless it follows the row.
func (t *table) mergePushToken(index rowIndex, incoming *row, token *push.SealedToken) {
	switch entry := t.pushTokens.get(index); {
	case token != nil && entry == nil:
		t.pushTokens.insert(index, &tokenEntry{token: *token})
	case token != nil:
		entry.token, entry.awakePeriod = *token, 0
	case entry != nil && incoming.hasFlag(flagKeepsToken):
		entry.awakePeriod = 0
	default:
		t.erasePushToken(index)
	}
}

// completePushToken applies the token of a row whose version the table already has. A replay can meet a row
// that keeps its token before the checkpoint's copy of that token.
func (t *table) completePushToken(index rowIndex, token *push.SealedToken) {
	if token != nil && (t.pushTokens.get(index) == nil || token.GetStatus().IsGone) {
		t.mergePushToken(index, nil, token)
	}
}

func (t *table) erasePushToken(index rowIndex) {
	if entry := t.pushTokens.get(index); entry != nil {
		*entry = tokenEntry{}
		t.pushTokens.remove(index)
	}
}

// markAwake must be called when a running replica applies a new version. It cannot have missed a suspension of that
// version.
func (t *table) markAwake(index rowIndex) {
	if entry := t.pushTokens.get(index); entry != nil {
		entry.awakePeriod = t.leasePeriod
	}
}

func (r *Replica) findTokenEntry(id *identity.ID) *tokenEntry {
	_, index, found := r.store.table.find(id[:])
	if !found {
		return nil
	}
	return r.store.table.pushTokens.get(index)
}

// MarkSuspended records that the phone of id has suspended at version, which the replica may have yet to apply.
func (r *Replica) MarkSuspended(id *identity.ID, version uint64) {
	if entry := r.findTokenEntry(id); entry != nil {
		entry.suspendedVersion = max(entry.suspendedVersion, version)
	}
}

// MarkTokenGone erases the push token of id but for its ID, if that is tokenID. A leader also commits the row again with
// that token, which completePushToken applies at every member and in every replay.
func (r *Replica) MarkTokenGone(id *identity.ID, tokenID push.TokenID) {
	entry := r.findTokenEntry(id)
	if entry == nil || entry.token.GetStatus() != (push.TokenStatus{ID: tokenID}) {
		return
	}
	entry.token.Erase()
	r.store.hasChanged, r.scheduler.hasWork = true, true
	if r.IsLeader() && r.leadership.mover.mayEvaluate(id) {
		_, index, _ := r.store.table.find(id[:])
		queued := r.leadership.mover.reserveRows(1)
		queued.rows = r.store.table.appendStoredRow(queued.rows, index)
	}
}
