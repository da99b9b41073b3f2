package phone

import (
	"cmp"
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// savedStateFormat is the format that a phone writes. Format 1 ends after the remembered calls.
	savedStateFormat = 2
	// maxSavedAge exceeds every age that a rule compares, so a record does not show when its tenure began.
	maxSavedAge = 2 * timing.CallIDRetention
)

// savedState is the record from which the next incarnation on a device wakes.
type savedState struct {
	format          uint8
	device, version uint64
	// tenure is zero unless the incarnation has ended with this record, so that memory lists every call that rang.
	tenure      uint64
	tenureStart clock.Time
	memory      callMemory
	// resumption opens nothing that was sent before the record was saved.
	resumption resumption
	digest     subscriptionDigest
	tokenID    push.TokenID
}

// encodeRecord returns the phone's savedState. If isFinal is set, the phone must not ring afterward.
func (p *Phone) encodeRecord(now clock.Time, isFinal bool) []byte {
	g := &p.registration
	p.calls.memory.removeExpired(now)
	saved := savedState{
		format: savedStateFormat, device: p.config.Device, version: g.heldVersion, tenureStart: now, memory: p.calls.memory.roundTimes(now),
		resumption: g.resumption, digest: g.pushState.digest, tokenID: g.pushState.tokenID,
	}
	if isFinal {
		saved.tenure, saved.tenureStart = g.tenure, g.tenureStart
	} else {
		saved.memory.entries = nil // The record of EventShownCalls has them, and its driver erases it when they expire.
	}
	return saved.encode(now)
}

// emitRecord asks the driver to save the state of a phone that a push can start after it was killed.
func (p *Phone) emitRecord(now clock.Time) {
	if p.registration.pushState != nil {
		p.emitEvent(Event{Kind: EventRecord, Version: p.registration.heldVersion, Data: p.encodeRecord(now, false)})
	}
}

// emitShownCalls must precede EventRing and EventMissedCall, so that no later incarnation reports that call as missed.
func (p *Phone) emitShownCalls(now clock.Time) {
	event := Event{Kind: EventShownCalls, Data: p.EncodeShownCalls(now)}
	if p.calls.memory.takeoverHorizon > now && !p.config.isSuperseded {
		// Without the takeover's version, the next incarnation would infer another takeover and set a later horizon.
		event.Version = p.registration.heldVersion
	}
	p.emitEvent(event)
}

// EncodeShownCalls returns a current record for RestoreShownCalls. The time at which a driver has saved that of
// EventShownCalls is the time of a call, so it replaces that one before it exits.
func (p *Phone) EncodeShownCalls(now clock.Time) []byte {
	p.calls.memory.removeExpired(now)
	saved := savedState{format: savedStateFormat, device: p.config.Device, tenureStart: now, memory: p.calls.memory.roundTimes(now)}
	return saved.encode(now)
}

// EraseSavedCalls returns a record for Wake without its calls. The record must be older than timing.CallMemoryRetention. The
// result is the same whether or not it had any, and gives no suspensionMemory. A malformed record is returned unchanged.
func EraseSavedCalls(record []byte) []byte {
	const saveTime = clock.Time(2 * maxSavedAge) // No time in the record is zero then.
	var saved savedState
	if !saved.parse(record, saveTime) {
		return record
	}
	saved.memory.entries = nil
	if saved.tenure != 0 {
		saved.memory.horizon = saveTime.Add(-timing.MaxAttempt)
	}
	return saved.encode(saveTime)
}

// roundTimes returns a copy of at most maxRememberedCalls entries, whose arrival times are rounded up to
// timing.SavedCallTimeStep. A restored time is not rounded again, because its entry would then never expire.
func (m *callMemory) roundTimes(now clock.Time) callMemory {
	rounded := *m
	rounded.entries = slices.Clone(m.entries)
	rounded.evictEntries(maxRememberedCalls, true) // Else the next process would show the newest missed call again.
	for index := range rounded.entries {
		entry := &rounded.entries[index]
		stepEnd := clock.Time(0).Add(entry.arrivalTime.Sub(0).Truncate(timing.SavedCallTimeStep) + timing.SavedCallTimeStep)
		entry.arrivalTime = min(cmp.Or(entry.savedTime, stepEnd), now.Add(timing.SavedCallTimeStep))
	}
	return rounded
}

func (s *savedState) encode(now clock.Time) []byte {
	return codec.Append(nil, func(c *codec.Codec) { s.transcode(c, now) })
}

// parse decodes a record that was encoded no later than saveTime.
func (s *savedState) parse(record []byte, saveTime clock.Time) bool {
	return codec.Parse(record, func(c *codec.Codec) { s.transcode(c, saveTime) })
}

// transcode stores each time as an offset from saveTime, because the next process may have another clock.
func (s *savedState) transcode(c *codec.Codec, saveTime clock.Time) {
	transcodeTime := func(field *clock.Time) {
		offset := max(field.Sub(saveTime), -maxSavedAge)
		codec.Uint64(c, &offset)
		c.Require(offset.Abs() <= maxSavedAge)
		*field = saveTime.Add(offset)
	}
	transcodeHorizon := func(field *clock.Time) {
		isSet := *field != 0
		c.Bool(&isSet)
		if isSet {
			transcodeTime(field)
		}
	}
	callCount := uint16(len(s.memory.entries))
	codec.Uint8(c, &s.format)
	codec.Uint64(c, &s.device)
	codec.Uint64(c, &s.version)
	codec.Uint64(c, &s.tenure)
	transcodeTime(&s.tenureStart)
	transcodeHorizon(&s.memory.horizon)
	codec.Uint16(c, &callCount)
	c.Require(s.format >= 1 && s.format <= savedStateFormat && s.tenure <= s.version && callCount <= maxRememberedCalls)
	if s.memory.entries == nil && callCount > 0 {
		s.memory.entries = make([]rememberedCall, min(callCount, maxRememberedCalls))
	}
	for index := range s.memory.entries {
		entry := &s.memory.entries[index]
		c.Array(entry.id[:])
		transcodeTime(&entry.arrivalTime)
		codec.Uint8(c, &entry.verdict)
		c.Require(entry.verdict <= recordRinging || entry.verdict >= recordBusy && entry.verdict <= recordRefuse ||
			entry.verdict == verdictDiscarded || entry.verdict == verdictMissed)
	}
	if s.format == 1 {
		return
	}
	c.Array(s.digest[:])
	codec.Uint32(c, &s.tokenID)
	codec.Uint16(c, &s.resumption.group)
	codec.Uint8(c, &s.resumption.generation)
	c.Array(s.resumption.secret[:])
	c.Array(s.resumption.handle[:])
	transcodeHorizon(&s.memory.takeoverHorizon)
}
