package lighthouse

import (
	"crypto/ed25519"
	"slices"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A task only predicts the public-key operations of a frame. The lighthouse reuses a result if all of its inputs equal the current ones,
// so neither a wrong prediction nor a change of the view or the keys can affect a check. See journal/leader-headroom.md.

// maxInspectionGroupCount bounds the homes in which a leader opens a caller's wake twice, to find its box early. That costs a
// fifteenth of the box, and gains nothing if the callee is in another group.
const maxInspectionGroupCount = 8

// task implements node.Task for a login or a box.
type task struct {
	decapsulation handle.Decapsulation
	// sealed is the registration of a login, and empty for a box. view is the one at its arrival.
	sealed []byte
	view   *topology.View
	// plaintext is that of sealed. A buffer in Run would move to the heap, and stay there.
	plaintext []byte
	// checkedProof is zero unless Run has found a proof in sealed.
	checkedProof proof
	isProofValid bool
}

// proof is all the inputs of the check of a full registration.
type proof struct {
	view        *topology.View
	key         crypt.LayerKey
	certificate identity.Certificate
	signature   [ed25519.SignatureSize]byte
}

func newProof(view *topology.View, key *crypt.LayerKey, registration *signaling.Registration) proof {
	return proof{view, *key, registration.Certificate, registration.Signature}
}

func (p *proof) verify() bool {
	registration := signaling.Registration{Certificate: p.certificate, Signature: p.signature}
	return p.certificate.GetHome() == p.view.Self.Home && p.certificate.Verify(p.view.ListMemberSigners()) && registration.VerifySignature(&p.key)
}

// NewTask implements node.TaskSource.
func (l *Lighthouse) NewTask(frame node.Frame) node.Task {
	switch fromLighthouse := frame.From.Level == topology.Lighthouse; {
	case !fromLighthouse && frame.Class == wire.ClassRegister:
		return l.newRegistrationTask(frame.Payload)
	case fromLighthouse && frame.Class == wire.ClassInvite:
		return l.newForwardTask(frame.Payload, frame.From.Group)
	default:
		return nil
	}
}

func (l *Lighthouse) newRegistrationTask(payload []byte) node.Task {
	var up wire.Up
	var envelope signaling.Envelope
	switch {
	case !l.replica.HasRoom(false) || !up.Parse(payload, topology.Spine) || !envelope.Parse(up.Payload):
		return nil
	case envelope.Kind == signaling.EnvelopeFull:
		return l.newKeyTask(envelope.GetKeyRequest(), envelope.Sealed)
	case envelope.Kind == signaling.EnvelopeResume && up.Priority == wire.PriorityNewCall && len(l.otherGroups) < maxInspectionGroupCount:
		return l.newWakeTask(&envelope)
	default:
		return nil
	}
}

// newWakeTask serves the invite in a resumed registration, if its callee is in this group.
func (l *Lighthouse) newWakeTask(envelope *signaling.Envelope) node.Task {
	var registration signaling.Registration
	var invite signaling.Submission
	member, isOpened := l.openRegistrationKey(envelope)
	if !isOpened {
		return nil
	}
	plaintext, isAuthentic := member.key.Open(l.buffers.opened[:0], crypt.Uplink, envelope.Sealed)
	if !isAuthentic || !registration.Parse(plaintext, envelope.Kind) || !invite.Parse(registration.Invite) || invite.CalleeGroup != l.view.Self.Group {
		return nil
	}
	return l.newBoxTask(&invite.Callee)
}

// newForwardTask serves a forward of senderGroup, or one that a follower has referred.
func (l *Lighthouse) newForwardTask(payload []byte, senderGroup topology.GroupID) node.Task {
	var message referral
	var forward signaling.Forward
	if message.parse(payload) && message.kind == signaling.KindReferForward {
		payload, senderGroup = message.payload, message.senderGroup
	}
	switch {
	case !forward.Parse(payload) || !forward.Kind.IsAddressedByIdentity() || forward.IsShortRefresh():
		return nil
	case l.isRegionalNeighbor(senderGroup): // Any member of a transit group opens the box of every transmission.
		return l.newKeyTask(forward.Callee.GetKeyRequest(), nil)
	default:
		return l.newBoxTask(&forward.Callee)
	}
}

// newBoxTask returns nil unless box is new to the leader.
func (l *Lighthouse) newBoxTask(box *signaling.Box) node.Task {
	if !l.replica.IsLeader() || *box == l.buffers.latestTaskBox {
		return nil
	}
	if _, isOpened := l.calls.FindCallee(box); isOpened {
		return nil
	}
	l.buffers.latestTaskBox = *box
	return l.newKeyTask(box.GetKeyRequest(), nil)
}

// newKeyTask returns a task that gets the key of request, and checks the proof in sealed unless that is empty.
func (l *Lighthouse) newKeyTask(request handle.KeyRequest, sealed []byte) node.Task {
	created := new(task)
	if !l.keyring.PrepareDecapsulation(&created.decapsulation, request) {
		return nil
	}
	created.sealed, created.view = slices.Clone(sealed), l.view
	return created
}

// Run implements node.Task.
func (t *task) Run() {
	key, isOpened := t.decapsulation.Run()
	if !isOpened || len(t.sealed) == 0 {
		return
	}
	var registration signaling.Registration
	t.plaintext, isOpened = key.Open(nil, crypt.Uplink, t.sealed)
	if isOpened && registration.Parse(t.plaintext, signaling.EnvelopeFull) {
		t.checkedProof = newProof(t.view, &key, &registration)
		t.isProofValid = t.checkedProof.verify()
	}
}

// Erase implements node.Task.
func (t *task) Erase() {
	clear(t.sealed)
	clear(t.plaintext)
	*t = task{}
}

// decapsulate is handle.Keyring.Decapsulate. t may be nil.
func (t *task) decapsulate(keyring *handle.Keyring, request handle.KeyRequest) (crypt.LayerKey, bool) {
	if t == nil {
		return keyring.DecapsulateOrReuse(request, nil)
	}
	return keyring.DecapsulateOrReuse(request, &t.decapsulation)
}

// verifyProof is proof.verify. t may be nil.
func (t *task) verifyProof(claimed proof) bool {
	if t != nil && t.checkedProof == claimed {
		return t.isProofValid
	}
	return claimed.verify()
}
