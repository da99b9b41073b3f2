package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// killCallee ends the callee's phone without another packet or write, and starts an offline one on its profile.
func (f *wakeFixture) killCallee(t *testing.T) {
	t.Helper()
	f.callee.Kill()
	f.restartCallee(t)
}

func (f *wakeFixture) resumeCallee(t *testing.T) {
	t.Helper()
	require.NoError(t, f.callee.Resume(localphonetest.NewContext(t)))
}

// requireNoFurtherReport relies on Close, which completes a fetch.
func (f *wakeFixture) requireNoFurtherReport(t *testing.T) {
	t.Helper()
	f.restartCallee(t)
	f.resumeCallee(t)
	require.NoError(t, f.callee.Close())
	require.Empty(t, f.callee.CallReports())
	require.Empty(t, f.callee.Incoming())
}

// missCall places an attempt that its caller cancels while the callee has no running phone.
func (f *wakeFixture) missCall(t *testing.T, caller localphonetest.Member) *client.Call {
	t.Helper()
	call := dial(t, caller, f.callee, client.DialOptions{Timeout: 500 * time.Millisecond})
	localphonetest.Receive(t, call.Done())
	require.NoError(t, call.HangUp(localphonetest.NewContext(t))) // It waits for the end of the CANCEL.
	return call
}

func TestResumeOfAKilledPhoneRings(t *testing.T) {
	t.Parallel()
	for name, hasSubscription := range map[string]bool{"with a subscription": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startWakeFixture(t)
			subscription, messages := f.createSubscription(t)
			if hasSubscription {
				require.NoError(t, f.callee.SetPushSubscription(localphonetest.NewContext(t), subscription))
			}
			f.killCallee(t)
			outgoing := f.dialCallee(t)
			if hasSubscription {
				localphonetest.Receive(t, messages)
			} else {
				time.Sleep(time.Second) // The attempt must precede the login.
			}
			f.resumeCallee(t)
			incoming := localphonetest.Receive(t, f.callee.Incoming())
			require.Equal(t, outgoing.GetID(), incoming.GetID())
			require.NoError(t, incoming.Answer(localphonetest.NewContext(t), nil))
			hangUp(t, outgoing, incoming)
			f.requireNoFurtherReport(t)
		})
	}
}

func TestKilledHotlineKeepsItsAcknowledgedVersionUntilItIsSuperseded(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	f.options.ServesHotline = true
	f.killCallee(t)
	require.Zero(t, f.callee.GetAcknowledgedVersion(), "an ordinary phone saves none")
	f.resumeCallee(t)
	f.killCallee(t)
	require.NotZero(t, f.callee.GetAcknowledgedVersion())

	require.NoError(t, addDevice(t, f.callee).Login(localphonetest.NewContext(t)))
	require.ErrorIs(t, f.callee.Resume(localphonetest.NewContext(t)), client.ErrSuperseded)
	f.killCallee(t)
	require.Zero(t, f.callee.GetAcknowledgedVersion())
}

func TestCallThatAKilledApplicationHadNotTakenIsReportedAsUnconfirmed(t *testing.T) {
	t.Parallel()
	for name, defersAcknowledgment := range map[string]bool{"unread": false, "read but not acknowledged": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startWakeFixture(t)
			f.options.DeferAcknowledgment = defersAcknowledgment
			f.restartCallee(t)
			f.resumeCallee(t)
			outgoing := f.dialCallee(t)
			require.Eventually(t, func() bool { return len(f.callee.Incoming()) > 0 }, localphonetest.Timeout, time.Millisecond)
			if defersAcknowledgment {
				<-f.callee.Incoming()
			}
			require.NoError(t, outgoing.HangUp(localphonetest.NewContext(t)))
			require.NoError(t, f.callee.Close()) // Even a phone that can still send must acknowledge nothing.
			f.killCallee(t)
			f.resumeCallee(t)
			report := localphonetest.Receive(t, f.callee.CallReports())
			require.Equal(t, outgoing.GetID(), report.ID)
			require.Equal(t, client.ReportUnconfirmed, report.State)
			require.Empty(t, f.callee.Incoming())
		})
	}
}

func TestPhoneKilledWhileItRingsReportsTheCallAndDoesNotRingAgain(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	outgoing := f.dialCallee(t)
	require.Eventually(t, func() bool { return len(f.callee.Incoming()) > 0 }, localphonetest.Timeout, time.Millisecond)
	f.killCallee(t)
	f.resumeCallee(t)
	report := localphonetest.Receive(t, f.callee.CallReports())
	require.Equal(t, outgoing.GetID(), report.ID)
	require.Equal(t, client.ReportUnconfirmed, report.State)
	requireResult(t, outgoing, client.OutcomeTimedOut, client.ReasonGone)
	require.Empty(t, f.callee.Incoming())
}
