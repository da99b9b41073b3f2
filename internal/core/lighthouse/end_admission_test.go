package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// newEndsByIdentity returns a CANCEL and a hang-up of calls that the callee's leader does not track.
func (f *callFixture) newEndsByIdentity() map[string]*signaling.Submission {
	cancel, hangup := newCancel(f.newInvite(f.callee)), f.newInvite(f.callee)
	cancel.Age = 2 * timing.MaxAttempt
	hangup.IsFinal, hangup.Body = true, signaling.PadBody([]byte{5, 1, 2, 3, 4})
	return map[string]*signaling.Submission{"CANCEL": cancel, "hang-up": hangup}
}

// submitInvite returns the reason of the immediate reply.
func (f *callFixture) submitInvite(sender *testPhone, submission *signaling.Submission) wire.Reason {
	f.network.TakeSent()
	f.submit(sender, wire.ClassInvite, submission)
	replies := f.openDeliveries(sender, f.network.TakeSent())
	require.Len(f.t, replies, 1)
	return replies[0].Refusal.Reason
}

func TestEndByIdentityIsNotRefusedAsANewCall(t *testing.T) {
	for name, overload := range map[string]func(*callFixture){
		"callee quota": func(f *callFixture) {
			var flooders []*testPhone
			for index := range 8 {
				flooders = append(flooders, f.register(f.newPhone(byte(3+index)), full))
			}
			f.usePriorityAttempts()
			for index := range 2 * admission.CalleeLimit {
				f.submit(flooders[index%len(flooders)], wire.ClassInvite, f.newInvite(f.callee))
			}
		},
		"inbox backlog": func(f *callFixture) {
			limits := inbox.DefaultLimits
			limits.MaxRetainedCount = 0
			f.replica.SetInboxLimits(limits)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCallFixture(t)
			overload(f)
			require.Equal(t, wire.ReasonOverload, f.submitInvite(f.caller, f.newInvite(f.callee)))
			for kind, end := range f.newEndsByIdentity() {
				require.Equal(t, wire.ReasonForwarded, f.submitInvite(f.caller, end), kind)
			}
			// A leader that is loaded, as its limiter permits, must still commit the records that it has confirmed.
			f.network.QueueDelay = 2 * timing.InteriorAdmissionTarget
			f.replica.SetInboxLimits(inbox.DefaultLimits)
			f.run(3 * time.Second)
			endCount := 0
			for _, record := range f.replica.ListRecords(&f.calleeID) {
				if record.Kind == inbox.KindEnd {
					endCount++
				}
			}
			require.Equal(t, 2, endCount)
		})
	}
}

func TestBoxOfAnEndHasThePriorityOfAnAdmittedCall(t *testing.T) {
	f := newCallFixture(t)
	for kind, end := range f.newEndsByIdentity() {
		forward := signaling.Forward{Kind: end.Kind, IsFinal: end.IsFinal, Body: end.Body}
		require.Equal(t, wire.PriorityAdmittedCall, f.newBoxRequest(&forward, forwardSource{}).Priority, kind)
	}
}

func TestUnacknowledgedEndIsNotRepeated(t *testing.T) {
	f := newCallFixture(t)
	hangup, _ := f.newFinalMessage()
	for index := range 3 {
		hangup.Body[1] = byte(index)
		f.exchange(f.caller, hangup)
	}
	require.Len(t, f.replica.ListRecords(&f.calleeID), 3)
	f.collect(10 * time.Minute)
	require.Empty(t, f.toCallee)
}

func TestEndThatAnyMemberCanStoreIsNotRepeated(t *testing.T) {
	f := newCallFixture(t)
	for _, end := range f.newEndsByIdentity() {
		f.exchange(f.caller, end)
	}
	require.Len(t, f.replica.ListRecords(&f.calleeID), 2)
	f.collect(10 * time.Minute)
	require.Empty(t, f.toCallee)
}
