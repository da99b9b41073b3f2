package pushgateway

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestLateRequestStartsNoPushAndStillGetsAKnownStatus(t *testing.T) {
	f := newFixture(t)
	request := push.Request{Attempt: push.AttemptID{1}, Time: f.now.Unix(), Token: *f.sealToken(f.service.URL), Echo: 7, MaxWaitMilliseconds: 100}
	sendRequest := func(wait time.Duration) (replies []push.Reply) {
		f.handleRequest(t.Context(), f.now, wait, request.Seal(nil, f.keys.Request), func(datagram []byte) {
			replies = append(replies, push.Reply{})
			replies[len(replies)-1].Open(datagram, f.keys.Request)
		})
		f.senders.Wait()
		return replies
	}
	require.Equal(t, []push.Reply{{Status: push.StatusRefused, Echo: 7}}, sendRequest(100*time.Millisecond))
	require.Empty(t, f.subscription.Messages)
	require.Equal(t, []push.Reply{
		{Status: push.StatusPending, Attempt: request.Attempt, Echo: 7}, {Status: push.StatusAccepted, Attempt: request.Attempt},
	}, sendRequest(99*time.Millisecond))
	require.Equal(t, []push.Reply{{Status: push.StatusAccepted, Attempt: request.Attempt, Echo: 7}}, sendRequest(time.Hour))
	require.Len(t, f.subscription.Messages, 1)
}

func TestRetryIsDeferredWhileTheGatewayHasAQueue(t *testing.T) {
	f := newFixture(t)
	f.attempt[0]++
	request := push.Request{Attempt: f.attempt, Time: f.now.Unix(), Token: *f.sealToken(f.service.URL), IsRetry: true}
	sendRequest := func(wait time.Duration) result {
		defer f.senders.Wait()
		return f.handleRequest(t.Context(), f.now, wait, request.Seal(nil, f.keys.Request), f.receiveReply)
	}
	f.readQueue(timing.MaxPushRetryWait)
	require.Equal(t, resultDeferred, sendRequest(timing.MaxPushRetryWait))
	require.Equal(t, push.StatusFailed, f.reply.Status)
	require.Equal(t, resultMerged, sendRequest(0), "a copy that has crossed the reply starts no push")
	f.now = f.now.Add(timing.PushRetryInterval)
	f.readQueue(timing.MaxPushRetryWait)
	require.Empty(t, sendRequest(timing.MaxPushRetryWait-1))
	require.Len(t, f.subscription.Messages, 1)
}

// readQueue makes the gateway spend duration on probes that have all arrived before the call.
func (f *fixture) readQueue(duration time.Duration) {
	probe := push.Request{Time: f.now.Unix()}
	for wait := time.Duration(0); wait < duration; f.now = f.now.Add(time.Millisecond) {
		wait += time.Millisecond
		f.handleRequest(context.Background(), f.now, wait, probe.Seal(nil, f.keys.Request), func([]byte) {})
	}
}

func TestStallOfAnIdleGatewayDefersNoRetry(t *testing.T) {
	const stallTime = 400 * time.Millisecond
	f := newFixture(t)
	f.readQueue(2 * timing.MaxPushRetryWait)
	for range 3 {
		// The first retry arrives during a stall, and the second one waits through a further stall.
		for _, wait := range []time.Duration{stallTime, 2 * stallTime} {
			f.now = f.now.Add(stallTime)
			f.attempt[0]++
			request := push.Request{Attempt: f.attempt, Time: f.now.Unix(), Token: *f.sealToken(f.service.URL), IsRetry: true}
			require.Empty(t, f.handleRequest(t.Context(), f.now, wait, request.Seal(nil, f.keys.Request), f.receiveReply))
			f.senders.Wait()
		}
	}
	require.Len(t, f.subscription.Messages, 6)
}

func TestFailingServiceGetsOneRetryForEachFirstTry(t *testing.T) {
	const firstTryCount = 20
	failingOrigin, requestCount := startServer(t, http.StatusServiceUnavailable, "")
	f := newFixture(t, failingOrigin)
	sendRequest := func(origin string, isRetry bool) result {
		defer f.senders.Wait()
		f.attempt[0]++
		request := push.Request{Attempt: f.attempt, Time: f.now.Unix(), Token: *f.sealToken(origin), IsRetry: isRetry}
		return f.handleRequest(t.Context(), f.now, 0, request.Seal(nil, f.keys.Request), f.receiveReply)
	}
	for _, sender := range f.serviceSenders {
		require.True(t, sender.retryBudget.AllowN(f.now, maxRequestsPerService))
	}
	for range firstTryCount {
		require.Empty(t, sendRequest(failingOrigin, false))
		require.Empty(t, sendRequest(failingOrigin, true))
		require.Equal(t, resultDeferred, sendRequest(failingOrigin, true))
		require.Equal(t, push.StatusFailed, f.reply.Status)
	}
	require.EqualValues(t, 2*firstTryCount, requestCount.Load())

	f.now = f.now.Add(time.Second / minRetryRate)
	for range burstSize {
		require.Empty(t, sendRequest(f.service.URL, true), "a service that has recovered gets every retry")
	}
}

func TestSocketReportsTheWaitOfADatagram(t *testing.T) {
	listener, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	socket, err := NewSocket(listener)
	require.NoError(t, err)
	defer socket.Close()
	const expectedWait = 10 * time.Millisecond
	destination := socket.LocalAddr()
	// The kernel starts to take timestamps a moment after the first socket has asked for them.
	require.Eventually(t, func() bool {
		if _, err := socket.WriteTo([]byte{1}, destination); err != nil {
			return false
		}
		time.Sleep(expectedWait)
		_, destination, err = socket.ReadFrom(make([]byte, 1))
		return err == nil && destination.(timedAddress).wait >= expectedWait
	}, time.Minute, time.Millisecond)
}
