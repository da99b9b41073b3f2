package sipgateway_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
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
	knownissue.ExpectFailure(t, "the second report has not arrived", func(t *testing.T) {
		s, peer := startBusySoftphone(t)
		require.Equal(t, client.OutcomeBusy, waitForResult(t, dial(t, peer, s, client.DialOptions{WithholdCallerID: true})).Outcome)
		refused := s.expectRequest(sip.MESSAGE)
		require.Equal(t, client.OutcomeBusy, waitForResult(t, dial(t, peer, s, client.DialOptions{})).Outcome)
		s.respond(refused, 433, "")
		require.True(t, s.receivesRequest(2*time.Second, func(request *sip.Request) bool {
			return request.Method == sip.MESSAGE && request.From().Address.User == peer.GetAddress().String()
		}), "the second report has not arrived")
	})
}

func TestSoftphoneThatRestartsOnItsPortGetsAPendingReport(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the new contact has got no report", func(t *testing.T) {
		s, peer := startBusySoftphone(t)
		require.Equal(t, client.OutcomeBusy, waitForResult(t, dial(t, peer, s, client.DialOptions{})).Outcome)
		s.expectRequest(sip.MESSAGE) // The softphone exits without a response.
		s.register(fmt.Sprintf("Contact: <sip:restarted@%s>", s.socket.LocalAddr()))
		require.True(t, s.receivesRequest(2*time.Second, func(request *sip.Request) bool {
			return request.Method == sip.MESSAGE && request.Recipient.User == "restarted"
		}), "the new contact has got no report")
	})
}

func TestInviteIsNotRetransmittedAfterTheReportOfItsCall(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "an INVITE has followed the report", func(t *testing.T) {
		s, peer := startRegisteredSoftphone(t)
		call := dial(t, peer, s, client.DialOptions{})
		s.expectInvite() // The softphone is down, and sends no response.
		require.NoError(t, call.Cancel())
		s.respond(s.expectReport(peer), 200, "")
		// While the bug exists, the next retransmission ends this wait within about a second.
		require.False(t, s.receivesRequest(sip.Timer_B, (*sip.Request).IsInvite), "an INVITE has followed the report")
	})
}
