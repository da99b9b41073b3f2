package sipgateway_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

var shortAttempt = client.DialOptions{Timeout: 5 * time.Second}

func requireSwitchedOff(t *testing.T, calls ...*client.Call) {
	t.Helper()
	for _, call := range calls {
		require.Equal(t, client.Result{Outcome: client.OutcomeTimedOut, Reason: client.ReasonTimeout}, waitForResult(t, call))
		select {
		case <-call.Ringing():
			require.Fail(t, "the call rang")
		default:
		}
	}
}

func checkDigestURI(t *testing.T, s *softphone, peer localphonetest.Member) {
	request := s.newRequest(sip.INVITE, peer.GetAddress().String(), "offer")
	s.send(request)
	challenge, err := digest.ParseChallenge(s.expectResponse(401).GetHeader("WWW-Authenticate").Value())
	require.NoError(t, err)
	credentials, err := digest.Digest(challenge, digest.Options{Method: "INVITE", URI: "sip:other@" + s.listenAddress.String(), Username: "me", Password: password})
	require.NoError(t, err)
	request.AppendHeader(sip.NewHeader("Authorization", credentials.String()))
	s.sendAgain(request)
	require.Contains(t, s.expectResponse(400).GetHeader("Warning").Value(), "Request-URI")
	require.Empty(t, peer.Incoming())
	s.register(`Authorization: Digest username="me", realm="pbx", nonce="n", uri="sip:pbx", response="0"`)
}

func checkSeveralContacts(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register("Contact: <sip:a@127.0.0.1:5070>")
	response := s.register("Contact: <sip:a@127.0.0.1:5072>", "Contact: <sip:a@127.0.0.1:5070>;expires=0")
	require.Len(t, response.GetHeaders("Contact"), 1)
	require.Equal(t, "<sip:a@127.0.0.1:5072>;expires=3600", response.Contact().Value())
	response = s.register("Contact: <sip:b@127.0.0.1:5074>;q=0.1;EXPIRES=60, <sip:%61@127.0.0.1:5072;ob>")
	require.Len(t, response.GetHeaders("Contact"), 2, "equivalent URIs are one binding")
	require.Contains(t, response.String(), ";q=0.1;expires=60\r\n")
	dial(t, peer, s, client.DialOptions{})
	invite := s.expectRequest(sip.INVITE)
	require.Equal(t, 5072, invite.Recipient.Port)
	s.respond(invite, 603, "")
	s.expectRequest(sip.ACK) // One socket gets one INVITE.
}

func checkTransportChange(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	tcp := s.addSoftphone("tcp")
	tcp.register("Contact: <sip:me@" + s.socket.LocalAddr().String() + ";transport=tcp>")
	call := dial(t, peer, s, client.DialOptions{})
	tcp.respond(tcp.expectRequest(sip.INVITE), 603, "")
	waitForResult(t, call)
	s.register() // An INVITE over UDP would precede the response.
}

func checkRegisterOrder(t *testing.T, s *softphone, peer localphonetest.Member) {
	sendRegister := func(sequence uint32, headers ...string) {
		request := s.newRequest(sip.REGISTER, "me", "", headers...)
		*request.CallID(), request.CSeq().SeqNo = "registration", sequence
		s.sendWithPassword(request, password)
	}
	sendRegister(10)
	s.expectResponse(200)
	for _, headers := range [][]string{{"Expires: 0"}, {"Expires: 0", "Contact: *"}} {
		sendRegister(10, headers...)
		s.expectResponse(500)
	}
	for _, headers := range [][]string{{"Contact: *"}, {"Contact: *", "Expires: 60"}, {"Contact: *", "Contact: <sip:a@b>", "Expires: 0"}} {
		sendRegister(20, headers...)
		s.expectResponse(400)
	}
	other := s.addSoftphone("udp")
	for _, user := range []string{"before", "after"} {
		require.Len(t, other.register(`Contact: <sip:`+user+`@b>;+sip.instance="<urn:uuid:1>"`).GetHeaders("Contact"), 2)
	}
	require.Nil(t, s.register("Contact: *", "Expires: 0").Contact())
	requireSwitchedOff(t, dial(t, peer, s, shortAttempt))
}

func checkForking(t *testing.T, s *softphone, peer localphonetest.Member) {
	busy, slow := s.addSoftphone("tcp"), s.addSoftphone("udp")
	for _, softphone := range []*softphone{s, busy, slow} {
		softphone.register()
	}
	call := dial(t, peer, s, client.DialOptions{})
	busy.respond(busy.expectRequest(sip.INVITE), 486, "")
	busy.expectRequest(sip.ACK)
	s.respond(s.expectRequest(sip.INVITE), 200, "answer")
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
	invite := slow.expectRequest(sip.INVITE)
	slow.respond(invite, 180, "")
	require.Contains(t, slow.expectRequest(sip.CANCEL).String(), "\r\nReason: SIP;cause=200;")
	slow.respond(invite, 200, "late answer")
	slow.expectRequest(sip.ACK)
	slow.expectRequest(sip.BYE)
	require.Equal(t, "answer", string(call.GetPeerDescription()))
	require.Empty(t, call.GetEndReason())
}

func checkExitedTCPSoftphone(t *testing.T, s *softphone, peer localphonetest.Member) {
	requireSwitchedOffAfterExit(t, peer, s.addSoftphone("tcp"))
}

func checkExitedSoftphones(t *testing.T, s *softphone, peer localphonetest.Member) {
	requireSwitchedOffAfterExit(t, peer, s.addSoftphone("tcp"), s)
}

// requireSwitchedOffAfterExit registers all softphones before the first attempt. An attempt expires later at
// the gateway than at its caller, and would ring a softphone that registers in between.
func requireSwitchedOffAfterExit(t *testing.T, peer localphonetest.Member, softphones ...*softphone) {
	for _, softphone := range softphones {
		softphone.register()
		require.NoError(t, softphone.socket.Close())
	}
	s := softphones[0]
	requireSwitchedOff(t, dial(t, peer, s, shortAttempt), dial(t, peer, s, shortAttempt))
	requireSwitchedOff(t, dial(t, peer, s, client.DialOptions{Timeout: sip.Timer_B + 3*time.Second}))
}

func checkUnavailableExtension(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	for _, code := range []int{404, 480, 503} {
		call := dial(t, peer, s, shortAttempt)
		invite := s.expectRequest(sip.INVITE)
		s.respond(invite, 100, "")
		s.respond(invite, code, "")
		s.expectRequest(sip.ACK)
		requireSwitchedOff(t, call)
	}
}

func checkGatewayRestart(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	require.ErrorIs(t, s.stop(), context.Canceled)
	s.startGateway(password)
	call := dial(t, peer, s, client.DialOptions{})
	s.respond(s.expectRequest(sip.INVITE), 180, "")
	localphonetest.Receive(t, call.Ringing())
	file, err := os.Stat(filepath.Join(s.profile.GetDirectory(), "sip-state.json"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), file.Mode())
}

func checkPasswordChange(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	require.ErrorIs(t, s.stop(), context.Canceled)
	s.startGateway("new password")
	requireSwitchedOff(t, dial(t, peer, s, shortAttempt))
}
