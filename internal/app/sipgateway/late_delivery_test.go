package sipgateway_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// startRegisteredSoftphone returns a UDP softphone that handles each MESSAGE itself, and a peer.
func startRegisteredSoftphone(t *testing.T) (*softphone, localphonetest.Member) {
	t.Helper()
	network := clustertest.Start(t, cluster.Options{})
	s := startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true)
	s.register()
	s.receivesReports = true
	return s, localphonetest.LogIn(t, network, "Peer", client.Options{MaxCalls: 3, DirectMedia: true})
}

// startBusySoftphone returns a softphone that is in a call, so that the gateway reports each further call at once.
func startBusySoftphone(t *testing.T) (*softphone, localphonetest.Member) {
	t.Helper()
	s, peer := startRegisteredSoftphone(t)
	call := dial(t, peer, s, client.DialOptions{})
	s.respond(s.expectInvite(), 200, "answer")
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
	s.expectRequest(sip.ACK)
	return s, peer
}

// receivesRequest reports whether a request for which isMatch is true arrives over UDP within timeout. It responds to none.
func (s *softphone) receivesRequest(timeout time.Duration, isMatch func(*sip.Request) bool) bool {
	s.t.Helper()
	require.NoError(s.t, s.socket.SetReadDeadline(time.Now().Add(timeout)))
	for buffer := make([]byte, 1<<16); ; {
		size, err := s.socket.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
		require.NoError(s.t, err)
		message, err := sip.ParseMessage(buffer[:size])
		require.NoError(s.t, err)
		if request, isRequest := message.(*sip.Request); isRequest && isMatch(request) {
			return true
		}
	}
}

func TestRefusedReportDoesNotBlockLaterOnes(t *testing.T) {
	t.Parallel()
	s, peer := startBusySoftphone(t)
	require.Equal(t, client.OutcomeBusy, waitForResult(t, dial(t, peer, s, client.DialOptions{WithholdCallerID: true})).Outcome)
	refused := s.expectRequest(sip.MESSAGE)
	require.Equal(t, client.OutcomeBusy, waitForResult(t, dial(t, peer, s, client.DialOptions{})).Outcome)
	s.respond(refused, 433, "")
	require.True(t, s.receivesRequest(2*time.Second, func(request *sip.Request) bool {
		return request.Method == sip.MESSAGE && request.From().Address.User == peer.GetAddress().String()
	}), "the second report has not arrived")
}

func TestSoftphoneThatRestartsOnItsPortGetsAPendingReport(t *testing.T) {
	t.Parallel()
	s, peer := startBusySoftphone(t)
	require.Equal(t, client.OutcomeBusy, waitForResult(t, dial(t, peer, s, client.DialOptions{})).Outcome)
	s.expectRequest(sip.MESSAGE) // The softphone exits without a response.
	s.register(fmt.Sprintf("Contact: <sip:restarted@%s>", s.socket.LocalAddr()))
	require.True(t, s.receivesRequest(2*time.Second, func(request *sip.Request) bool {
		return request.Method == sip.MESSAGE && request.Recipient.User == "restarted"
	}), "the new contact has got no report")
}

func TestInviteIsNotRetransmittedAfterTheReportOfItsCall(t *testing.T) {
	t.Parallel()
	s, peer := startRegisteredSoftphone(t)
	call := dial(t, peer, s, client.DialOptions{})
	s.expectInvite() // The softphone is down, and sends no response.
	require.NoError(t, call.Cancel())
	s.respond(s.expectReport(peer), 200, "")
	require.False(t, s.receivesRequest(sip.Timer_B, (*sip.Request).IsInvite), "an INVITE has followed the report")
}

func TestSoftphoneWhoseRingingResponseIsLostGetsCancel(t *testing.T) {
	t.Parallel()
	s, peer := startRegisteredSoftphone(t)
	s.receivesReports = false
	call := dial(t, peer, s, client.DialOptions{})
	invite := s.expectInvite()
	require.NoError(t, call.Cancel())
	require.Equal(t, invite.Via().Value(), s.expectRequest(sip.CANCEL).Via().Value())
}

func TestSoftphoneThatRestartsAfterTheTransactionTimeoutRings(t *testing.T) {
	t.Parallel()
	s, peer := startRegisteredSoftphone(t)
	call := dial(t, peer, s, client.DialOptions{})
	first := s.expectInvite()
	// The softphone is down until after the first probe that follows the timeout.
	require.False(t, s.receivesRequest(sip.Timer_B+timing.SIPProbeInterval, func(request *sip.Request) bool {
		return request.Method == sip.MESSAGE || request.IsCancel()
	}), "the gateway has ended the call")
	s.register()
	s.respond(s.expectRetransmission(first), 180, "")
	localphonetest.Receive(t, call.Ringing())
}

func TestEverySoftphoneGetsEachReportOnce(t *testing.T) {
	t.Parallel()
	fast, peer := startRegisteredSoftphone(t)
	_ = fast.stop()
	requireSwitchedOff(t, dial(t, peer, fast, shortAttempt))
	requireSwitchedOff(t, dial(t, peer, fast, client.DialOptions{Timeout: shortAttempt.Timeout, WithholdCallerID: true}))
	fast.startGateway(password)
	first := fast.expectReport(peer)
	slow := fast.addSoftphone("udp")
	slow.receivesReports = true
	slow.register()
	slowFirst := slow.expectReport(peer)
	fast.respond(first, 200, "")
	fast.respond(fast.expectRequest(sip.MESSAGE), 200, "")
	fast.register() // The gateway has both responses.
	slow.respond(slowFirst, 200, "")
	second := slow.expectRequest(sip.MESSAGE)
	require.Contains(t, string(second.Body()), "Anonymous")
	slow.respond(second, 200, "")
	require.False(t, slow.receivesRequest(time.Second, func(request *sip.Request) bool { return !slow.seen[request.String()] }))
}

func TestDroppedCallsAreCountedOnce(t *testing.T) {
	t.Parallel()
	const callCount = 20
	network := clustertest.Start(t, cluster.Options{})
	s := startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true)
	for _, batchSize := range []int{17, callCount - 17} { // The inbox keeps 16, so the count rises from 1 to 4.
		var calls []*client.Call
		for range batchSize {
			caller := localphonetest.LogIn(t, network, "Peer", client.Options{DirectMedia: true}) // One member's calls would exceed its quota.
			calls = append(calls, dial(t, caller, s, shortAttempt))
		}
		for _, call := range calls {
			requireSwitchedOff(t, call)
		}
	}
	s.receivesReports = true
	s.register()
	reportedCount := 0
	for reportedCount < callCount {
		report, count := s.expectRequest(sip.MESSAGE), 1
		if _, text, isCount := strings.Cut(string(report.Body()), "no room for: "); isCount {
			_, err := fmt.Sscan(text, &count)
			require.NoError(t, err)
		}
		reportedCount += count
		s.respond(report, 200, "")
	}
	require.Equal(t, callCount, reportedCount)
	require.False(t, s.receivesRequest(time.Second, func(request *sip.Request) bool { return !s.seen[request.String()] }))
}

func TestRestartedSoftphoneThatRefusesItsOldContactRingsAfterItsRegistration(t *testing.T) {
	t.Parallel()
	s, peer := startRegisteredSoftphone(t)
	call := dial(t, peer, s, client.DialOptions{})
	s.respond(s.expectInvite(), 404, "")
	s.expectRequest(sip.ACK)
	s.log.waitForText(t, "the softphone cannot take the call")
	s.register(fmt.Sprintf("Contact: <sip:restarted@%s>", s.socket.LocalAddr()))
	s.respond(s.expectInvite(), 180, "")
	localphonetest.Receive(t, call.Ringing())
}

func TestSoftphoneThatRegistersItsContactAgainGetsAPendingReport(t *testing.T) {
	t.Parallel()
	s, peer := startRegisteredSoftphone(t)
	dial(t, peer, s, client.DialOptions{})
	s.respond(s.expectInvite(), 486, "")
	s.expectReport(peer) // The softphone exits without a response.
	s.register("Expires: 0")
	s.register()
	require.True(t, s.receivesRequest(sip.Timer_F/2, func(request *sip.Request) bool { return request.Method == sip.MESSAGE }))
}
