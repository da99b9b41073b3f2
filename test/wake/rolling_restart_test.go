package wake

import (
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// cancelledCallCount is the gateway's burst, so that each call causes a push.
const cancelledCallCount = 10

// holdCancelledCalls suspends callee, and makes its lighthouses hold cancelledCallCount invites with a full first fragment.
func (f *fixture) holdCancelledCalls(t *testing.T, callee localphonetest.Member) {
	caller := localphonetest.LogIn(t, f.Cluster, "Caller", client.Options{})
	require.NoError(t, callee.Login(localphonetest.NewContext(t)))
	key, err := callee.GetVAPIDKey()
	require.NoError(t, err)
	subscription := f.service.Subscribe(key)
	require.NoError(t, callee.Suspend(localphonetest.NewContext(t), client.PushSubscription{
		Endpoint: subscription.Endpoint, PublicKey: subscription.PublicKey, AuthSecret: subscription.AuthSecret,
	}))
	description := make([]byte, 1000)
	_, _ = rand.Read(description)
	callTicks := time.Tick(time.Second) // The calls stay within the caller's quota.
	for range cancelledCallCount {
		<-callTicks
		call, err := caller.Dial(t.Context(), callee.GetAddress(), description, client.DialOptions{})
		require.NoError(t, err)
		localphonetest.Receive(t, subscription.Messages)
		require.NoError(t, call.Cancel())
	}
}

// Copying these invites takes a member several times as long as the restart of another.
func TestRollingRestartKeepsManyHeldInvites(t *testing.T) {
	f := startFixture(t)
	callees := make([]localphonetest.Member, 60)
	runForEachCallee := func(name string, step func(t *testing.T, callee localphonetest.Member)) {
		var steps sync.WaitGroup
		for index, callee := range callees {
			steps.Go(func() { t.Run(fmt.Sprint(name, " ", index), func(t *testing.T) { step(t, callee) }) })
		}
		steps.Wait()
		require.False(t, t.Failed())
	}
	for index := range callees {
		profile := localphonetest.NewProfile(t, f.Cluster, "Callee")
		callees[index] = localphonetest.Member{Phone: localphonetest.StartPhone(t, profile, client.Options{}), Profile: profile}
	}
	runForEachCallee("call", f.holdCancelledCalls)
	for _, router := range f.Routers {
		if router.Level == topology.Lighthouse {
			f.Drain(router)
			require.NoError(t, f.Restart(router))
			require.NoError(t, f.WaitUntilReady(localphonetest.NewContext(t), router))
		}
	}
	runForEachCallee("wake", func(t *testing.T, callee localphonetest.Member) {
		require.NoError(t, callee.Resume(localphonetest.NewContext(t)))
		for range cancelledCallCount {
			localphonetest.Receive(t, callee.MissedCalls())
		}
	})
}
