package portal

import (
	"cmp"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxRepairPackets bounds the packets that await an acknowledgment at about 20 MiB. Further ones are sent
// once.
const maxRepairPackets = 16384

// repair is the loss repair of one attachment. It exists only while a packet of either direction or an
// acknowledgment is outstanding, or until policyExpiry, and so never outlives the deadlines of the frames.
type repair struct {
	id     access.AttachmentID
	sender access.Sender
	// policy is the latest that the phone has stated while the repair exists, or zero.
	policy access.RepairPolicy
	// policyExpiry, unless it is zero, keeps the repair and its policy for the next frames of the same exchange.
	policyExpiry clock.Time
	// acknowledgmentTime applies while the session's acknowledgment is due.
	acknowledgmentTime clock.Time
	// gapExpiry is when the gaps of the session's replay window are closed, or zero.
	gapExpiry clock.Time
	invites   unansweredInvites
	// timer is no later than any of those times, or the sender's.
	timer clock.Time
}

// repairTable holds the repairs in progress. Its spare capacity holds only zeros.
type repairTable struct {
	repairs []repair
	pool    access.Pool
	// timer is no later than that of any repair.
	timer clock.Time
}

func (t *repairTable) find(entry *attachment) *repair {
	if entry.repairNumber == 0 {
		return nil
	}
	return &t.repairs[entry.repairNumber-1]
}

// getPolicy returns the zero policy if entry has no repair.
func (t *repairTable) getPolicy(entry *attachment) access.RepairPolicy {
	if r := t.find(entry); r != nil {
		return r.policy
	}
	return access.RepairPolicy{}
}

// GetRepairCount returns the number of attachments that a dump would show as active.
func (p *Portal) GetRepairCount() int { return len(p.repairs.repairs) }

// findOrAdd returns a pointer that is valid until the next call of findOrAdd or removeRepair.
func (t *repairTable) findOrAdd(entry *attachment) *repair {
	if entry.repairNumber == 0 {
		previous := t.repairs
		t.repairs = append(t.repairs, repair{id: entry.session.ID})
		if cap(t.repairs) != cap(previous) {
			clear(previous)
		}
		entry.repairNumber = uint32(len(t.repairs))
	}
	return t.find(entry)
}

func (p *Portal) removeRepair(entry *attachment) {
	t := &p.repairs
	removed := t.find(entry)
	if removed == nil {
		return
	}
	removed.sender.Clear(&t.pool)
	last := &t.repairs[len(t.repairs)-1]
	p.attachments.findByID(last.id).repairNumber, *removed = entry.repairNumber, *last
	entry.repairNumber, *last = 0, repair{}
	t.repairs = t.repairs[:len(t.repairs)-1]
	if len(t.repairs) == 0 {
		t.timer = clock.Never
	}
}

// updateRepair must be called after every change of the repair of entry. It reports whether that is finished, and has
// been removed.
func (p *Portal) updateRepair(entry *attachment) (isRemoved bool) {
	r := p.repairs.find(entry)
	r.timer = min(r.sender.GetNextTimer(), cmp.Or(r.gapExpiry, clock.Never), cmp.Or(r.policyExpiry, clock.Never), r.invites.getExpiry())
	if entry.session.IsAcknowledgmentDue {
		r.timer = min(r.timer, r.acknowledgmentTime)
	}
	p.repairs.timer, isRemoved = min(p.repairs.timer, r.timer), r.timer == clock.Never
	if isRemoved {
		p.removeRepair(entry)
	}
	return isRemoved
}

// sendFrame sends a MessageFrame, until the phone acknowledges it unless it has wire.FlagBestEffort.
func (p *Portal) sendFrame(now clock.Time, entry *attachment, reply *access.Reply) {
	isBestEffort := reply.Flags.Has(wire.FlagBestEffort)
	if isBestEffort && !reply.Flags.Has(wire.FlagRegistered) {
		p.sendReply(now, entry, reply)
		return
	}
	r, message := p.repairs.findOrAdd(entry), p.encodeReply(now, reply)
	awaitsPartner := reply.Flags.Has(wire.FlagPrecedesInvite) && r.sender.IsIdle()
	if !r.sender.Join(message, reply.Deadline, isBestEffort) {
		if outgoing := r.sender.Enqueue(&p.repairs.pool, message, reply.Deadline); outgoing != nil {
			outgoing.IsDeferrable, outgoing.AwaitsPartner, outgoing.IsBestEffort = reply.Flags.Has(wire.FlagDeferrable), awaitsPartner, isBestEffort
		} else {
			p.sendReply(now, entry, reply)
		}
	}
	if awaitsPartner {
		p.updateRepair(entry) // Its timer is due, so the packet leaves at the end of this step at the latest.
	} else {
		p.transmitPackets(now, entry)
	}
}

// DiscardFrames stops repeating the frames of the attachments for whose endpoints shouldDiscard returns true.
func (p *Portal) DiscardFrames(shouldDiscard func(endpoint *access.Endpoint) bool) {
	t := &p.repairs
	for index := len(t.repairs) - 1; index >= 0; index-- {
		if entry := p.attachments.findByID(t.repairs[index].id); shouldDiscard(&entry.endpoint) {
			t.repairs[index].sender.Clear(&t.pool)
			p.updateRepair(entry)
		}
	}
}

// holdPolicy applies policy, unless it is zero, for at least timing.RepairPolicyLifetime. A longer time would show what the phone has
// measured, which differs between an idle radio and one that a call has woken.
func (p *Portal) holdPolicy(now clock.Time, entry *attachment, policy access.RepairPolicy) {
	if policy != (access.RepairPolicy{}) {
		r := p.repairs.findOrAdd(entry)
		r.policy, r.policyExpiry = policy, now.Add(timing.RepairPolicyLifetime)
		p.updateRepair(entry)
	}
}

// handleAcknowledgment also holds the policy of request, which is from the same packet, if a frame is unacknowledged.
func (p *Portal) handleAcknowledgment(now clock.Time, entry *attachment, acknowledgment access.Acknowledgment, request *access.Request) {
	if r := p.repairs.find(entry); r != nil {
		wasIdle := r.sender.IsIdle()
		if !wasIdle {
			p.holdPolicy(now, entry, request.Lease.Policy)
		}
		r.sender.HandleAcknowledgment(now, &p.repairs.pool, r.policy, acknowledgment)
		if request.Kind == access.MessageFrame || !wasIdle && r.sender.IsIdle() {
			r.invites = unansweredInvites{}
		}
		p.transmitPackets(now, entry)
	}
}

// scheduleAcknowledgment lets the acknowledgment wait for another packet to travel with.
func (p *Portal) scheduleAcknowledgment(now clock.Time, entry *attachment) {
	if entry.session.IsAcknowledgmentDue {
		return
	}
	r := p.repairs.findOrAdd(entry)
	entry.session.IsAcknowledgmentDue, r.acknowledgmentTime = true, now.Add(timing.AccessAckDelay)
	p.updateRepair(entry)
}

// scheduleGapExpiry must be called for each new gap in the replay window of entry.
func (p *Portal) scheduleGapExpiry(now clock.Time, entry *attachment) {
	r := p.repairs.findOrAdd(entry)
	r.gapExpiry = now.Add(timing.ReplayGapLifetime)
	p.updateRepair(entry)
}

// transmitPackets sends what is due for the repair of entry, and reports whether that has finished it.
func (p *Portal) transmitPackets(now clock.Time, entry *attachment) (isRemoved bool) {
	r := p.repairs.find(entry)
	if r.gapExpiry != 0 && now >= r.gapExpiry {
		entry.session.CloseGaps()
		r.gapExpiry = 0
	}
	if now >= r.policyExpiry {
		r.policyExpiry = 0
	}
	if now >= r.invites.getExpiry() {
		r.invites = unansweredInvites{}
	}
	r.sender.Transmit(now, &p.repairs.pool, r.policy, &entry.session, func(outgoing *access.Outgoing) {
		p.socket.SendPacket(entry.endpoint, outgoing.GetPacket())
	})
	if entry.session.IsAcknowledgmentDue && now >= r.acknowledgmentTime {
		p.sendReply(now, entry, &access.Reply{Kind: access.MessageEmpty})
	}
	return p.updateRepair(entry)
}

// advanceRepairs returns the next multiple of timing.RepairTick at which a repair is due, so that one
// wake-up serves many.
func (p *Portal) advanceRepairs(now clock.Time) clock.Time {
	t := &p.repairs
	if now >= roundUpToTick(t.timer) {
		t.timer = clock.Never
		for index := 0; index < len(t.repairs); {
			if r := &t.repairs[index]; now < r.timer {
				t.timer = min(t.timer, r.timer)
			} else if p.transmitPackets(now, p.attachments.findByID(r.id)) {
				continue // The last repair has taken its index.
			}
			index++
		}
	}
	return roundUpToTick(t.timer)
}

func roundUpToTick(timer clock.Time) clock.Time {
	const tick = clock.Time(timing.RepairTick)
	if timer == clock.Never {
		return timer
	}
	return (timer + tick - 1) / tick * tick
}
