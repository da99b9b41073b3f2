package sipgateway_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestInterruptedRingEndsOnBothSides(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	runChecks(t, network, map[string]func(*testing.T, *softphone, localphonetest.Member){
		"gateway stops":                                   checkStopWhileRinging,
		"gateway is killed in a ring":                     checkKillWhileRinging,
		"gateway is killed in an attempt":                 checkKillWhileDialing,
		"caller restarts with a new contact":              checkCallerRestartWithNewContact,
		"caller closes its media port":                    checkCallerRestartWithSameContact,
		"answer while the gateway is down":                checkAnswerAfterKill,
		"answer without a ring while the gateway is down": checkAnswerWithoutRingAfterKill,
		"caller registers a second account":               checkSecondAccountKeepsAttempt,
		"caller registers after it has dialed":            checkLateRegistrationKeepsAttempt,
		"answer cannot be sent":                           checkUnsendableAnswer,
	})
}

// waitForState returns the state file once it contains expected.
func (g *testGateway) waitForState(expected string) (contents []byte) {
	g.t.Helper()
	require.Eventually(g.t, func() bool {
		contents, _ = g.profile.GetStorage().Read(client.SIPStateRecord)
		return bytes.Contains(contents, []byte(expected))
	}, localphonetest.Timeout, pollInterval)
	return contents
}

// restartWithState starts the gateway with contents as its state file, as after a kill. It discards the
// messages of the previous gateway's orderly exit.
func (s *softphone) restartWithState(contents []byte) *softphone {
	s.t.Helper()
	require.ErrorIs(s.t, s.stop(), context.Canceled)
	require.NoError(s.t, s.profile.GetStorage().Write(client.SIPStateRecord, contents))
	s = s.reopenSocket()
	s.startGateway(password)
	return s
}

// reopenSocket returns a softphone at the same fixed UDP address, with an empty receive buffer.
func (s *softphone) reopenSocket() (reopened *softphone) {
	s.t.Helper()
	require.NoError(s.t, s.socket.Close())
	// Between its fork and its exec, a child process of another test holds the socket.
	require.Eventually(s.t, func() bool {
		socket, err := (&net.Dialer{LocalAddr: s.socket.LocalAddr()}).Dial("udp", s.listenAddress.String())
		if err == nil {
			reopened = s.newSoftphone(socket)
		}
		return err == nil
	}, localphonetest.Timeout, pollInterval)
	return reopened
}

// drawFixedAddress returns an address that no other test can bind while it is free.
func drawFixedAddress() *net.UDPAddr {
	return net.UDPAddrFromAddrPort(netip.AddrPortFrom(localphone.DrawLoopbackAddress(), 5060))
}

func (g *testGateway) addFixedSoftphone() *softphone {
	g.t.Helper()
	socket, err := net.DialUDP("udp", drawFixedAddress(), net.UDPAddrFromAddrPort(g.listenAddress))
	require.NoError(g.t, err)
	return g.newSoftphone(socket)
}

func checkStopWhileRinging(t *testing.T, s *softphone, peer localphonetest.Member) {
	call, _ := startRinging(t, s, peer)
	require.ErrorIs(t, s.stop(), context.Canceled)
	s.expectRequest(sip.CANCEL)
	require.Equal(t, client.Result{Outcome: client.OutcomeTimedOut, Reason: client.ReasonGone}, waitForResult(t, call))
}

func checkKillWhileRinging(t *testing.T, s *softphone, peer localphonetest.Member) {
	s = s.addFixedSoftphone()
	_, invite := startRinging(t, s, peer)
	require.Equal(t, "120", invite.GetHeader("Expires").Value())
	contents := s.waitForState(invite.CallID().Value())
	require.NotContains(t, string(contents), peer.GetAddress().String())
	cancel := s.restartWithState(contents).expectRequest(sip.CANCEL)
	require.Equal(t, invite.Via().Value(), cancel.Via().Value())
	require.Equal(t, invite.CallID(), cancel.CallID())
	require.Equal(t, invite.CSeq().SeqNo, cancel.CSeq().SeqNo)
	require.Equal(t, invite.From().Params, cancel.From().Params)
	require.Empty(t, cancel.To().Params)
}

func checkAnswerAfterKill(t *testing.T, s *softphone, peer localphonetest.Member) {
	s = s.addFixedSoftphone()
	_, invite := startRinging(t, s, peer)
	contents := s.waitForState(getToTag(invite))
	require.NotContains(t, string(contents), peer.GetAddress().String())
	s = s.restartWithState(contents) // The 200 is lost.
	s.respond(s.expectRequest(sip.CANCEL), 481, "")
	s.expectRequestInDialog(sip.BYE, invite)
}

func checkAnswerWithoutRingAfterKill(t *testing.T, s *softphone, peer localphonetest.Member) {
	s = s.addFixedSoftphone()
	s.register()
	dial(t, peer, s, client.DialOptions{})
	invite := s.expectRequest(sip.INVITE)
	s = s.restartWithState(s.waitForState(invite.CallID().Value()))
	s.respond(s.expectRequest(sip.CANCEL), 481, "")
	s.respond(invite, 200, "answer")
	require.Equal(t, invite.CSeq().SeqNo, s.expectRequestInDialog(sip.ACK, invite).CSeq().SeqNo)
	s.expectRequestInDialog(sip.BYE, invite)
}

func getToTag(request *sip.Request) string {
	tag, _ := request.To().Params.Get("tag")
	return tag
}

// expectRequestInDialog requires that the softphone has responded to invite.
func (s *softphone) expectRequestInDialog(method sip.RequestMethod, invite *sip.Request) *sip.Request {
	s.t.Helper()
	request := s.expectRequest(method)
	require.Equal(s.t, invite.CallID(), request.CallID())
	require.Equal(s.t, invite.From().Params, request.From().Params)
	require.Equal(s.t, getToTag(invite), getToTag(request))
	return request
}

func checkSecondAccountKeepsAttempt(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	checkRegistrationKeepsAttempt(t, s, peer, "second-account")
}

func checkLateRegistrationKeepsAttempt(t *testing.T, s *softphone, peer localphonetest.Member) {
	checkRegistrationKeepsAttempt(t, s, peer, "me")
}

// checkRegistrationKeepsAttempt registers a new contact for accountUser during an attempt without a visible media port.
func checkRegistrationKeepsAttempt(t *testing.T, s *softphone, peer localphonetest.Member, accountUser string) {
	s.invite(peer.GetAddress().String(), "offer")
	s.expectResponse(180)
	call := localphonetest.Receive(t, peer.Incoming())
	s.sendWithPassword(s.newRequest(sip.REGISTER, accountUser, "", fmt.Sprintf("Contact: <sip:new-contact@%s>", s.socket.LocalAddr())), password)
	s.expectResponse(200)
	s.waitForProbes(1)
	require.NoError(t, call.Reject())
	s.expectResponse(603)
}

func checkKillWhileDialing(t *testing.T, s *softphone, peer localphonetest.Member) {
	s = s.addFixedSoftphone()
	invite := s.invite(peer.GetAddress().String(), "offer")
	ringing := s.expectResponse(180)
	contents := s.waitForState(invite.CallID().Value())
	require.NotContains(t, string(contents), peer.GetAddress().String())
	response := s.restartWithState(contents).expectResponse(487)
	require.Equal(t, invite.Via().Value(), response.Via().Value())
	require.Equal(t, invite.CSeq(), response.CSeq())
	require.Equal(t, ringing.To().Params, response.To().Params)
	require.Equal(t, invite.From().Params, response.From().Params)
}

func checkCallerRestartWithNewContact(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	s.invite(peer.GetAddress().String(), "offer")
	s.expectResponse(180)
	call := localphonetest.Receive(t, peer.Incoming())
	s.register(fmt.Sprintf("Contact: <sip:restarted@%s>", s.socket.LocalAddr()))
	s.expectResponse(487)
	require.Equal(t, client.ReasonCancelled, waitForResult(t, call).Reason)
}

func checkCallerRestartWithSameContact(t *testing.T, s *softphone, peer localphonetest.Member) {
	socket, err := net.ListenUDP("udp", drawFixedAddress())
	require.NoError(t, err)
	defer socket.Close()
	s.invite(peer.GetAddress().String(), describeSockets("sendrecv", mediaSocket{socket, t, netip.MustParseAddrPort(socket.LocalAddr().String())}))
	s.expectResponse(180)
	call := localphonetest.Receive(t, peer.Incoming())
	s.register(fmt.Sprintf("Contact: <sip:second-account@%s>", s.socket.LocalAddr()))
	s.waitForProbes(1)
	require.Empty(t, call.GetEndReason(), "the media port is still open")
	require.NoError(t, socket.Close())
	s.waitForProbes(1) // A child process of another test may hold the socket until its exec.
	s.register()
	s.expectResponse(487)
	require.Equal(t, client.ReasonCancelled, waitForResult(t, call).Reason)
}

func TestAttemptEndsIfItsSoftphoneRestartsUnchanged(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, `no response has preceded`, func(t *testing.T) {
		network := clustertest.Start(t, cluster.Options{})
		s, peer := startUDPSoftphone(t, network), localphonetest.LogIn(t, network, "Peer", client.Options{})
		s.invite(peer.GetAddress().String(), "offer") // It has no media port that the gateway can check.
		s.expectResponse(180)
		s.register()
		s.expectResponseWithinProbes(487, 1)
	})
}

func checkUnsendableAnswer(t *testing.T, s *softphone, peer localphonetest.Member) {
	call, invite := startRinging(t, s, peer)
	s.respond(invite, 200, string(bytes.Repeat([]byte("x"), client.MaxDescriptionSize+1)))
	s.expectRequest(sip.ACK)
	s.expectRequest(sip.BYE)
	require.Equal(t, client.ReasonUnsupportedMedia, waitForResult(t, call).Reason)
}

func TestDamagedStateFileLosesNothing(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	s := startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true).addFixedSoftphone()
	peer := localphonetest.LogIn(t, network, "Peer", client.Options{MaxCalls: 2, DirectMedia: true})
	d := establishDialog(t, s, peer)
	s.waitForState(`"dialogs":[{`)
	s.register() // Its response follows a complete save.
	d.answerReinvite(string(d.response.Body()), string(d.request.Body()))
	paths, err := filepath.Glob(filepath.Join(s.profile.GetDirectory(), "sip-state*"))
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, path := range paths {
		files[filepath.Base(path)], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	for damagedName := range files {
		require.ErrorIs(t, s.stop(), context.Canceled)
		for name, contents := range files {
			if name == damagedName {
				contents = contents[:100]
			}
			require.NoError(t, s.profile.GetStorage().Write(name, contents))
		}
		s = s.reopenSocket()
		s.startGateway(password)
		bye := s.expectRequest(sip.BYE)
		require.Equal(t, d.request.CallID(), bye.CallID())
		s.respond(bye, 200, "")
		call := dial(t, peer, s, client.DialOptions{})
		s.respond(s.expectRequest(sip.INVITE), 603, "")
		require.Equal(t, client.ReasonDeclined, waitForResult(t, call).Reason)
		repaired, err := s.profile.GetStorage().Read(damagedName)
		require.NoError(t, err)
		require.True(t, json.Valid(repaired))
	}
}
