package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// waitForIncomingCount waits for the rings of calls whose ringbacks have arrived, which may precede them.
func waitForIncomingCount(t *testing.T, callee localphonetest.Member, count int) {
	t.Helper()
	require.Eventually(t, func() bool { return len(callee.Incoming()) == count }, 10*time.Second, time.Millisecond)
}

func TestSimultaneousCallersRingUpToMaxCalls(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	callers := make([]localphonetest.Member, 40)
	var logins sync.WaitGroup
	for index := range callers {
		profile := localphonetest.NewProfile(t, network, "Caller")
		callers[index] = localphonetest.Member{Phone: localphonetest.StartPhone(t, profile, client.Options{MaxCalls: 2}), Profile: profile}
		logins.Go(func() { _ = callers[index].Login(localphonetest.NewContext(t)) }) // Dial reports a failed login.
	}
	logins.Wait()
	for _, size := range []int{0, 3000} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			hotline := localphonetest.LogIn(t, network, "Hotline", client.Options{MaxCalls: 100})
			var calls []*client.Call
			for _, caller := range callers {
				call, err := caller.Dial(t.Context(), hotline.GetAddress(), drawBytes(size), client.DialOptions{})
				require.NoError(t, err)
				calls = append(calls, call)
			}
			for _, call := range calls {
				localphonetest.Receive(t, call.Ringing())
			}
			waitForIncomingCount(t, hotline, len(callers))
			for _, call := range calls {
				require.NoError(t, call.Cancel())
			}
		})
	}
}

func TestCallerIsBusyWithoutRingbackWhileTheIncomingQueueIsFull(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
	// Each caller makes one attempt, so that none exceeds its quota of invites.
	dialBob := func() *client.Call {
		return dial(t, localphonetest.LogIn(t, network, "Caller", client.Options{}), bob, client.DialOptions{})
	}
	for index := range cap(bob.Incoming()) {
		call := dialBob()
		localphonetest.Receive(t, call.Ringing())
		waitForIncomingCount(t, bob, index+1)
		require.NoError(t, call.HangUp(localphonetest.NewContext(t)))
	}
	refused := dialBob()
	requireResult(t, refused, client.OutcomeBusy, client.ReasonCalleeBusy)
	require.False(t, isClosed(refused.Ringing()), "the caller got a ringback for a call that the application cannot see")
	localphonetest.Receive(t, bob.Incoming())
	localphonetest.Receive(t, dialBob().Ringing())
}
