package phone

import (
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// savedStateFormat is the format that a phone writes. It also reads the earlier ones.
const savedStateFormat = 5

// savedState is the record from which the next incarnation on a device wakes. It shows no call and no time.
type savedState struct {
	format          uint8
	device, version uint64
	// tenure is zero unless the incarnation has ended with this record.
	tenure              uint64
	acknowledgedVersion uint64
	// resumption opens nothing that was sent before the record was saved.
	resumption resumption
	digest     subscriptionDigest
	tokenID    push.TokenID
	// roundTripMilliseconds is that of the access link, or zero if the wake must not send its request in an initiation.
	roundTripMilliseconds uint16
	// lostPortals is portalFailures.lost. region is zero if that is empty.
	region      topology.GroupID
	lostPortals wire.PortalSet
	// predecessors is the result of listPredecessors.
	predecessors []access.DeliverySecret
}

// encodeRecord returns the phone's savedState. If isFinal is set, the incarnation must end with it.
func (p *Phone) encodeRecord(isFinal bool) []byte {
	g := &p.registration
	saved := savedState{
		format: savedStateFormat, device: p.config.Device, version: g.heldVersion, acknowledgedVersion: g.acknowledgedVersion,
		resumption: g.resumption, digest: g.pushState.digest, tokenID: g.pushState.tokenID,
		roundTripMilliseconds: p.visit.getSavedRoundTrip(), predecessors: p.listPredecessors(isFinal),
	}
	if failures := p.visit.findFailures(); failures != nil && !failures.lost.IsEmpty() {
		saved.region, saved.lostPortals = failures.region, failures.lost
	}
	if isFinal {
		saved.tenure = g.tenure
	}
	return codec.Append(nil, saved.transcode)
}

// emitRecord asks the driver to save the state of a phone that a push can start after it was killed.
func (p *Phone) emitRecord() {
	if p.registration.pushState != nil {
		p.emitEvent(Event{Kind: EventRecord, Version: p.registration.heldVersion, Data: p.encodeRecord(false)})
		for index := range p.visit.attachments {
			p.registration.pushState.recordedSecrets[index] = p.visit.attachments[index].deliverySecret
		}
	}
}

func (s *savedState) parse(record []byte) bool { return codec.Parse(record, s.transcode) }

func (s *savedState) transcode(c *codec.Codec) {
	codec.Uint8(c, &s.format)
	codec.Uint64(c, &s.device)
	codec.Uint64(c, &s.version)
	codec.Uint64(c, &s.tenure)
	c.Require(s.format >= 1 && s.format <= savedStateFormat && s.tenure <= s.version)
	if s.format >= 3 {
		codec.Uint64(c, &s.acknowledgedVersion)
		codec.Uint16(c, &s.roundTripMilliseconds)
		c.Bool(&s.resumption.isOutdated)
	} else {
		skipSavedCalls(c)
		if s.tenure != 0 {
			s.acknowledgedVersion = s.version // Only an acknowledged tenure could be suspended.
		}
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
	if s.format == 2 {
		skipOptionalTime(c)
	}
	if s.format >= 5 {
		s.transcodePredecessors(c)
	}
	if s.format >= 4 {
		codec.Uint16(c, &s.region)
	}
	if s.region != 0 {
		s.lostPortals.Transcode(c)
	}
}

func (s *savedState) transcodePredecessors(c *codec.Codec) {
	count := uint8(len(s.predecessors))
	codec.Uint8(c, &count)
	c.Require(count <= maxPredecessorCount)
	for index := range int(min(count, maxPredecessorCount)) {
		if index == len(s.predecessors) {
			s.predecessors = append(s.predecessors, access.DeliverySecret{})
		}
		c.Array(s.predecessors[index][:])
	}
}

// The sizes of a time in the formats 1 and 2, and of a call: its ID, a time and the phone's response.
const (
	savedTimeSize = 8
	savedCallSize = len(CallID{}) + savedTimeSize + 1
)

// skipSavedCalls parses two times and the recent calls of the formats 1 and 2.
func skipSavedCalls(c *codec.Codec) {
	var skipped []byte
	var callCount uint16
	c.Slice(&skipped, savedTimeSize)
	skipOptionalTime(c)
	codec.Uint16(c, &callCount)
	c.Slice(&skipped, int(callCount)*savedCallSize)
}

func skipOptionalTime(c *codec.Codec) {
	var skipped []byte
	var isPresent bool
	c.Bool(&isPresent)
	if isPresent {
		c.Slice(&skipped, savedTimeSize)
	}
}
