package sipgateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// registerInSameRun registers contactUser with the Call-ID of registration, as a softphone does that has moved without a restart.
func (s *softphone) registerInSameRun(registration *sip.Response, contactUser string) {
	s.t.Helper()
	request := s.newRequest(sip.REGISTER, "me", "", fmt.Sprintf("Contact: <sip:%s@%s>", contactUser, s.socket.LocalAddr()))
	request.ReplaceHeader(registration.CallID())
	request.CSeq().SeqNo = registration.CSeq().SeqNo + 1
	s.sendWithPassword(request, password)
	s.expectResponse(200)
}

func TestRingingResponseThatIsLostAfterA100IsRequestedAgain(t *testing.T) {
	t.Parallel()
	s, peer := startRegisteredSoftphone(t)
	call := dial(t, peer, s, client.DialOptions{})
	invite := s.expectInvite()
	s.respond(invite, 100, "")
	require.False(t, s.receivesRequest(2*time.Second, (*sip.Request).IsCancel)) // It drains the retransmissions that crossed the 100.
	require.True(t, s.receivesRequest(timing.SIPProbeInterval+timing.SIPResponseTimeout, func(request *sip.Request) bool {
		if request.Method == sip.OPTIONS {
			s.respond(request, 200, "")
		}
		return request.IsInvite() && request.Via().Value() == invite.Via().Value()
	}), "the INVITE is not retransmitted")
	s.respond(invite, 180, "")
	localphonetest.Receive(t, call.Ringing())
}

// A softphone whose responses are all lost may have rung, declined, and discarded its transaction.
func TestInviteIsNotRetransmittedAfterTheTransactionTimeout(t *testing.T) {
	t.Parallel()
	s, peer := startRegisteredSoftphone(t)
	registration := s.register()
	dial(t, peer, s, client.DialOptions{})
	s.expectInvite()
	require.False(t, s.receivesRequest(timing.SIPTransactionTimeout+2*time.Second, (*sip.Request).IsCancel))
	require.False(t, s.receivesRequest(timing.SIPProbeInterval, (*sip.Request).IsInvite), "the INVITE is retransmitted")
	moved := s.addSoftphone("udp")
	moved.registerInSameRun(registration, "me")
	require.False(t, moved.receivesRequest(time.Second, (*sip.Request).IsInvite), "the INVITE is retransmitted after a move")
}

func TestSoftphoneThatMovesAfterItsFailureGetsNoSecondInvite(t *testing.T) {
	t.Parallel()
	s, peer := startRegisteredSoftphone(t)
	registration := s.register()
	other := s.addSoftphone("udp")
	other.register()
	dial(t, peer, s, client.DialOptions{})
	other.respond(other.expectInvite(), 180, "")
	s.respond(s.expectInvite(), 480, "") // Its 180 is lost.
	s.log.waitForText(t, "the softphone cannot take the call")
	moved := s.addSoftphone("udp")
	moved.registerInSameRun(registration, "me")
	require.False(t, moved.receivesRequest(time.Second, (*sip.Request).IsInvite), "the softphone has a second INVITE")
}

func TestSoftphoneThatFailsAfterItsMoveGetsNoSecondInvite(t *testing.T) {
	t.Parallel()
	s, peer := startRegisteredSoftphone(t)
	registration := s.register()
	dial(t, peer, s, client.DialOptions{})
	invite := s.expectInvite()
	moved := s.addSoftphone("udp")
	moved.registerInSameRun(registration, "moved")
	moved.respond(moved.expectRetransmission(invite), 480, "") // Its 180 is lost.
	require.False(t, moved.receivesRequest(time.Second, func(request *sip.Request) bool {
		return request.IsInvite() && request.Via().Value() != invite.Via().Value()
	}), "the softphone has a second INVITE")
}
