package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestAcknowledgedDroppedCallsAreNotCountedAgain(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	callee := localphonetest.LogIn(t, network, "Callee", client.Options{})
	require.NoError(t, callee.Close())
	var calls []*client.Call
	const droppedCount = 4
	for range inbox.MaxRecordCount + droppedCount {
		calls = append(calls, dial(t, localphonetest.LogIn(t, network, "Caller", client.Options{}), callee, client.DialOptions{Timeout: 2 * time.Second}))
	}
	for _, call := range calls {
		localphonetest.Receive(t, call.Done())
	}
	callee.Phone = localphonetest.StartPhone(t, callee.Profile, client.Options{})
	require.NoError(t, callee.Resume(localphonetest.NewContext(t)))
	count := waitForStatus(t, callee.Phone, func(status client.Status) bool { return status.DroppedCallCount > 1 }).DroppedCallCount
	const shownCount = 1 // The application has shown the count before the later calls raised it.
	require.NoError(t, callee.AcknowledgeDroppedCalls(shownCount))
	require.Equal(t, count-shownCount, getStatus(callee).DroppedCallCount, "the acknowledged call is still counted")
	require.NoError(t, callee.Close())
	callee.Phone = localphonetest.StartPhone(t, callee.Profile, client.Options{})
	require.NoError(t, callee.Resume(localphonetest.NewContext(t)))
	status := waitForStatus(t, callee.Phone, func(status client.Status) bool { return status.DroppedCallCount > 0 })
	require.Equal(t, droppedCount-shownCount, status.DroppedCallCount, "the lighthouses still count the acknowledged call")
}
