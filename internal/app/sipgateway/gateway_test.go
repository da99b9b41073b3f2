package sipgateway_test

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/sipgateway"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func dial(t *testing.T, caller localphonetest.Member, callee *softphone, options client.DialOptions) *client.Call {
	t.Helper()
	call, err := caller.Dial(t.Context(), callee.address, []byte("offer"), options)
	require.NoError(t, err)
	return call
}

func waitForResult(t *testing.T, call *client.Call) client.Result {
	t.Helper()
	localphonetest.Receive(t, call.Decided())
	return call.GetResult()
}

// connectOutgoing returns a connected call from the softphone, whose 200 is not acknowledged yet.
func connectOutgoing(t *testing.T, s *softphone, peer localphonetest.Member, offer, answer string) (*sip.Request, *sip.Response, *client.Call) {
	t.Helper()
	invite := s.invite(peer.GetAddress().String(), offer, "Subject: must not cross")
	call := localphonetest.Receive(t, peer.Incoming())
	require.Equal(t, offer, string(call.GetPeerDescription()))
	s.expectResponse(180)
	require.NoError(t, call.Answer(localphonetest.NewContext(t), []byte(answer)))
	response := s.expectResponse(200)
	require.Equal(t, answer, string(response.Body()))
	return invite, response, call
}

func TestGateway(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	runChecks(t, network, map[string]func(*testing.T, *softphone, localphonetest.Member){
		"authentication":                       checkAuthentication,
		"unacceptable INVITEs":                 checkUnacceptableInvites,
		"outgoing failures":                    checkOutgoingFailures,
		"incoming failures":                    checkIncomingFailures,
		"re-INVITE":                            checkReinvite,
		"crossed re-INVITEs":                   checkCrossedReinvites,
		"200 is repeated until the ACK":        checkRetransmission,
		"an answer crosses the cancel":         checkAnswerCrossesCancel,
		"screening and registration":           checkScreening,
		"stopping ends both sides' calls":      checkStop,
		"digest of another URI":                checkDigestURI,
		"hidden caller ID":                     checkHiddenCallerID,
		"several contacts":                     checkSeveralContacts,
		"REGISTER order and wildcard":          checkRegisterOrder,
		"all softphones ring":                  checkForking,
		"a change of transport rings once":     checkTransportChange,
		"exited TCP softphone":                 checkExitedTCPSoftphone,
		"exited TCP and UDP softphones":        checkExitedSoftphones,
		"unavailable extension":                checkUnavailableExtension,
		"gateway restart":                      checkGatewayRestart,
		"password change":                      checkPasswordChange,
		"restart in a call, then REGISTER":     checkRestartAndRegister,
		"restart in a call, then INVITE":       checkRestartAndDial,
		"exit in a call, then INVITE":          checkExitAndDial,
		"restart while dialing":                checkRestartWhileDialing,
		"restart while ringing":                checkRestartWhileRinging,
		"exit in a call":                       checkExitInCall,
		"a second softphone keeps the call":    checkSecondSoftphone,
		"TCP reconnection":                     checkReconnection,
		"ACK after a reconnection":             checkAcknowledgmentAfterReconnection,
		"connection to the contact port":       checkConnectionToContact,
		"BYE during the gateway's re-INVITE":   checkByeDuringClientInvite,
		"BYE during the softphone's re-INVITE": checkByeDuringServerInvite,
		"cancelled re-INVITE":                  checkCancelledReinvite,
		"deferred re-INVITE":                   checkDeferredReinvite,
		"answer to an expired offer":           checkExpiredOffer,
		"re-INVITE without a final response":   checkUnansweredReinvite,
		"answer lost in the network":           func(t *testing.T, s *softphone, _ localphonetest.Member) { checkLostAnswer(t, s, network) },
		"offerless re-INVITE":                  checkOfferlessReinvite,
		"offerless outgoing call":              checkOfferlessOutgoing,
		"offerless incoming call":              checkOfferlessIncoming,
		"UPDATE and CSeq order":                checkUpdate,
		"session timer":                        checkSessionTimer,
		"session expiry":                       checkSessionExpiry,
		"busy beside a silent softphone":       checkBusyBesideSilentSoftphone,
		"long ringing":                         checkLongRinging,
		"route set":                            checkRouteSet,
		"oversized bodies":                     checkOversizedBodies,
	})
	for name, endpoint := range map[string]struct {
		transport string
		address   netip.Addr
	}{
		"UDP": {"udp", localphone.DrawLoopbackAddress()}, "TCP": {"tcp", localphone.DrawLoopbackAddress()}, "IPv6": {"udp", netip.IPv6Loopback()},
	} {
		t.Run("largest description over "+name, func(t *testing.T) {
			t.Parallel()
			s, peer := startSoftphone(t, network, endpoint.transport, endpoint.address, false), localphonetest.LogIn(t, network, "Peer", client.Options{})
			invite, response, call := connectOutgoing(t, s, peer, strings.Repeat("o", client.MaxDescriptionSize), strings.Repeat("a", client.MaxDescriptionSize))
			s.send(s.continueDialog(invite, response, sip.ACK, ""))
			require.NoError(t, call.HangUp(localphonetest.NewContext(t)))
			s.respond(s.expectRequest(sip.BYE), 200, "")
		})
	}
	t.Run("a display name stays inside its header", func(t *testing.T) {
		t.Parallel()
		s, peer := startUDPSoftphone(t, network), localphonetest.LogIn(t, network, "Zoë\\\" <sip:x@y>\r\nCall-Info: <x>\x1b[2J", client.Options{})
		s.register()
		dial(t, peer, s, client.DialOptions{})
		invite := s.expectRequest(sip.INVITE)
		require.Nil(t, invite.GetHeader("Call-Info"))
		require.Equal(t, peer.GetAddress().String(), invite.From().Address.User)
		require.Contains(t, invite.From().DisplayName, "(not a contact) Zoë")
		require.NotContains(t, invite.String(), "\x1b")
		s.respond(invite, 603, "")
	})
}

func checkAuthentication(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.sendWithPassword(s.newRequest(sip.INVITE, peer.GetAddress().String(), "offer"), "wrong")
	require.NotContains(t, s.expectResponse(401).GetHeader("WWW-Authenticate").Value(), "stale")
	request := s.sendWithPassword(s.newRequest(sip.REGISTER, "me", ""), password)
	s.expectResponse(200)
	s.sendAgain(request)
	require.Contains(t, s.expectResponse(401).GetHeader("WWW-Authenticate").Value(), "stale=true", "a nonce is valid once")
	request = s.newRequest(sip.INVITE, peer.GetAddress().String(), "offer")
	request.To().Params.Add("tag", "guess")
	s.send(request)
	s.expectResponse(481)
	require.Empty(t, peer.Incoming())
}

func checkUnacceptableInvites(t *testing.T, s *softphone, peer localphonetest.Member) {
	address := peer.GetAddress().String()
	s.invite(address[:20]+strings.Repeat("a", 10)+address[30:], "offer")
	require.Contains(t, s.expectResponse(404).GetHeader("Warning").Value(), "checksum")
	s.invite(address, strings.Repeat("x", client.MaxDescriptionSize+1))
	require.Contains(t, s.expectResponse(413).GetHeader("Warning").Value(), fmt.Sprint("the limit is ", client.MaxDescriptionSize))
	s.invite(address, "offer", "Require: 100rel")
	s.expectResponse(420)
	request := s.newRequest(sip.INVITE, address, "location")
	request.ReplaceHeader(new(sip.ContentTypeHeader("multipart/mixed")))
	s.sendWithPassword(request, password)
	s.expectResponse(415)
	s.send(s.newRequest(sip.MESSAGE, address, ""))
	s.expectResponse(405)
	require.Empty(t, peer.Incoming())
}

func checkOutgoingFailures(t *testing.T, s *softphone, peer localphonetest.Member) {
	require.NoError(t, s.contacts.Edit(func(book *contacts.Book) error { return book.Add("Zoë K", peer.GetAddress()) }))
	for code, reject := range map[int]func(*client.Call) error{603: (*client.Call).Reject, 486: (*client.Call).RejectBusy} {
		s.invite("zo%C3%AB%20k", "offer")
		s.expectResponse(180)
		require.NoError(t, reject(localphonetest.Receive(t, peer.Incoming())))
		s.expectResponse(code)
	}
	invite := s.invite(strings.ToUpper(peer.GetAddress().String()), "offer", "Privacy: id")
	ringing, call := s.expectResponse(180), localphonetest.Receive(t, peer.Incoming())
	require.Equal(t, client.Peer{IsWithheld: true}, call.GetPeer())
	cancel := s.continueDialog(invite, ringing, sip.CANCEL, "")
	cancel.ReplaceHeader(invite.Via())
	cancel.ReplaceHeader(invite.To())
	cancel.CSeq().SeqNo = invite.CSeq().SeqNo
	s.send(cancel)
	s.expectResponse(200)
	require.Equal(t, ringing.To().Value(), s.expectResponse(487).To().Value())
	require.Equal(t, client.ReasonCancelled, waitForResult(t, call).Reason)
}

func checkIncomingFailures(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	for code, expected := range map[int]client.Outcome{486: client.OutcomeBusy, 603: client.OutcomeRejected, 488: client.OutcomeRejected} {
		call := dial(t, peer, s, client.DialOptions{WithholdCallerID: true})
		invite := s.expectRequest(sip.INVITE)
		require.Equal(t, "anonymous.invalid", invite.From().Address.Host)
		s.respond(invite, code, "")
		s.expectRequest(sip.ACK)
		require.Equal(t, expected, waitForResult(t, call).Outcome)
	}
}

func checkReinvite(t *testing.T, s *softphone, peer localphonetest.Member) {
	invite, response, call := connectOutgoing(t, s, peer, "offer 1", "answer 1")
	s.send(s.continueDialog(invite, response, sip.ACK, ""))

	s.send(s.continueDialog(invite, response, sip.INVITE, "offer 2"))
	require.Equal(t, "offer 2", string(localphonetest.Receive(t, call.Offers())))
	require.NoError(t, call.AnswerUpdate([]byte("answer 2")))
	response = s.expectResponse(200)
	require.Equal(t, "answer 2", string(response.Body()))
	s.send(s.continueDialog(invite, response, sip.ACK, ""))

	s.send(s.continueDialog(invite, response, sip.INVITE, "offer 3"))
	localphonetest.Receive(t, call.Offers())
	require.NoError(t, call.RejectUpdate())
	response = s.expectResponse(488)

	for code, expected := range map[int]error{200: nil, 488: client.ErrUpdateRejected} {
		results := startUpdate(t, call, "offer 4")
		request := s.expectRequest(sip.INVITE)
		require.Equal(t, "offer 4", string(request.Body()))
		require.Equal(t, invite.CallID().Value(), request.CallID().Value())
		s.respond(request, code, "answer 4")
		s.expectRequest(sip.ACK)
		require.ErrorIs(t, localphonetest.Receive(t, results), expected)
	}
	require.Equal(t, "answer 4", string(call.GetPeerDescription()))

	s.send(s.continueDialog(invite, response, sip.BYE, ""))
	s.expectResponse(200)
	localphonetest.Receive(t, call.Done())
	require.Equal(t, client.ReasonPeerHangup, call.GetEndReason())
}

func checkCrossedReinvites(t *testing.T, s *softphone, peer localphonetest.Member) {
	invite, response, call := connectOutgoing(t, s, peer, "offer", "answer")
	s.send(s.continueDialog(invite, response, sip.ACK, ""))
	results := startUpdate(t, call, "the peer's offer")
	request := s.expectRequest(sip.INVITE)
	s.send(s.continueDialog(invite, response, sip.INVITE, "the softphone's offer"))
	s.expectResponse(491)
	s.respond(request, 200, "the softphone's answer")
	s.expectRequest(sip.ACK)
	require.NoError(t, localphonetest.Receive(t, results))
	require.Equal(t, "the softphone's answer", string(call.GetPeerDescription()))
	require.Empty(t, call.Offers())
}

func checkRetransmission(t *testing.T, s *softphone, peer localphonetest.Member) {
	invite, response, call := connectOutgoing(t, s, peer, "offer", "answer")
	require.NoError(t, call.HangUp(localphonetest.NewContext(t)))
	require.Equal(t, response.String(), s.receive().String(), "BYE must wait for the ACK")
	s.send(s.continueDialog(invite, response, sip.ACK, ""))
	s.respond(s.expectRequest(sip.BYE), 200, "")
}

func checkAnswerCrossesCancel(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	call := dial(t, peer, s, client.DialOptions{})
	invite := s.expectRequest(sip.INVITE)
	s.respond(invite, 180, "")
	require.NoError(t, call.Cancel())
	cancel := s.expectRequest(sip.CANCEL)
	require.Equal(t, invite.Via().Value(), cancel.Via().Value())
	s.respond(invite, 200, "answer")
	s.respond(cancel, 200, "")
	s.expectRequest(sip.ACK)
	s.respond(s.expectRequest(sip.BYE), 200, "")
}

func checkScreening(t *testing.T, s *softphone, peer localphonetest.Member) {
	requireIgnored := func() {
		t.Helper()
		requireSwitchedOff(t, dial(t, peer, s, shortAttempt))
	}
	setBlocked := func(isBlocked bool) {
		require.NoError(t, s.contacts.Edit(func(book *contacts.Book) error { return book.SetBlocked(peer.GetAddress(), isBlocked) }))
	}
	requireIgnored()
	setBlocked(true)
	require.Contains(t, s.register("Expires: 86400").Contact().Value(), "expires=3600")
	requireIgnored()
	require.Nil(t, s.register("Expires: 0").Contact())
	setBlocked(false)
	requireIgnored()
	s.register() // An INVITE would precede the response.
}

func checkStop(t *testing.T, s *softphone, peer localphonetest.Member) {
	invite, response, call := connectOutgoing(t, s, peer, "offer", "answer")
	s.send(s.continueDialog(invite, response, sip.ACK, ""))
	results := make(chan error, 1)
	go func() { results <- s.stop() }()
	s.respond(s.expectRequest(sip.BYE), 200, "")
	require.ErrorIs(t, localphonetest.Receive(t, results), context.Canceled)
	localphonetest.Receive(t, call.Done())
}

func TestUnsafeConfigurationsAreRefused(t *testing.T) {
	for address, expected := range map[string]string{"192.0.2.1:5060": "not a loopback address", "0.0.0.0:5060": "wildcard", "[::]:5060": "wildcard"} {
		config := sipgateway.Config{Listen: netip.MustParseAddrPort(address), MaxCalls: 1}
		require.ErrorContains(t, config.Validate(), expected)
	}
}

func FuzzParseAddress(f *testing.F) {
	for text, expected := range map[string]string{
		"127.0.0.1:5070": "127.0.0.1:5070", "localhost:5070": "127.0.0.1:5070", "[::1]": "[::1]:5060", "::1": "[::1]:5060",
		"sip:uas@127.0.0.2": "127.0.0.2:5060",
	} {
		address, err := sipgateway.ParseAddress(text)
		require.NoError(f, err)
		require.Equal(f, expected, address.String())
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		address, err := sipgateway.ParseAddress(text)
		require.Equal(t, err == nil, address.IsValid())
	})
}
