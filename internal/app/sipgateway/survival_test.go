package sipgateway_test

import (
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestConnectedCallSurvives(t *testing.T) {
	t.Parallel()
	runChecks(t, clustertest.Start(t, cluster.Options{}), map[string]func(*testing.T, *softphone, localphonetest.Member){
		"stall while another softphone registers": checkStallDuringRegistration,
		"softphone's refresh during an update":    checkRefreshDuringUpdate,
		"gateway's refresh during an update":      checkGatewayRefreshDuringUpdate,
		"refresh whose offer the peer rejects":    checkRejectedRefresh,
		"refresh that the softphone refuses":      checkRefusedRefresh,
		"UPDATE behind an update":                 checkUpdateBehindUpdate,
	})
}

// waitForProbes responds to the next count OPTIONS requests, which measure the gateway's time.
func (s *softphone) waitForProbes(count int) {
	s.t.Helper()
	for branches := map[string]bool{}; len(branches) < count; {
		if request, isRequest := s.receive().(*sip.Request); isRequest && request.Method == sip.INFO {
			s.respond(request, 200, "")
		} else if isRequest {
			require.Equal(s.t, sip.OPTIONS, request.Method, "%s", request)
			branches[request.Via().Value()], s.seen[request.String()] = true, true
			s.respond(request, 200, "")
		}
	}
}

// expectResponseWithinProbes fails if more than maxProbeCount OPTIONS requests precede the final response.
func (s *softphone) expectResponseWithinProbes(code, maxProbeCount int) {
	s.t.Helper()
	for branches := map[string]bool{}; ; {
		switch message := s.receive().(type) {
		case *sip.Request:
			if !s.seen[message.String()] && message.Method != sip.INFO {
				branches[message.Via().Value()] = true
			}
			require.LessOrEqual(s.t, len(branches), maxProbeCount, "no response has preceded:\n%s", message)
			s.respond(message, 200, "")
		case *sip.Response:
			if text := message.String(); !message.IsProvisional() && !s.seen[text] {
				s.seen[text] = true
				require.Equal(s.t, code, message.StatusCode)
				return
			}
		}
	}
}

// startUnansweredUpdate makes the softphone answer in an ACK, and returns when the peer has the resulting offer.
func (d *testDialog) startUnansweredUpdate(description string, headers ...string) {
	d.t.Helper()
	d.sendRequest(sip.INVITE, "", headers...)
	d.expectResponse(200)
	d.sendRequest(sip.ACK, description)
	require.Equal(d.t, description, string(localphonetest.Receive(d.t, d.call.Offers())))
}

func checkStallDuringRegistration(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	s.addSoftphone("udp").register()
	for branches := map[string]bool{}; len(branches) < 2; { // The second probe follows the first by 10 s.
		if request, isRequest := s.receive().(*sip.Request); isRequest {
			require.Equal(t, sip.OPTIONS, request.Method, "%s", request)
			branches[request.Via().Value()] = true
		}
	}
	d.answerReinvite(string(d.response.Body()), string(d.request.Body()))
	require.Empty(t, d.call.GetEndReason())
}

func checkRefreshDuringUpdate(t *testing.T, s *softphone, peer localphonetest.Member) {
	d, hold := establishDialog(t, s, peer), formatDescription("softphone", 2, "sendonly")
	d.startUnansweredUpdate(hold)
	d.sendRequest(sip.INVITE, hold)
	s.expectResponseWithinProbes(200, 1)
	d.sendRequest(sip.ACK, "")
	d.sendRequest(sip.INVITE, "")
	s.expectResponse(200)
	d.sendRequest(sip.ACK, formatDescription("softphone", 3, "inactive"))
	d.sendRequest(sip.OPTIONS, "")
	s.expectResponse(200)
	require.NoError(t, d.call.AnswerUpdate(d.response.Body()), "the update was pending throughout")
	d.answerUpdate(formatDescription("softphone", 3, "inactive"), string(d.response.Body()))
}

func checkGatewayRefreshDuringUpdate(t *testing.T, s *softphone, peer localphonetest.Member) {
	d, hold := establishDialog(t, s, peer), formatDescription("softphone", 2, "sendonly")
	d.startUnansweredUpdate(hold)
	s.addSoftphone("udp").register() // It causes a refresh, like the session timer.
	d.answerReinvite(string(d.response.Body()), hold)
	require.NoError(t, d.call.AnswerUpdate(d.response.Body()), "the update was pending throughout")
}

func checkRejectedRefresh(t *testing.T, s *softphone, peer localphonetest.Member) {
	headers := []string{"Supported: timer", "Session-Expires: 90"}
	d := establishDialog(t, s, peer, headers...)
	s.waitForProbes(4)
	d.sendRequest(sip.UPDATE, formatDescription("softphone", 2, "sendrecv"), headers...)
	localphonetest.Receive(t, d.call.Offers())
	require.NoError(t, d.call.RejectUpdate())
	s.expectResponse(488)
	s.waitForProbes(3) // The first timer expires at 60 s.
	require.Empty(t, d.call.GetEndReason())
}

func checkRefusedRefresh(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer, "Supported: timer", "Session-Expires: 90;refresher=uas")
	s.respond(s.expectRequest(sip.INVITE), 503, "")
	s.expectRequest(sip.ACK)
	s.respond(s.expectInvite(), 422, "", sip.NewHeader("Min-SE", "120"))
	request := s.expectInvite()
	require.Equal(t, "120;refresher=uac", request.GetHeader("Session-Expires").Value())
	require.Equal(t, "120", request.GetHeader("Min-SE").Value())
	require.Empty(t, d.call.GetEndReason())
}

func checkUpdateBehindUpdate(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	d.startUnansweredUpdate(formatDescription("softphone", 2, "sendonly"))
	s.waitForProbes(1)
	d.sendRequest(sip.UPDATE, formatDescription("softphone", 3, "inactive"))
	localphonetest.Receive(t, d.call.Offers()) // The first update has timed out after 30 s.
	s.expectResponseWithinProbes(504, 3)
	require.NoError(t, d.call.AnswerUpdate(d.response.Body()), "the response did not wait for the second timeout")
	d.answerUpdate(formatDescription("softphone", 4, "sendonly"), string(d.response.Body()))
}
