package phone

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// One key pair serves every portal of a fixture, and one every group.
var (
	portalKey = crypt.ImportPrivateKey(crypt.Key{1})
	groupKey  = crypt.NewPrivateKey(crypt.Key{2})
)

// fixture runs Bob's phone against scripted routers without any delay. It produces the responses that
// real routers give only under load or after an operator's action. Package scenario has the rest.
type fixture struct {
	*testing.T
	phone  Phone
	host   *Host
	random *crypt.Random
	now    clock.Time

	// handleInitiation, if set, may return a packet that replaces the portal's response.
	handleInitiation func(topology.RouterID, *access.Packet) *access.Packet
	portalStatus     access.PortalStatus
	directoryVersion uint64
	signedDirectory  []byte
	// dropChunk, if set, reports whether to drop a request for the directory.
	dropChunk func() bool
	// silentPortal receives nothing.
	silentPortal topology.RouterID

	outbox   []sentPacket
	sessions map[access.AttachmentID]*access.Session
	// frames holds the frames that the phone has sent and the test has not taken yet.
	frames []*sentFrame
	events []Event
	// leaseCounts counts the leases that each portal has received.
	leaseCounts map[topology.RouterID]int
}

type sentPacket struct {
	portal topology.RouterID
	data   []byte
}

type sentFrame struct {
	access.Request
	session *access.Session
	time    clock.Time
}

func newDirectory() *topology.Directory {
	directory := &topology.Directory{
		Version: 1, Authorities: authorities, HandleEpoch: time.Hour,
		Regions:     []topology.Region{{ID: 1}},
		Spines:      []topology.GroupKey{{ID: 1, PublicKey: groupKey.Public}, {ID: 2, PublicKey: groupKey.Public}},
		Lighthouses: []topology.GroupKey{{ID: 1, PublicKey: groupKey.Public}},
		Slots:       slices.Repeat([]topology.GroupID{1}, topology.SlotCount),
	}
	for id := range topology.RouterID(4) {
		directory.Regions[0].Portals = append(directory.Regions[0].Portals, topology.PortalEntry{ID: 1 + id, PublicKey: portalKey.Public})
	}
	return directory
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{T: t, random: crypt.NewSeededRandom([32]byte{}), now: clock.Time(time.Hour), sessions: map[access.AttachmentID]*access.Session{}}
	f.leaseCounts = map[topology.RouterID]int{}
	f.host = NewHost(HostConfig{
		Directory: newDirectory(), Random: f.random, FetchDirectory: true,
		SendPacket: func(_ *Phone, portal *topology.PortalEntry, _ wire.Class, packet []byte) {
			f.outbox = append(f.outbox, sentPacket{portal.ID, slices.Clone(packet)})
		},
	})
	f.phone.Initialize(f.host, bob)
	return f
}

// newRegisteredFixture also returns the request that was acknowledged as version 1.
func newRegisteredFixture(t *testing.T) (*fixture, *openedRequest) {
	t.Helper()
	f := newFixture(t)
	f.login()
	request := f.takeRequest()
	f.acknowledge(request, 1)
	require.Equal(t, StateRegistered, f.phone.GetState())
	f.run(time.Second)
	f.events = nil
	return f, request
}

func (f *fixture) login() {
	require.NoError(f, f.phone.Login(f.now, 1, false))
	f.run(0)
}

// run exchanges packets and runs the phone's timers for duration.
func (f *fixture) run(duration time.Duration) {
	for end := f.now.Add(duration); ; f.phone.Advance(f.now) {
		for len(f.outbox) > 0 {
			sent := f.outbox[0]
			f.outbox = f.outbox[1:]
			f.servePacket(sent)
		}
		for event, ok := f.host.PollEvent(); ok; event, ok = f.host.PollEvent() {
			f.events = append(f.events, event)
		}
		f.now = max(f.now, min(f.phone.GetNextTimer(), end))
		if f.phone.GetNextTimer() > end {
			return
		}
	}
}

func (f *fixture) servePacket(sent sentPacket) {
	if sent.portal == f.silentPortal {
		return
	}
	var packet access.Packet
	require.True(f, packet.Parse(sent.data))
	if packet.Kind == access.PacketInitiation {
		f.serveInitiation(sent.portal, &packet)
		return
	}
	session := f.sessions[packet.ID]
	incoming, ok := session.Open(nil, &packet)
	var request access.Request
	require.True(f, ok && request.Parse(incoming.Message))
	if request.Lease.Seconds > 0 {
		f.leaseCounts[sent.portal]++
	}
	reply := access.Reply{Kind: request.Kind, Echo: request.Echo, PortalTime: f.now, DirectoryVersion: f.directoryVersion}
	switch {
	case request.Kind == access.MessageFrame:
		f.frames = append(f.frames, &sentFrame{request, session, f.now})
		f.sendReply(session, access.Reply{Kind: access.MessageEmpty})
	case request.Kind == access.MessageKeepalive:
		f.sendReply(session, reply)
	case request.Kind == access.MessageDirectory && (f.dropChunk == nil || !f.dropChunk()):
		chunk := f.signedDirectory[request.Offset:]
		reply.DirectorySize, reply.Offset = uint32(len(f.signedDirectory)), request.Offset
		reply.Payload = chunk[:min(len(chunk), access.DirectoryChunkSize)]
		f.sendReply(session, reply)
	}
}

func (f *fixture) serveInitiation(portal topology.RouterID, initiation *access.Packet) {
	if f.handleInitiation != nil {
		if refusal := f.handleInitiation(portal, initiation); refusal != nil {
			f.phone.HandlePacket(f.now, refusal.Append(nil))
			return
		}
	}
	handshakeResponse := access.HandshakeResponse{Token: wire.NewToken(portal, 1, uint64(initiation.ID)), ResetToken: access.ResetToken{1}, PortalTime: f.now, DirectoryVersion: f.directoryVersion}
	session, response, ok := access.Respond(nil, portalKey, initiation, &handshakeResponse, f.random)
	require.True(f, ok)
	f.sessions[initiation.ID] = &session
	f.phone.HandlePacket(f.now, response)
}

func (f *fixture) sendReply(session *access.Session, reply access.Reply) {
	reply.PortalStatus = f.portalStatus
	f.phone.HandlePacket(f.now, session.Seal(nil, reply.Append(nil)))
}

// takeFrames removes and returns the frames of class.
func (f *fixture) takeFrames(class wire.Class) (taken []*sentFrame) {
	f.run(0)
	f.frames = slices.DeleteFunc(f.frames, func(frame *sentFrame) bool {
		if frame.Class == class {
			taken = append(taken, frame)
		}
		return frame.Class == class
	})
	return taken
}

func (f *fixture) takeFrame(class wire.Class) *sentFrame {
	f.Helper()
	frames := f.takeFrames(class)
	require.NotEmpty(f, frames, "the phone sent no frame of class %d", class)
	return frames[len(frames)-1]
}

// refuse answers frame as its portal, relay or spine.
func (f *fixture) refuse(frame *sentFrame, reason wire.Reason, retryAfter time.Duration) {
	refusal := wire.Refusal{Reason: reason, Tag: frame.Tag, RetryAfter: retryAfter}
	f.sendReply(frame.session, access.Reply{Kind: access.MessageFrame, Flags: wire.FlagRefusal, Deadline: f.now.Add(timing.FrameLifetime), Payload: refusal.Append(nil)})
	f.run(0)
}

// openedRequest is a registration as its lighthouse sees it.
type openedRequest struct {
	*sentFrame
	signaling.Registration
	isResumed               bool
	spineKey, lighthouseKey crypt.LayerKey
}

// takeRequest opens the latest registration. The fixture's resume handles hold their secret in the clear.
func (f *fixture) takeRequest() *openedRequest {
	f.Helper()
	request := &openedRequest{sentFrame: f.takeFrame(wire.ClassRegister)}
	var spineEnvelope wire.SpineEnvelope
	var uplink wire.SpineUplink
	var envelope signaling.Envelope
	require.True(f, spineEnvelope.Parse(request.Payload, wire.ClassRegister))
	request.spineKey, _ = groupKey.Decapsulate(spineEnvelope.Encapsulation, wire.SpineKeyLabel)
	plaintext, ok := request.spineKey.Open(nil, crypt.Uplink, spineEnvelope.Sealed)
	require.True(f, ok && uplink.Parse(plaintext, wire.ClassRegister) && envelope.Parse(uplink.Payload))
	request.isResumed = envelope.Kind == signaling.EnvelopeResume
	if request.isResumed {
		request.lighthouseKey = signaling.DeriveResumedKey((*crypt.LayerKey)(envelope.Resume[:]), &envelope.Salt)
	} else {
		request.lighthouseKey, _ = groupKey.Decapsulate(envelope.Encapsulation, signaling.KeyLabel)
	}
	plaintext, ok = request.lighthouseKey.Open(nil, crypt.Uplink, envelope.Sealed)
	require.True(f, ok && request.Parse(plaintext, envelope.Kind))
	return request
}

// refuseEnvelope sends refusal down the route of request, as its lighthouse.
func (f *fixture) refuseEnvelope(request *openedRequest, refusal wire.Refusal) {
	f.sendDownlink(request, (&wire.SpineDownlink{Kind: wire.DownlinkLighthouseRefusal, Payload: refusal.Append(nil)}).Append(nil))
}

func (f *fixture) sendDownlink(request *openedRequest, downlink []byte) {
	payload := request.spineKey.Seal(nil, crypt.Downlink, downlink)
	f.sendReply(request.session, access.Reply{Kind: access.MessageFrame, Deadline: f.now.Add(timing.CoreLifetime - timing.CoreTransitStep), Payload: payload})
	f.run(0)
}

func (f *fixture) deliver(request *openedRequest, delivery signaling.Delivery) {
	f.sendDelivery(request, delivery.Append(nil))
}

func (f *fixture) sendDelivery(request *openedRequest, delivery []byte) {
	downlink := wire.SpineDownlink{Kind: wire.DownlinkCommitted, Payload: request.lighthouseKey.Seal(nil, crypt.Downlink, delivery)}
	f.random.Fill(downlink.Uplink[:])
	f.sendDownlink(request, downlink.Append(nil))
}

func (f *fixture) reply(request *openedRequest, reply signaling.RegistrationReply) {
	secret := signaling.DeriveResumeSecret(&request.lighthouseKey)
	reply.RequestID = request.RequestID
	copy(reply.Resume[:], secret[:])
	for index := range f.phone.visit.attachments {
		f.phone.visit.attachments[index].needsGrant = false // A relay passes the reply to both portals, with wire.FlagRegistered.
	}
	f.deliver(request, signaling.Delivery{Kind: signaling.KindRegistration, Reply: reply})
}

// acknowledge completes request as version of tenure 1.
func (f *fixture) acknowledge(request *openedRequest, version uint64) {
	f.reply(request, signaling.RegistrationReply{Status: signaling.StatusAcknowledged, Version: version, Tenure: 1, Incarnation: request.Incarnation})
}

// newUnclaimedInvite returns the delivery of a new invite from Alice to tenure 1, and Alice's session.
func (f *fixture) newUnclaimedInvite() (signaling.Delivery, CallID, *session) {
	fragments, id, caller := f.newFragments(&alice, newAttempt(false))
	return fragments[0], id, caller
}

// newInvite is newUnclaimedInvite for an invite that the phone's registration has claimed, and that therefore rings at once.
func (f *fixture) newInvite() (signaling.Delivery, CallID, *session) {
	invite, id, caller := f.newUnclaimedInvite()
	invite.State, invite.Nonce = signaling.RecordClaimed, f.phone.calls.incoming.GetNonce()
	return invite, id, caller
}

// newFragments returns the unclaimed deliveries of a new invite from caller.
func (f *fixture) newFragments(caller *Config, attempt *Attempt) (fragments []signaling.Delivery, id CallID, callerSession *session) {
	f.random.Fill(id[:])
	started, parts, ok := sealInvite(id, attempt, caller, f.random)
	require.True(f, ok)
	for index, part := range parts {
		invite := body{form: formInvite, id: id, fragment: fragment{index: uint8(index), count: uint8(len(parts))}, ciphertext: part}
		fragments = append(fragments, signaling.Delivery{Kind: signaling.KindInvite, Version: 1, Tenure: 1, Body: invite.append(nil)})
	}
	return fragments, id, &started
}

// takeSubmissions removes the frames of kind's class, and returns the submissions of kind in them. They use the route of request.
func (f *fixture) takeSubmissions(request *openedRequest, kind signaling.Kind) (taken []signaling.Submission) {
	f.run(0)
	f.frames = slices.DeleteFunc(f.frames, func(frame *sentFrame) bool {
		if frame.Class != kind.GetClass() {
			return false
		}
		var spineEnvelope wire.SpineEnvelope
		var uplink wire.SpineUplink
		var envelope signaling.Envelope
		var submission signaling.Submission
		require.True(f, spineEnvelope.Parse(frame.Payload, frame.Class))
		plaintext, ok := request.spineKey.Open(nil, crypt.Uplink, spineEnvelope.Sealed)
		require.True(f, ok && uplink.Parse(plaintext, frame.Class) && envelope.Parse(uplink.Payload))
		plaintext, ok = request.lighthouseKey.Open(nil, crypt.Uplink, envelope.Sealed)
		require.True(f, ok && submission.Parse(plaintext))
		if submission.Kind == kind {
			taken = append(taken, submission)
		}
		return submission.Kind == kind
	})
	return taken
}

// takeSubmission returns the latest result of takeSubmissions.
func (f *fixture) takeSubmission(request *openedRequest, kind signaling.Kind) signaling.Submission {
	f.Helper()
	submissions := f.takeSubmissions(request, kind)
	require.NotEmpty(f, submissions, "the phone sent no submission of kind %d", kind)
	return submissions[len(submissions)-1]
}

// takeRecordKinds returns the kinds of the records that the phone has sent to peer by handle.
func (f *fixture) takeRecordKinds(request *openedRequest, peer *session) (kinds []recordKind) {
	for _, submission := range f.takeSubmissions(request, signaling.KindInCall) {
		if opened, _, ok := openBody(peer, submission.Body); ok {
			kinds = append(kinds, opened.kind)
		}
	}
	return kinds
}

func (f *fixture) setScreening(screening Screening) {
	f.host.config.ScreenCaller = func(*Phone, Caller) Screening { return screening }
}

func (f *fixture) callAlice() CallID {
	id, err := f.phone.Call(f.now, Attempt{Callee: alice.PrivateKey.GetID()})
	require.NoError(f, err)
	f.run(0)
	return id
}

// takeEvents removes the events so far, and returns the names of those that concern the user.
func (f *fixture) takeEvents() (names []string) {
	for _, event := range f.events {
		name := event.Kind.String()
		if event.Kind == EventOutcome {
			name = event.Outcome.String()
		}
		if event.Reason != ReasonNone {
			name += " " + event.Reason.String()
		}
		names = append(names, name)
	}
	f.events = nil
	return names
}
