package sipgateway_test

import (
	"sync"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestStallDoesNotEndACall(t *testing.T) {
	t.Parallel()
	runChecks(t, clustertest.Start(t, cluster.Options{}), map[string]func(*testing.T, *softphone, localphonetest.Member){
		"disk, during a REGISTER":                  checkDiskStall,
		"ringing softphone, while another dials":   checkRingingStallDuringDial,
		"ringing softphone, while another is busy": checkRingingStallBesideBusySoftphone,
	})
}

// blockingStorage completes no write while writeMutex is locked.
type blockingStorage struct {
	client.Storage
	writeMutex *sync.Mutex
}

func (s blockingStorage) Write(name string, contents []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.Storage.Write(name, contents)
}

func checkDiskStall(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	s.writeMutex.Lock()
	resumeWrites := sync.OnceFunc(s.writeMutex.Unlock)
	defer resumeWrites()
	s.sendWithPassword(s.newRequest(sip.REGISTER, "me", ""), password)
	d.sendRequest(sip.OPTIONS, "")
	require.Equal(t, sip.OPTIONS, s.expectResponse(200).CSeq().MethodName, "the response to REGISTER must follow the save")
	d.answerReinvite(string(d.response.Body()), string(d.request.Body())) // The call has learned of the registration.
	resumeWrites()
	require.Equal(t, sip.REGISTER, s.expectResponse(200).CSeq().MethodName)
	require.Empty(t, d.call.GetEndReason())
}

// ignoreProbes reads count OPTIONS requests, which measure the gateway's time, and fails at a CANCEL.
func (s *softphone) ignoreProbes(count int) {
	s.t.Helper()
	for branches := map[string]bool{}; len(branches) < count; {
		if request, isRequest := s.receive().(*sip.Request); isRequest && !request.IsInvite() {
			require.Equal(s.t, sip.OPTIONS, request.Method, "%s", request)
			branches[request.Via().Value()] = true
		}
	}
}

func answerAfterStall(t *testing.T, s *softphone, call *client.Call, invite *sip.Request) {
	t.Helper()
	s.ignoreProbes(2) // One verifies the branch, and the other is due 10 s after the INVITE.
	s.respond(invite, 200, "answer")
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
}

func checkRingingStallDuringDial(t *testing.T, s *softphone, peer localphonetest.Member) {
	call, invite := startRinging(t, s, peer)
	s.addSoftphone("udp").invite(peer.GetAddress().String(), "offer")
	answerAfterStall(t, s, call, invite)
}

func checkRingingStallBesideBusySoftphone(t *testing.T, s *softphone, peer localphonetest.Member) {
	busy := s.addSoftphone("udp")
	busy.register()
	call, invite := startRinging(t, s, peer)
	busy.respond(busy.expectInvite(), 486, "")
	answerAfterStall(t, s, call, invite)
}
