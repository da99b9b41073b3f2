package lighthouse

import (
	"cmp"
	"container/list"
	"iter"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxHeldFragments is the number that a caller sends before any response. It covers a description of 6 KiB.
	maxHeldFragments = 8
	maxHeldPerCallee = signaling.MaxHeldInvites
	// maxHeldSize bounds the memory of heldInvites. At the design load a member holds 200 new attempts a
	// second, most of them for 2 s. The first fragment of one that its callee has not shown stays until it expires, and is evicted first.
	maxHeldSize = 32 << 20
	// heldInviteOverhead covers the memory of a heldInvite and its table slots, without its fragments.
	heldInviteOverhead = 1280
)

// heldInvite is the part of an attempt that has arrived for a phone which a push is waking.
type heldInvite struct {
	// header describes the latest transmission of the first fragment, or of another if there was none.
	header    recentDelivery
	fragments [maxHeldFragments][]byte
	// prefix is that of the call ID, which every fragment has.
	prefix signaling.CallPrefix
	// isCancelled is set once only the first fragment remains, which names the caller of the missed call.
	isCancelled bool
	// isReleased is set from the first complete release on, and selects the list of element.
	isReleased bool
	// hasVerdictDeadline is set by setVerdictDeadline.
	hasVerdictDeadline bool
	// hasRemotePush is set once a copy has shown that another member has started the first push.
	hasRemotePush bool
	// sharesFinalPush is set once the final push of another invite for the callee has replaced that of this one.
	sharesFinalPush bool
	// pushedVersion is the callee's version when the first push completed, or zero.
	pushedVersion uint64
	// wakeTime is that of the latest request to register by a callee that sends verdicts, or zero.
	wakeTime clock.Time
	// unsentVersion is the version at which the callee was suspended when the first transmission arrived at this member, or zero.
	unsentVersion uint64
	// startWallTime is a lower bound on the attempt's start by neighborClocks, in Unix seconds, or zero.
	startWallTime uint32
	// dueCount numbers the callee's registrations since the last complete release. Only the latest dueInvite applies.
	dueCount   uint32
	expiryTime clock.Time
	// suspendedVersion is the latest version at which the callee was suspended when a fragment arrived, or zero.
	suspendedVersion uint64
	// maxAge is the highest age with which the invite is released. The phone may have forgotten that an older attempt has rung.
	maxAge  time.Duration
	element *list.Element
}

func (i *heldInvite) hasPrefix(prefix signaling.CallPrefix) bool { return i.prefix == prefix }

// hasFirstFragment is false for nil. Fragments arrive in any order. Without the first, which names the caller, a phone can
// neither ring nor show the call, so the invite causes no push and no wake counts for it.
func (i *heldInvite) hasFirstFragment() bool { return i != nil && i.fragments[0] != nil }

// needsConfirmedAge reports whether replaceUnconfirmedAge lacks the data to release the invite.
func (i *heldInvite) needsConfirmedAge() bool { return i.suspendedVersion == 0 && i.startWallTime == 0 }

// getEvictionRank orders the invites of one callee. The oldest of the lowest rank is evicted first.
func (i *heldInvite) getEvictionRank() (rank int) {
	if !i.header.isLowPriority {
		rank += 2
	}
	if !i.isReleased {
		rank++
	}
	return rank
}

type dueInvite struct {
	attempt  push.AttemptID
	dueCount uint32
	// repeatTime is set by the next Advance.
	repeatTime clock.Time
}

// heldInvites keeps each invite until it expires, or until its callee sends a verdict or dismisses it.
// It holds no session description that it can read.
type heldInvites struct {
	byAttempt erasable.Map[push.AttemptID, *heldInvite]
	// byCallee, order and releasedOrder list the oldest invite first. Each invite is in one of the last two.
	byCallee             erasable.Map[identity.ID, []*heldInvite]
	order, releasedOrder list.List
	size                 int
	due                  []dueInvite
	// sentCount is the length of the prefix of due that this member has released once.
	sentCount int
	// backlogs is indexed like Lighthouse.otherMembers.
	backlogs       []copyBacklog
	continuity     clockContinuity
	neighborClocks neighborClocks
	handoverTimer  clock.Time
}

func newHeldInvites() *heldInvites { return new(heldInvites) }

// addFragment copies body if that is a fragment of an invite, and reports whether it was missing.
func (h *heldInvites) addFragment(now clock.Time, header *recentDelivery, body []byte) (isNew bool) {
	index, isFragment := signaling.GetFragmentIndex(body)
	if !isFragment || index >= maxHeldFragments {
		return false
	}
	attempt := header.attempt
	invite := h.byAttempt.Get(attempt)
	if invite == nil {
		if others := h.byCallee.Get(header.recipient); len(others) == maxHeldPerCallee {
			h.remove(slices.MinFunc(others, func(a, b *heldInvite) int { return a.getEvictionRank() - b.getEvictionRank() }))
		}
		invite = &heldInvite{header: *header, prefix: signaling.GetCallPrefix(body), expiryTime: now.Add(timing.InviteHoldTime), maxAge: timing.InviteHoldTime}
		if header.delivery.IsStale {
			invite.expiryTime = invite.expiryTime.Add(-header.delivery.Age)
		}
		invite.startWallTime = h.neighborClocks.getStartWallTime(header)
		h.insertInOrder(invite)
		h.size += heldInviteOverhead
		h.byAttempt.Set(attempt, invite)
		h.byCallee.Set(header.recipient, append(h.byCallee.Get(header.recipient), invite))
	}
	switch {
	case index > 0:
	case !invite.hasFirstFragment():
		// The header of another fragment may have a later deadline, and its release has shown the phone nothing.
		invite.header, invite.prefix = *header, signaling.GetCallPrefix(body)
		h.setReleased(invite, false)
	case header.deadline >= invite.header.deadline:
		invite.header = *header
	}
	isNew = invite.fragments[index] == nil && (index == 0 || !invite.isCancelled)
	if isNew {
		invite.fragments[index], h.size = slices.Clone(body), h.size+len(body)
	}
	for h.size > maxHeldSize {
		h.remove(cmp.Or(h.releasedOrder.Front(), h.order.Front()).Value.(*heldInvite))
	}
	return isNew
}

func (h *heldInvites) getList(invite *heldInvite) *list.List {
	if invite.isReleased {
		return &h.releasedOrder
	}
	return &h.order
}

// iterateInvites yields those that have not been released first. The caller may remove the current one.
func (h *heldInvites) iterateInvites() iter.Seq[*heldInvite] {
	return func(yield func(*heldInvite) bool) {
		for _, order := range [...]*list.List{&h.order, &h.releasedOrder} {
			for element := order.Front(); element != nil; {
				invite := element.Value.(*heldInvite)
				if element = element.Next(); !yield(invite) {
					return
				}
			}
		}
	}
}

// insertInOrder adds invite to its list, which is sorted by expiryTime.
func (h *heldInvites) insertInOrder(invite *heldInvite) {
	order := h.getList(invite)
	for element := order.Back(); element != nil; element = element.Prev() {
		if element.Value.(*heldInvite).expiryTime <= invite.expiryTime {
			invite.element = order.InsertAfter(invite, element)
			return
		}
	}
	invite.element = order.PushFront(invite)
}

// markReleased keeps only the first fragment, which names the caller. A caller that still waits sends the others again.
func (h *heldInvites) markReleased(invite *heldInvite) {
	h.eraseFragments(invite.fragments[1:])
	h.setReleased(invite, true)
}

func (h *heldInvites) setReleased(invite *heldInvite, isReleased bool) {
	if invite.isReleased != isReleased {
		h.getList(invite).Remove(invite.element)
		invite.isReleased = isReleased
		h.insertInOrder(invite)
	}
}

func (h *heldInvites) cancel(attempt push.AttemptID) {
	if invite := h.byAttempt.Get(attempt); invite != nil {
		invite.isCancelled = true
		h.eraseFragments(invite.fragments[1:])
	}
}

func (h *heldInvites) eraseFragments(fragments [][]byte) {
	for _, fragment := range fragments {
		h.size -= len(fragment)
		clear(fragment)
	}
	clear(fragments)
}

func (h *heldInvites) remove(invite *heldInvite) {
	callee := invite.header.recipient
	if others := slices.DeleteFunc(h.byCallee.Get(callee), func(other *heldInvite) bool { return other == invite }); len(others) > 0 {
		h.byCallee.Set(callee, others)
	} else {
		h.byCallee.Delete(callee)
	}
	h.byAttempt.Delete(invite.header.attempt)
	h.getList(invite).Remove(invite.element)
	h.eraseFragments(invite.fragments[:])
	h.size -= heldInviteOverhead
	*invite = heldInvite{}
}

// removeExpired returns when it must run again.
func (h *heldInvites) removeExpired(now clock.Time) clock.Time {
	return min(h.removeExpiredFrom(now, &h.order), h.removeExpiredFrom(now, &h.releasedOrder))
}

func (h *heldInvites) removeExpiredFrom(now clock.Time, order *list.List) clock.Time {
	for order.Len() > 0 {
		oldest := order.Front().Value.(*heldInvite)
		if now < oldest.expiryTime {
			return oldest.expiryTime
		}
		h.remove(oldest)
	}
	return clock.Never
}

// noteRegistration must be called for each new version of a binding.
func (h *heldInvites) noteRegistration(id *identity.ID) {
	for _, invite := range h.byCallee.Get(*id) {
		h.markDue(invite)
	}
}

// markDue marks a held invite for release. It does nothing for nil.
func (h *heldInvites) markDue(invite *heldInvite) {
	if invite != nil {
		invite.dueCount++
		h.due = append(h.due, dueInvite{attempt: invite.header.attempt, dueCount: invite.dueCount})
	}
}

// findDue returns nil if the invite of due is gone, or has become due again.
func (h *heldInvites) findDue(due dueInvite) *heldInvite {
	if invite := h.byAttempt.Get(due.attempt); invite != nil && invite.dueCount == due.dueCount {
		return invite
	}
	return nil
}
