package hotline

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestAnsweredCallbacksReachTheOperatorsAfterOverload(t *testing.T) {
	const memberCount = 6
	f := startFixture(t, cluster.Options{})
	operators, members := f.addOperators(memberCount), f.logInMany("member", memberCount)
	store := openContacts(t, f.profile)
	var callers []localphonetest.Member
	for index := range 12 {
		callers = append(callers, localphonetest.LogIn(t, f.network, "Caller", client.Options{MaxCalls: 100}))
		setBlocked(t, store, callers[index].GetAddress(), true)
	}
	f.serve()
	ctx := localphonetest.NewContext(t)
	for _, member := range slices.Repeat(members, 12) { // A member's later attempts have low priority at each lighthouse.
		require.NoError(t, member.RequestCallback(ctx, f.address))
	}
	f.setState(client.OperatorAvailable, operators...)
	var callbacks []*client.Call
	for _, member := range members {
		callbacks = append(callbacks, localphonetest.Receive(t, member.Incoming()))
	}

	// For 4 s, these invites exceed the hotline's quota at its lighthouses. The hotline ignores them, so they delay no answer.
	calls := make(chan *client.Call, memberCount)
	offer := make([]byte, 3000)
	rand.Read(offer)
	for tick := range 800 {
		f.dial(callers[tick%len(callers)], string(offer), client.DialOptions{Timeout: 2 * time.Second})
		if index := tick/50 - 6; tick%50 == 0 && index >= 0 && index < memberCount {
			go func() {
				call, _ := callbacks[index].AcceptCallback(ctx, []byte("offer")) // It returns nil after an error.
				calls <- call
			}()
		}
		<-time.After(5 * time.Millisecond)
	}
	for range memberCount {
		call := localphonetest.Receive(t, calls)
		require.NotNil(t, call)
		require.Positive(t, waitForFirstStatus(call).Position, "the call has no position")
	}
	for _, operator := range operators {
		require.Equal(t, "offer", string(localphonetest.Receive(t, operator.Incoming()).GetPeerDescription()))
	}
	var closings sync.WaitGroup // Each phone with a call can take seconds to close.
	for _, member := range slices.Concat(operators, members, callers) {
		closings.Go(func() { _ = member.Close() })
	}
	closings.Wait()
}
