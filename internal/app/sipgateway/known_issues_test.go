package sipgateway_test

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// waitForQueuedInvite returns when the next datagram of the socket is an INVITE, which it leaves unread. It discards any other.
func (s *softphone) waitForQueuedInvite() {
	s.t.Helper()
	require.NoError(s.t, s.socket.SetReadDeadline(time.Now().Add(localphonetest.Timeout)))
	socket, err := s.socket.(*net.UDPConn).SyscallConn()
	require.NoError(s.t, err)
	require.NoError(s.t, socket.Read(func(descriptor uintptr) bool {
		for prefix := make([]byte, len(sip.INVITE)); ; _, _ = syscall.Read(int(descriptor), prefix) {
			if _, _, err := syscall.Recvfrom(int(descriptor), prefix, syscall.MSG_PEEK); err != nil || string(prefix) == string(sip.INVITE) {
				return err == nil
			}
		}
	}))
}

func TestStalledSoftphoneReadsNoInviteOfAnEndedCall(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the socket holds an INVITE", func(t *testing.T) {
		s, peer := startRegisteredSoftphone(t)
		call := dial(t, peer, s, client.DialOptions{})
		s.waitForQueuedInvite()
		require.NoError(t, call.Cancel())
		s.log.waitForText(t, "call ended")
		require.False(t, s.receivesRequest(time.Second, (*sip.Request).IsInvite), "the socket holds an INVITE")
	})
}

func TestBusyOperatorSoftphoneGetsNoFrequentInvites(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the caller is offered again", func(t *testing.T) {
		s := startOperatorSoftphone(t)
		first := s.expectInvite()
		s.respond(first, 486, "")
		require.False(t, s.receivesRequest(10*time.Second, func(request *sip.Request) bool {
			return request.IsInvite() && request.CallID().Value() != first.CallID().Value()
		}), "the caller is offered again")
	})
}

func TestCallbackWithALateOperatorSuitsAStrictSDESSoftphone(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the answer has no key", func(t *testing.T) {
		s, _ := answerKeyedCallback(t)
		require.Contains(t, string(s.expectRequest(sip.ACK).Body()), "a=crypto", "the answer has no key")
	})
}

func TestCallSurvivesItsCallersOutageBeforeTheSoftphoneRings(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the softphone has no INVITE", func(t *testing.T) {
		s, invite, caller := startPausedCall(t)
		s.respond(invite, 100, "")
		isCancelled := s.receivesRequest(timing.ReceiptTimeout-500*time.Millisecond, (*sip.Request).IsCancel)
		caller.SendSignal(syscall.SIGCONT)
		if isCancelled || s.receivesRequest(timing.MaxRefreshInterval, (*sip.Request).IsCancel) {
			s.respond(invite, 487, "")
			require.True(t, s.receivesRequest(2*timing.MaxRefreshInterval, (*sip.Request).IsInvite), "the softphone has no INVITE")
		}
	})
}

func TestSoftphoneThatReturnsLateWithoutARegistrationRings(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the INVITE is not retransmitted", func(t *testing.T) {
		s, peer := startRegisteredSoftphone(t)
		dial(t, peer, s, client.DialOptions{})
		s.expectInvite()
		// On a slow machine, the transaction's last retransmission can arrive seconds late.
		require.False(t, s.receivesRequest(timing.SIPTransactionTimeout+5*time.Second, (*sip.Request).IsCancel))
		require.True(t, s.receivesRequest(timing.SIPProbeInterval, (*sip.Request).IsInvite), "the INVITE is not retransmitted")
	})
}
