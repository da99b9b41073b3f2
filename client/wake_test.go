package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// wakeFixture is a network with a push service, a caller, and a callee whose access link the test controls.
type wakeFixture struct {
	network        *cluster.Cluster
	service        *pushtest.Service
	caller, callee localphonetest.Member
	link           *accessNetwork
	options        client.Options
}

func startWakeFixture(t *testing.T, otherServices ...string) *wakeFixture {
	t.Helper()
	f := &wakeFixture{service: pushtest.Start(t), link: new(accessNetwork)}
	network := clustertest.Start(t, cluster.Options{PushServices: append(otherServices, f.service.URL)})
	f.network, f.options = network, f.link.getOptions()
	f.options.DialContext = refuseTCP
	f.caller, f.callee = localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", f.options)
	return f
}

func (f *wakeFixture) createSubscription(t *testing.T) (client.PushSubscription, <-chan string) {
	t.Helper()
	key, err := f.callee.GetVAPIDKey()
	require.NoError(t, err)
	issued := f.service.Subscribe(key)
	return client.PushSubscription{Endpoint: issued.Endpoint, PublicKey: issued.PublicKey, AuthSecret: issued.AuthSecret}, issued.Messages
}

func (f *wakeFixture) dialCallee(t *testing.T) *client.Call {
	t.Helper()
	call, err := f.caller.Dial(t.Context(), f.callee.GetAddress(), nil, client.DialOptions{})
	require.NoError(t, err)
	return call
}

func (f *wakeFixture) restartCallee(t *testing.T) {
	t.Helper()
	require.NoError(t, f.callee.Close())
	f.callee.Phone = localphonetest.StartPhone(t, f.callee.Profile, f.options)
}

func TestEndOfResumeContextKeepsTheCallThatWokeThePhone(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, messages := f.createSubscription(t)
	completeCall(t, f.caller, f.callee, 10) // Its fence delays the acknowledgment of the wake.
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	outgoing := f.dialCallee(t)
	localphonetest.Receive(t, messages)

	resumeCtx, cancel := context.WithCancel(ctx)
	result := runInBackground(resumeCtx, f.callee.Resume)
	incoming := localphonetest.Receive(t, f.callee.Incoming())
	require.NoError(t, incoming.Answer(ctx, nil))
	cancel()
	_ = localphonetest.Receive(t, result) // The wake may have completed first.
	require.NoError(t, f.callee.WaitOnline(ctx))
	updateDescription(t, incoming, outgoing)
	hangUp(t, outgoing, incoming)
}

func TestPhoneReturnsAfterSuspendAndResumeTimedOutInAnOutage(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	suspend := func(ctx context.Context) error { return f.callee.Suspend(ctx, subscription) }
	runInOutage := func(methods ...func(context.Context) error) {
		f.link.setFilter(dropAll)
		for _, method := range methods {
			shortCtx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
			require.ErrorIs(t, method(shortCtx), context.DeadlineExceeded)
			cancel()
		}
		f.link.filter.Store(nil)
		require.NoError(t, f.callee.WaitOnline(ctx))
	}
	runInOutage(suspend, f.callee.Resume)
	for _, method := range []func(context.Context) error{f.callee.Resume, f.callee.Login} {
		require.NoError(t, suspend(ctx))
		runInOutage(method)
	}
	completeCall(t, f.caller, f.callee, 10)
}

func TestPhoneReturnsAfterACallInterruptedSuspendAndResumeTimedOut(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	f.link.setFilter(dropAll) // It drops only the callee's output.
	result := runInBackground(ctx, func(ctx context.Context) error { return f.callee.Suspend(ctx, subscription) })
	waitForState(t, f.callee, client.StateSuspending)
	f.dialCallee(t)
	require.ErrorIs(t, localphonetest.Receive(t, result), client.ErrCallInProgress)

	resumeCtx, cancel := context.WithCancel(ctx)
	result = runInBackground(resumeCtx, f.callee.Resume)
	waitForState(t, f.callee, client.StateLoggingIn)
	cancel()
	require.ErrorIs(t, localphonetest.Receive(t, result), context.Canceled)
	f.link.filter.Store(nil)
	require.NoError(t, f.callee.WaitOnline(ctx))
	require.NoError(t, localphonetest.Receive(t, f.callee.Incoming()).Reject())
}

func TestSuspendAndLogoutWhileSuspended(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"same process": false, "new process": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
			suspendWithNewSubscription := func() <-chan string {
				subscription, messages := f.createSubscription(t)
				require.NoError(t, f.callee.Suspend(ctx, subscription))
				if isRestarted {
					f.restartCallee(t)
				}
				return messages
			}
			oldMessages, newMessages := suspendWithNewSubscription(), suspendWithNewSubscription()
			call := f.dialCallee(t)
			localphonetest.Receive(t, newMessages)
			require.Empty(t, oldMessages)
			require.NoError(t, call.Cancel())

			require.NoError(t, f.callee.Logout(ctx))
			status, _ := f.callee.GetStatus()
			require.Equal(t, client.Status{State: client.StateOffline}, status)
			require.ErrorIs(t, f.callee.Logout(ctx), client.ErrNotOnline)
			require.NoError(t, addDevice(t, f.callee).Resume(ctx), "the first device still holds the identity")
		})
	}
}

func TestWakeSearchesForARegionOnlyAfterANetworkChange(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	for _, expectedKind := range []access.PacketKind{access.PacketInitiation, access.PacketProbe} {
		require.NoError(t, f.callee.Suspend(ctx, subscription))
		if expectedKind == access.PacketProbe {
			f.callee.ReportNetworkChange()
		}
		f.restartCallee(t)
		firstKind := make(chan access.PacketKind, 1)
		f.link.setFilter(func(source []byte, _ netip.AddrPort) (time.Duration, bool) {
			if packet := new(access.Packet); packet.Parse(source) && len(firstKind) == 0 {
				select {
				case firstKind <- packet.Kind:
				default:
				}
			}
			return 0, true
		})
		require.NoError(t, f.callee.Resume(ctx))
		require.Equal(t, expectedKind, <-firstKind)
	}
}

func TestPhoneThatWasClosedWhileAwakeIsPushedAndRings(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, messages := f.createSubscription(t)
	subscription.Endpoint += "?" + strings.Repeat("x", push.MaxEndpointSize-len(subscription.Endpoint)-1)
	require.NoError(t, f.callee.SetPushSubscription(ctx, subscription))
	f.restartCallee(t)
	call := f.dialCallee(t)
	localphonetest.Receive(t, messages)
	require.NoError(t, f.callee.Resume(ctx))
	require.Equal(t, f.caller.GetAddress(), localphonetest.Receive(t, f.callee.Incoming()).GetPeer().Address)
	require.NoError(t, call.HangUp(ctx))
	completeCall(t, f.caller, f.callee, 10)
}

func TestSuspendRefusesASubscriptionThatIsGone(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	endedService := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(http.StatusGone)
	}))
	t.Cleanup(endedService.Close)
	f, ctx := startWakeFixture(t, endedService.URL), localphonetest.NewContext(t)
	subscription, messages := f.createSubscription(t)
	ended := subscription
	ended.Endpoint = endedService.URL
	require.NoError(t, f.callee.Suspend(ctx, ended))
	call := f.dialCallee(t)
	require.Eventually(t, func() bool { return requestCount.Load() > 0 }, localphonetest.Timeout, time.Millisecond)
	require.NoError(t, call.Cancel())
	// The report of the service may still be on its way to the lighthouses.
	require.Eventually(t, func() bool {
		err := f.callee.Suspend(ctx, ended)
		if status, _ := f.callee.GetStatus(); err == nil && status.State != client.StateSuspended {
			t.Errorf("Suspend returned nil in state %s", status.State)
		}
		return errors.Is(err, client.ErrSubscriptionGone)
	}, localphonetest.Timeout, 100*time.Millisecond)
	require.NoError(t, f.callee.WaitOnline(ctx))
	status, _ := f.callee.GetStatus()
	require.True(t, status.IsSubscriptionGone)

	select {
	case incoming := <-f.callee.Incoming(): // The wake has overtaken the CANCEL, and a ring would fail Suspend.
		localphonetest.Receive(t, incoming.Done())
	case <-f.callee.MissedCalls():
	case <-ctx.Done():
		require.Fail(t, "the cancelled attempt has neither rung nor been shown as missed")
	}
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	f.dialCallee(t)
	localphonetest.Receive(t, messages)
}

func TestRestartedPhoneWithoutASubscriptionDoesNotShowACallThatRangAsMissed(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	f.options.DeferRinging = true // The caller gets no response, and keeps repeating its invite.
	f.restartCallee(t)
	require.NoError(t, f.callee.Resume(ctx))
	call, err := f.caller.Dial(ctx, f.callee.GetAddress(), nil, client.DialOptions{Timeout: 12 * time.Second})
	require.NoError(t, err)
	localphonetest.Receive(t, f.callee.Incoming())
	f.restartCallee(t)
	require.NoError(t, f.callee.Resume(ctx))
	<-call.Done()
	require.Empty(t, f.callee.MissedCalls())
	require.Empty(t, f.callee.Incoming())
}

func TestWakeContinuesIfItsContextEndsDuringASlowWrite(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	resumeCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	f.callee.BlockSteps(resumeCtx.Done())
	require.ErrorIs(t, f.callee.Resume(resumeCtx), context.DeadlineExceeded)
	require.NoError(t, f.callee.WaitOnline(ctx))
}
