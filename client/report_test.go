package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestReportIsRepeatedUntilTheApplicationAcknowledgesIt(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	f.restartCallee(t)
	dialTime := time.Now()
	call := f.missCall(t, f.caller)
	for _, stopCallee := range []func(*testing.T){f.killCallee, f.restartCallee, nil} {
		f.resumeCallee(t)
		report := localphonetest.Receive(t, f.callee.CallReports())
		require.WithinRange(t, report.Time, dialTime.Truncate(time.Minute), dialTime.Add(5*time.Second))
		expected := client.CallReport{
			ID: call.GetID(), Caller: client.Peer{Address: f.caller.GetAddress(), DisplayName: "Alice"}, Time: report.Time, State: client.ReportMissed,
		}
		require.Equal(t, expected, report)
		if stopCallee != nil {
			stopCallee(t)
		}
	}
	require.NoError(t, f.callee.AcknowledgeCallReport(call.GetID()))
	f.requireNoFurtherReport(t)
}

func TestMissedCallsAcknowledgesOnlyWhatWasRead(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	carol := localphonetest.LogIn(t, f.network, "Carol", client.Options{})
	subscription, _ := f.createSubscription(t)
	f.restartCallee(t)
	f.missCall(t, f.caller)
	f.missCall(t, carol)
	f.resumeCallee(t)
	require.Eventually(t, func() bool { return len(f.callee.MissedCalls()) == 2 }, localphonetest.Timeout, time.Millisecond)
	names := []string{(<-f.callee.MissedCalls()).DisplayName}
	require.NoError(t, f.callee.Suspend(localphonetest.NewContext(t), subscription))
	f.killCallee(t)

	// This application closes its phone at once, and reads until the channel is closed.
	var reader sync.WaitGroup
	missedCalls := f.callee.MissedCalls()
	reader.Go(func() {
		for caller := range missedCalls {
			names = append(names, caller.DisplayName)
		}
	})
	f.resumeCallee(t)
	require.NoError(t, f.callee.Close())
	reader.Wait()
	require.ElementsMatch(t, []string{"Alice", "Carol"}, names)
	f.requireNoFurtherReport(t)
}

func TestCallsBeyondTheInboxAreCountedUntilTheApplicationAcknowledgesThem(t *testing.T) {
	t.Parallel()
	const droppedCount = 3
	f := startWakeFixture(t)
	f.restartCallee(t)
	var calls []*client.Call
	for range inbox.MaxRecordCount + droppedCount {
		calls = append(calls, dial(t, localphonetest.LogIn(t, f.network, "Caller", client.Options{}), f.callee, client.DialOptions{Timeout: 2 * time.Second}))
	}
	for _, call := range calls {
		localphonetest.Receive(t, call.Done())
		require.NoError(t, call.HangUp(localphonetest.NewContext(t)))
	}
	for range 2 {
		f.restartCallee(t)
		f.resumeCallee(t)
		require.Equal(t, droppedCount, waitForStatus(t, f.callee.Phone, func(status client.Status) bool { return status.DroppedCallCount > 0 }).DroppedCallCount)
	}
	for range inbox.MaxRecordCount {
		require.NoError(t, f.callee.AcknowledgeCallReport(localphonetest.Receive(t, f.callee.CallReports()).ID))
	}
	require.NoError(t, f.callee.AcknowledgeDroppedCalls(droppedCount))
	f.requireNoFurtherReport(t)
	status, _ := f.callee.GetStatus()
	require.Zero(t, status.DroppedCallCount)
}

func TestPreviewedCallRingsAtTheNextPhone(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	subscription, messages := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(localphonetest.NewContext(t), subscription))
	outgoing := f.dialCallee(t)
	localphonetest.Receive(t, messages)
	previews := make(chan client.Peer, 64)
	f.options.PreviewCall = func(caller client.Peer) client.Verdict { previews <- caller; return client.VerdictDefer }
	f.restartCallee(t)
	f.resumeCallee(t)
	preview := localphonetest.Receive(t, previews)
	require.Equal(t, f.caller.GetAddress(), preview.Address)
	require.Equal(t, outgoing.GetID(), preview.PreviewedCallID)
	require.False(t, isClosed(outgoing.Ringing()))
	require.Empty(t, f.callee.Incoming())

	f.options.PreviewCall = nil
	f.restartCallee(t)
	f.resumeCallee(t)
	require.Equal(t, outgoing.GetID(), localphonetest.Receive(t, f.callee.Incoming()).GetID())
}
