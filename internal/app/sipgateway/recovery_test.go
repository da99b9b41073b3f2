package sipgateway_test

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// closeConnection returns once the gateway has seen the end of the TCP connection.
func (s *softphone) closeConnection() {
	require.NoError(s.t, s.socket.(*net.TCPConn).CloseWrite())
	_, err := io.Copy(io.Discard, s.socket)
	require.NoError(s.t, err)
}

func requirePeerHangup(t *testing.T, call *client.Call) {
	t.Helper()
	localphonetest.Receive(t, call.Done())
	require.Equal(t, client.ReasonPeerHangup, call.GetEndReason())
}

func checkRestartAndRegister(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	s.register()
	s.respond(s.expectRequest(sip.INVITE), 481, "")
	requirePeerHangup(t, d.call)
}

func checkRestartAndDial(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	establishDialog(t, s.addSoftphone("udp"), peer)
	requirePeerHangup(t, d.call)
}

func checkExitAndDial(t *testing.T, s *softphone, peer localphonetest.Member) {
	local := drawFixedAddress()
	for _, address := range []net.Addr{local, net.TCPAddrFromAddrPort(local.AddrPort())} {
		socket, err := (&net.Dialer{LocalAddr: address}).Dial(address.Network(), s.listenAddress.String())
		require.NoError(t, err)
		d, restarted := establishDialog(t, s.newSoftphone(socket), peer), s.addSoftphone("udp")
		require.NoError(t, d.socket.Close())
		// The INVITE expires before the timeout for a silent softphone.
		next := establishDialog(t, restarted, peer, "Expires: 30")
		requirePeerHangup(t, d.call)
		next.sendRequest(sip.BYE, "")
		next.expectResponse(200)
	}
}

func checkRestartWhileDialing(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.invite(peer.GetAddress().String(), "offer")
	call := localphonetest.Receive(t, peer.Incoming())
	establishDialog(t, s.addSoftphone("udp"), peer)
	require.Equal(t, client.ReasonCancelled, waitForResult(t, call).Reason)
}

func checkRestartWhileRinging(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	call := dial(t, peer, s, client.DialOptions{})
	s.respond(s.expectRequest(sip.INVITE), 180, "")
	s = s.addSoftphone("udp")
	s.register()
	s.respond(s.expectRequest(sip.INVITE), 200, "answer")
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
}

func checkExitInCall(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	require.NoError(t, s.socket.Close())
	requirePeerHangup(t, d.call)
}

func checkSecondSoftphone(t *testing.T, s *softphone, peer localphonetest.Member) {
	d, second := establishDialog(t, s, peer), s.addSoftphone("udp")
	second.register()
	d.answerReinvite(formatDescription("peer", 1, "sendrecv"), formatDescription("softphone", 1, "sendrecv"))
	require.Equal(t, client.OutcomeBusy, waitForResult(t, dial(t, peer, s, client.DialOptions{})).Outcome)
	second.invite(peer.GetAddress().String(), "offer")
	d.answerReinvite(formatDescription("peer", 1, "sendrecv"), formatDescription("softphone", 2, "sendrecv"))
	second.expectResponse(486)
	require.Empty(t, d.call.GetEndReason())
	require.Empty(t, d.call.Offers())
}

func checkReconnection(t *testing.T, s *softphone, peer localphonetest.Member) {
	s = s.addSoftphone("tcp")
	contact := fmt.Sprintf("Contact: <sip:me@%s;transport=tcp>", s.socket.LocalAddr())
	s.register(contact)
	d := establishDialog(t, s, peer)

	d.closeConnection()
	d.softphone = s.addSoftphone("tcp")
	d.register(contact)
	d.answerReinvite(formatDescription("peer", 1, "sendrecv"), formatDescription("softphone", 1, "sendrecv"))

	d.closeConnection()
	d.softphone = s.addSoftphone("tcp")
	d.sendRequest(sip.UPDATE, "", fmt.Sprintf("Contact: <sip:moved@%s>", d.socket.LocalAddr()))
	d.expectResponse(200)
	require.NoError(t, d.call.HangUp(localphonetest.NewContext(t)))
	require.Equal(t, "moved", d.expectRequest(sip.BYE).Recipient.User)
}

func checkAcknowledgmentAfterReconnection(t *testing.T, s *softphone, peer localphonetest.Member) {
	s = s.addSoftphone("tcp")
	contact := fmt.Sprintf("Contact: <sip:me@%s;transport=tcp>", s.socket.LocalAddr())
	s.register(contact)
	d := startDialog(t, s, peer, formatDescription("softphone", 1, "sendrecv"))
	reconnected := s.addSoftphone("tcp")
	reconnected.seen = s.seen // The gateway retransmits its 200 on the new connection.
	reconnected.register(contact)
	for { // The probe shows that the dialog has moved.
		if probe, isRequest := reconnected.receive().(*sip.Request); isRequest {
			reconnected.respond(probe, 200, "")
			break
		}
	}

	d.sendRequest(sip.ACK, "")
	d.closeConnection()
	d.softphone = reconnected
	d.answerReinvite(formatDescription("peer", 1, "sendrecv"), formatDescription("softphone", 1, "sendrecv"))
}

func checkConnectionToContact(t *testing.T, s *softphone, peer localphonetest.Member) {
	s = s.addSoftphone("tcp")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: s.socket.LocalAddr().(*net.TCPAddr).IP})
	require.NoError(t, err)
	defer listener.Close()
	// The host differs from the listener's: only the port may select the destination.
	s.register(fmt.Sprintf("Contact: <sip:me@%s:%d;transport=tcp>", s.listenAddress.Addr(), listener.Addr().(*net.TCPAddr).Port))
	s.closeConnection()
	call := dial(t, peer, s, client.DialOptions{})
	require.NoError(t, listener.SetDeadline(time.Now().Add(localphonetest.Timeout)))
	socket, err := listener.Accept()
	require.NoError(t, err)
	s = s.newSoftphone(socket)
	s.respond(s.expectRequest(sip.INVITE), 200, "answer")
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
}

func checkSessionExpiry(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer, "Require: timer", "Session-Expires: 90")
	require.Contains(t, s.expectRequest(sip.BYE).GetHeader("Warning").Value(), "did not refresh")
	requirePeerHangup(t, d.call)
}

func checkBusyBesideSilentSoftphone(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.addSoftphone("udp").register()
	s.register()
	call := dial(t, peer, s, client.DialOptions{Timeout: sip.Timer_B})
	s.respond(s.expectRequest(sip.INVITE), 486, "")
	require.Equal(t, client.OutcomeBusy, waitForResult(t, call).Outcome)
}

func checkLongRinging(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	call := dial(t, peer, s, client.DialOptions{})
	invite := s.expectRequest(sip.INVITE)
	s.respond(invite, 180, "")
	for probes := map[string]bool{}; len(probes) < 5; { // Five probe intervals outlast every timeout.
		if request := s.receive().(*sip.Request); !request.IsInvite() {
			require.Equal(t, sip.OPTIONS, request.Method)
			probes[request.CallID().Value()] = true
			s.respond(request, 200, "")
		}
	}
	s.respond(invite, 200, "answer")
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
}
