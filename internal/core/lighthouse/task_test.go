package lighthouse

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// newLoginFrame returns the frame of a full registration of phone with the signature of signer, and with a task that has run.
func (f *fixture) newLoginFrame(phone, signer *testPhone) node.Frame {
	envelope := signaling.Envelope{Kind: signaling.EnvelopeFull}
	var err error
	envelope.Encapsulation, phone.key, err = crypt.Encapsulate(f.publicKey, signaling.KeyLabel, f.Random)
	require.NoError(f.t, err)
	phone.registration.RequestID++
	phone.registration.Sign(&signer.privateKey, &phone.key)
	envelope.Sealed = phone.key.Seal(nil, crypt.Uplink, phone.registration.Append(nil, envelope.Kind))
	up := wire.Up{Route: phone.spineHandle[:], Payload: envelope.Append(nil)}
	frame := node.Frame{From: &spineRouter, Class: wire.ClassRegister, Deadline: f.now.Add(timing.MaxFrameLifetime), Payload: up.Append(nil, topology.Spine)}
	frame.Task = f.NewTask(frame)
	frame.Task.Run()
	return frame
}

// handleLoginFrame returns the last reply to frame.
func (f *fixture) handleLoginFrame(phone *testPhone, frame node.Frame) signaling.Delivery {
	f.HandleFrame(f.now, frame)
	require.Nil(f.t, f.task)
	f.output = nil
	f.run(2 * timing.FrameLifetime)
	deliveries := f.openDeliveries(phone, f.output)
	require.NotEmpty(f.t, deliveries)
	return deliveries[len(deliveries)-1]
}

func TestLoginUsesTheResultOfItsTask(t *testing.T) {
	f := newFixture(t)
	phone := f.newPhone(1)
	require.Equal(t, signaling.StatusAcknowledged, f.handleLoginFrame(phone, f.newLoginFrame(phone, phone)).Reply.Status)
	require.Equal(t, wire.ReasonDenied, f.handleLoginFrame(phone, f.newLoginFrame(phone, f.newPhone(2))).Refusal.Reason)

	frame := f.newLoginFrame(phone, phone)
	frame.Task.(*task).isProofValid = false
	require.Equal(t, wire.ReasonDenied, f.handleLoginFrame(phone, frame).Refusal.Reason, "the lighthouse has verified the proof again")
}

func TestTaskOfAnotherLoginAuthenticatesNothing(t *testing.T) {
	f := newFixture(t)
	phone := f.newPhone(1)
	valid, forged := f.newLoginFrame(phone, phone), f.newLoginFrame(phone, f.newPhone(2))
	forged.Task = valid.Task
	require.Equal(t, wire.ReasonDenied, f.handleLoginFrame(phone, forged).Refusal.Reason)
}

func TestLoginIsDeniedIfItsSignerIsRemovedAfterItsTask(t *testing.T) {
	f := newFixture(t)
	phone := f.newPhone(1)
	frame := f.newLoginFrame(phone, phone)
	view := *f.view
	view.Authorities = []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}
	f.SetView(f.now, &view)
	require.Equal(t, wire.ReasonDenied, f.handleLoginFrame(phone, frame).Refusal.Reason)
}

func TestLoginIsRefusedIfItsKeyIsRetiredAfterItsTask(t *testing.T) {
	f := newFixture(t)
	phone := f.newPhone(1)
	frame := f.newLoginFrame(phone, phone)
	require.NoError(t, f.keyring.Load([]handle.Secret{{Generation: 1, ExchangeSeed: crypt.Key{3}}}, 1, 1))
	require.Equal(t, wire.ReasonStaleKey, f.handleLoginFrame(phone, frame).Refusal.Reason)
}

func TestErasedTaskHoldsNothing(t *testing.T) {
	f := newFixture(t)
	phone := f.newPhone(1)
	login := f.newLoginFrame(phone, phone).Task.(*task)
	sealed, plaintext := login.sealed, login.plaintext
	require.NotEmpty(t, plaintext)
	login.Erase()
	require.Zero(t, *login)
	require.Equal(t, make([]byte, len(sealed)), sealed)
	require.Equal(t, make([]byte, len(plaintext)), plaintext)
}

func TestOnlyAnUnopenedBoxAtTheLeaderHasATask(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	forward := signaling.Forward{Kind: invite.Kind, Age: invite.Age, Callee: invite.Callee, Tag: invite.Tag, From: handle.Reply{1}, Body: invite.Body}
	frame := node.Frame{From: &otherLighthouse, Class: wire.ClassInvite, Deadline: f.now.Add(timing.FrameLifetime), Payload: forward.Append(nil)}
	f.selectMember(false)
	require.Nil(t, f.NewTask(frame), "a follower refers the forward")

	f.selectMember(true)
	referred := referral{kind: signaling.KindReferForward, senderGroup: otherLighthouse.Group, payload: frame.Payload}
	frame.Task = f.NewTask(node.Frame{From: &groupRouters[0], Class: wire.ClassInvite, Payload: referred.append(nil)})
	require.NotNil(t, frame.Task)
	require.Nil(t, f.NewTask(frame), "the box already has a task")

	frame.Task.Run()
	f.HandleFrame(f.now, frame)
	require.True(t, f.calls.HasAttempts(&f.calleeID))
	f.run(timing.MaxWorkerWait)
	require.Nil(t, f.NewTask(frame), "the attempt holds the contents of the box")
}

func TestWakeHasATaskOnlyIfItCallsAMemberOfThisGroup(t *testing.T) {
	f := newCallFixture(t)
	secret := signaling.DeriveResumeSecret(&f.caller.key)
	envelope := signaling.Envelope{Kind: signaling.EnvelopeResume, Resume: f.caller.reply.Resume}
	key := signaling.DeriveResumedKey(&secret, &envelope.Salt)
	for group, expectsTask := range map[topology.GroupID]bool{1: true, 2: false} {
		invite, registration := f.newInvite(f.callee), f.caller.registration
		invite.IsProvisional, invite.CalleeGroup = true, group
		registration.Takeover, registration.Invite = false, invite.Append(nil)
		envelope.Sealed = key.Seal(nil, crypt.Uplink, registration.Append(nil, envelope.Kind))
		up := wire.Up{Route: f.caller.spineHandle[:], Priority: wire.PriorityNewCall, Payload: envelope.Append(nil)}
		created := f.NewTask(node.Frame{From: &spineRouter, Class: wire.ClassRegister, Payload: up.Append(nil, topology.Spine)})
		require.Equal(t, expectsTask, created != nil, "group %d", group)
		if expectsTask {
			boxKey, _ := created.(*task).decapsulation.Run()
			callee, _ := invite.Callee.OpenCallee(&boxKey)
			require.Equal(t, signaling.NewLocator(&f.calleeID), callee)
		}
	}
}

func FuzzTask(f *testing.F) {
	lighthouse := newFixture(f)
	phone := lighthouse.newPhone(1)
	forward := (&signaling.Forward{Kind: signaling.KindInvite, Body: signaling.PadBody(nil)}).Append(nil)
	f.Add(lighthouse.newLoginFrame(phone, phone).Payload)
	f.Add(forward)
	f.Add((&referral{kind: signaling.KindReferForward, payload: forward}).append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		for from, class := range map[*topology.Router]wire.Class{&spineRouter: wire.ClassRegister, &otherLighthouse: wire.ClassInvite} {
			payload := bytes.Clone(data)
			if created := lighthouse.NewTask(node.Frame{From: from, Class: class, Payload: payload}); created != nil {
				created.Run()
				require.True(t, !created.(*task).isProofValid || created.(*task).checkedProof.certificate == phone.registration.Certificate)
			}
			require.Equal(t, data, payload)
		}
	})
}
