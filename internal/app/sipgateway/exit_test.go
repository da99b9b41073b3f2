package sipgateway_test

import (
	"net"
	"strings"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestPeerLearnsThatTheSoftphoneHasLeft(t *testing.T) {
	t.Parallel()
	runChecks(t, clustertest.Start(t, cluster.Options{}), map[string]func(*testing.T, *softphone, localphonetest.Member){
		"exit during a ring":                checkExitWhileRinging,
		"failure after a ring":              checkFailureAfterRinging,
		"restart that INFO shows":           checkRestartDetectedByInfo,
		"restart that the media port shows": checkRestartDetectedByMediaPort,
		"481 to INFO alone ends no call":    checkUnreliableInfo,
	})
}

func checkExitWhileRinging(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	call := dial(t, peer, s, client.DialOptions{Timeout: timing.MaxAttempt})
	s.respond(s.expectInvite(), 180, "")
	localphonetest.Receive(t, call.Ringing())
	require.NoError(t, s.socket.Close())
	require.Equal(t, client.Result{Outcome: client.OutcomeTimedOut, Reason: client.ReasonGone}, waitForResult(t, call))
}

func checkFailureAfterRinging(t *testing.T, s *softphone, peer localphonetest.Member) {
	call, invite := startRinging(t, s, peer)
	s.respond(invite, 480, "")
	require.Equal(t, client.Result{Outcome: client.OutcomeTimedOut, Reason: client.ReasonGone}, waitForResult(t, call))
}

// acceptProbes responds to up to maxProbeCount OPTIONS requests with headers. It returns the first new request
// of another method, or nil at a further OPTIONS request.
func (s *softphone) acceptProbes(maxProbeCount int, headers ...sip.Header) *sip.Request {
	s.t.Helper()
	for branches := map[string]bool{}; len(branches) <= maxProbeCount; {
		switch request, isRequest := s.receive().(*sip.Request); {
		case !isRequest || s.seen[request.String()]:
		case request.Method == sip.OPTIONS:
			branches[request.Via().Value()] = true
			s.respond(request, 200, "", headers...)
		default:
			s.seen[request.String()] = true
			return request
		}
	}
	return nil
}

// refuseDialog responds with 481 to a request of method, which must follow at most maxProbeCount OPTIONS requests.
func (s *softphone) refuseDialog(method sip.RequestMethod, maxProbeCount int, probeHeaders ...sip.Header) {
	s.t.Helper()
	request := s.acceptProbes(maxProbeCount, probeHeaders...)
	require.NotNil(s.t, request, "the gateway sends only OPTIONS")
	require.Equal(s.t, method, request.Method)
	s.respond(request, 481, "")
}

func newAllowInfoHeader() sip.Header { return sip.NewHeader("Allow", "INVITE,ACK,BYE,OPTIONS,INFO") }

func checkRestartDetectedByInfo(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	s.refuseDialog(sip.INFO, 3, newAllowInfoHeader())
	s.refuseDialog(sip.INVITE, 3)
	requirePeerHangup(t, d.call)
}

func checkRestartDetectedByMediaPort(t *testing.T, s *softphone, peer localphonetest.Member) {
	socket := openFixedMediaSocket(t)
	d := startDialog(t, s, peer, describeSockets("sendrecv", socket))
	d.sendRequest(sip.ACK, "")
	d.sendRequest(sip.OPTIONS, "")
	s.expectResponse(200) // The session has started.
	require.NoError(t, socket.Close())
	s.refuseDialog(sip.INVITE, 3)
	requirePeerHangup(t, d.call)
}

// openFixedMediaSocket returns a socket whose address no other test can bind after its Close.
func openFixedMediaSocket(t *testing.T) mediaSocket {
	t.Helper()
	address := drawFixedAddress()
	socket, err := net.ListenUDP("udp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return mediaSocket{socket, t, address.AddrPort()}
}

func checkUnreliableInfo(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	s.refuseDialog(sip.INFO, 3, newAllowInfoHeader())
	d.answerReinvite(string(d.response.Body()), string(d.request.Body()))
	require.Nil(t, s.acceptProbes(1, newAllowInfoHeader()), "the gateway repeats the INFO or the re-INVITE")
	require.Empty(t, d.call.GetEndReason())
}

func TestCallEndsIfASoftphoneWithoutInfoRestartsUnchanged(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	s, peer := startUDPSoftphone(t, network), localphonetest.LogIn(t, network, "Peer", client.Options{})
	invite, response, call := connectOutgoing(t, s, peer, "offer", "answer") // It has no media port that the gateway can check.
	s.send(s.continueDialog(invite, response, sip.ACK, ""))
	s.respondToInfo(405)
	s.refuseDialog(sip.INVITE, 1)
	requirePeerHangup(t, call)
}

func TestCallEndsIfARestartedSoftphoneIgnoresInfo(t *testing.T) {
	t.Parallel()
	runChecks(t, clustertest.Start(t, cluster.Options{}), map[string]func(*testing.T, *softphone, localphonetest.Member){
		"481 to the re-INVITE ends the call": func(t *testing.T, s *softphone, peer localphonetest.Member) {
			d := establishDialog(t, s, peer)
			s.ignoreInfo()
			s.refuseDialog(sip.INVITE, 4, newAllowInfoHeader())
			requirePeerHangup(t, d.call)
		},
		"200 to the re-INVITE keeps the call": func(t *testing.T, s *softphone, peer localphonetest.Member) {
			d := establishDialog(t, s, peer)
			s.ignoreInfo()
			reinvite := s.acceptProbes(4, newAllowInfoHeader())
			require.NotNil(t, reinvite, "the gateway sends only OPTIONS")
			require.Equal(t, sip.INVITE, reinvite.Method)
			require.Equal(t, d.response.Body(), reinvite.Body())
			s.respond(reinvite, 200, string(d.request.Body()))
			s.expectRequest(sip.ACK)
			require.Nil(t, s.acceptProbes(0))
			require.Empty(t, d.call.GetEndReason())
		},
		"visible media port gets no re-INVITE": func(t *testing.T, s *softphone, peer localphonetest.Member) {
			startDialog(t, s, peer, describeSockets("sendrecv", openFixedMediaSocket(t))).sendRequest(sip.ACK, "")
			s.ignoreInfo()
			require.Nil(t, s.acceptProbes(3))
		},
	})
}

// The gateway sees the same messages as from a restarted softphone that discards the requests of an unknown dialog.
func TestCallSurvivesASoftphoneThatIgnoresInfoAndReinvite(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the gateway sent BYE", func(t *testing.T) {
		network := clustertest.Start(t, cluster.Options{})
		s, peer := startUDPSoftphone(t, network), localphonetest.LogIn(t, network, "Peer", client.Options{})
		d := establishDialog(t, s, peer)
		s.ignoreInfo()
		for request := s.acceptProbes(4, newAllowInfoHeader()); request != nil; {
			require.Equal(t, sip.INVITE, request.Method, "the gateway sent %s", request.Method)
			if request = s.acceptProbes(4, newAllowInfoHeader()); request != nil && request.Method == sip.INFO {
				break // The re-INVITE has timed out, and the probes continue.
			}
		}
		require.Empty(t, d.call.GetEndReason())
	})
}

// ignoreInfo allows INFO in its responses to OPTIONS, and returns at the first INFO.
func (s *softphone) ignoreInfo() {
	s.t.Helper()
	request := s.acceptProbes(3, newAllowInfoHeader())
	require.NotNil(s.t, request, "the gateway sends only OPTIONS")
	require.Equal(s.t, sip.INFO, request.Method)
}

func TestCallEndsIfARestartedSoftphoneAcceptsInfo(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the gateway sends only OPTIONS", func(t *testing.T) {
		network := clustertest.Start(t, cluster.Options{})
		s, peer := startUDPSoftphone(t, network), localphonetest.LogIn(t, network, "Peer", client.Options{})
		invite, response, call := connectOutgoing(t, s, peer, "offer", "answer") // It has no media port that the gateway can check.
		s.send(s.continueDialog(invite, response, sip.ACK, ""))
		s.respondToInfo(200)
		s.refuseDialog(sip.INVITE, 1)
		requirePeerHangup(t, call)
	})
}

// respondToInfo responds with code to an INFO, which must follow at most three OPTIONS requests.
func (s *softphone) respondToInfo(code int) {
	s.t.Helper()
	request := s.acceptProbes(3)
	require.NotNil(s.t, request, "the gateway sends only OPTIONS")
	require.Equal(s.t, sip.INFO, request.Method)
	s.respond(request, code, "")
}

func TestRestartDetectionKeepsHealthyCalls(t *testing.T) {
	t.Parallel()
	runChecks(t, clustertest.Start(t, cluster.Options{}), map[string]func(*testing.T, *softphone, localphonetest.Member){
		"405 to INFO causes an unchanged re-INVITE": checkUnsupportedInfo,
		"200 to INFO causes no re-INVITE":           checkUnlistedInfo,
		"registered softphone gets only OPTIONS":    checkProbesWithRegistration,
		"visible media port gets only OPTIONS":      checkProbesWithMediaPort,
		"sender of media gets only OPTIONS":         checkProbesWithMediaPackets,
	})
}

func checkUnsupportedInfo(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	s.respondToInfo(405)
	d.answerReinvite(string(d.response.Body()), string(d.request.Body()))
	require.Nil(t, s.acceptProbes(0))
	require.Empty(t, d.call.GetEndReason())
	require.Empty(t, d.call.Offers())
}

func checkUnlistedInfo(t *testing.T, s *softphone, peer localphonetest.Member) {
	establishDialog(t, s, peer)
	s.respondToInfo(200)
	require.Nil(t, s.acceptProbes(0))
}

func checkProbesWithRegistration(t *testing.T, s *softphone, peer localphonetest.Member) {
	call, invite := startRinging(t, s, peer)
	s.respond(invite, 200, "answer")
	s.expectRequest(sip.ACK)
	require.Nil(t, s.acceptProbes(3))
	require.Empty(t, call.GetEndReason())
}

func checkProbesWithMediaPort(t *testing.T, s *softphone, peer localphonetest.Member) {
	startDialog(t, s, peer, describeSockets("sendrecv", openFixedMediaSocket(t))).sendRequest(sip.ACK, "")
	require.Nil(t, s.acceptProbes(3))
}

func checkProbesWithMediaPackets(t *testing.T, s *softphone, peer localphonetest.Member) {
	_ = s.stop()
	s.isDirectMedia = false
	s.startGateway(password)
	socket := openMediaSocket(t)
	// The gateway cannot check the port of a host name.
	invite := s.invite(peer.GetAddress().String(), strings.ReplaceAll(describeSockets("sendrecv", socket), socket.address.Addr().String(), "softphone.invalid"))
	s.expectResponse(180)
	call := localphonetest.Receive(t, peer.Incoming())
	require.NoError(t, call.Answer(localphonetest.NewContext(t), []byte(describeSockets("sendrecv", openMediaSocket(t)))))
	response := s.expectResponse(200)
	s.send(s.continueDialog(invite, response, sip.ACK, ""))
	for range 4 {
		_, err := socket.WriteToUDPAddrPort([]byte("\x80\x00"), getMediaAddress(t, response.Body(), 0))
		require.NoError(t, err)
		require.Nil(t, s.acceptProbes(0))
	}
}
