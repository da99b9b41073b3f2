package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// usePriorityAttempts gives low priority to the caller's further attempts in this timing.CallerWindow.
func (f *callFixture) usePriorityAttempts() {
	other := f.register(f.newPhone(100), full)
	for range maxPriorityAttempts {
		f.exchange(f.caller, f.newInvite(other))
	}
}

func TestRedialIsPushedAtOnceAfterCallsOfPriority(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	var callers []*testPhone
	for index := range push.UrgentBurstSize - 1 {
		callers = append(callers, f.register(f.newPhone(byte(3+index)), full))
	}
	f.runUntilNextCallerWindow()
	f.usePriorityAttempts()
	for index, caller := range callers {
		invite := f.newInvite(f.callee)
		f.exchange(caller, invite)
		f.wakeCallee(testNonce)
		f.exchange(f.callee, f.newSuspension(invite.GetCallID()))
		require.Len(t, f.pushTimes, index+1)
	}
	redial := f.newInvite(f.callee)
	f.exchange(f.caller, redial)
	require.Len(t, f.pushTimes, push.UrgentBurstSize, "the redial has no push")
	f.run(time.Second)
	require.True(t, f.lookupRecord(redial).IsLowPriority)
}

// At its first transmission, the budget permits a push only after the attempt's expiry. The CANCEL extends that.
func TestCancelledAttemptIsPushedIfTheBudgetPermitsBeforeItExpires(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	f.runUntilNextCallerWindow()
	f.exhaustPushBudget()
	invite := f.newInvite(f.callee)
	f.exchange(f.caller, invite)
	f.keepCalling(invite, timing.PushRefillInterval/2)
	f.exchange(f.caller, newCancel(invite))
	require.Empty(t, f.pushTimes)
	f.run(time.Minute)
	require.Len(t, f.pushTimes, 1)
}
