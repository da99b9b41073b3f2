package lighthouse

import (
	"crypto/ed25519"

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

// task implements node.Task for a login or a box.
type task struct {
	decapsulation handle.Decapsulation
	// sealed is the registration of a login, and empty for a box. view is the one at its arrival.
	sealed []byte
	view   *topology.View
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
		return l.newLoginTask(frame.Payload)
	case fromLighthouse && frame.Class == wire.ClassInvite:
		return l.newBoxTask(frame.Payload, frame.From.Group)
	default:
		return nil
	}
}

func (l *Lighthouse) newLoginTask(payload []byte) node.Task {
	var up wire.Up
	var envelope signaling.Envelope
	if !up.Parse(payload, topology.Spine) || !envelope.Parse(up.Payload) || envelope.Kind != signaling.EnvelopeFull || !l.replica.IsLeader() || !l.replica.HasRoom(false) {
		return nil
	}
	login := new(task)
	if !l.keyring.PrepareDecapsulation(&login.decapsulation, envelope.GetKeyRequest()) {
		return nil
	}
	login.sealed, login.view = append(login.sealed, envelope.Sealed...), l.view
	return login
}

// newBoxTask serves a forward of senderGroup, or one that a follower has referred.
func (l *Lighthouse) newBoxTask(payload []byte, senderGroup topology.GroupID) node.Task {
	var message referral
	var forward signaling.Forward
	if message.parse(payload) && message.kind == signaling.KindReferForward {
		payload, senderGroup = message.payload, message.senderGroup
	}
	if !forward.Parse(payload) || !forward.Kind.IsAddressedByIdentity() || forward.IsShortRefresh() {
		return nil
	}
	// Only a transit group opens the box of every fragment and transmission.
	if !l.isRegionalNeighbor(senderGroup) {
		if _, isOpened := l.calls.FindCallee(&forward.Callee); isOpened || !l.replica.IsLeader() || forward.Callee == l.buffers.latestTaskBox {
			return nil
		}
		l.buffers.latestTaskBox = forward.Callee
	}
	box := new(task)
	if !l.keyring.PrepareDecapsulation(&box.decapsulation, forward.Callee.GetKeyRequest()) {
		return nil
	}
	return box
}

// Run implements node.Task.
func (t *task) Run() {
	key, isOpened := t.decapsulation.Run()
	if !isOpened || len(t.sealed) == 0 {
		return
	}
	var buffer [wire.MaxPayloadSize]byte
	var registration signaling.Registration
	if plaintext, isAuthentic := key.Open(buffer[:0], crypt.Uplink, t.sealed); isAuthentic && registration.Parse(plaintext, signaling.EnvelopeFull) {
		t.checkedProof = newProof(t.view, &key, &registration)
		t.isProofValid = t.checkedProof.verify()
	}
}

// Erase implements node.Task.
func (t *task) Erase() {
	clear(t.sealed)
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
