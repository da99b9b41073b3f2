package sipgateway_test

import (
	"fmt"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestRegistrationDuringRing(t *testing.T) {
	t.Parallel()
	runChecks(t, clustertest.Start(t, cluster.Options{}), map[string]func(*testing.T, *softphone, localphonetest.Member){
		"new Call-ID":              checkRegisterWhileRinging,
		"new socket":               checkMoveWhileRinging,
		"restart with new contact": checkRestartWithNewContact,
		"after a final response":   checkRegisterAfterFinalResponse,
	})
}

// startRinging returns a call from peer, and its INVITE, to which the softphone has responded with 180.
func startRinging(t *testing.T, s *softphone, peer localphonetest.Member) (*client.Call, *sip.Request) {
	t.Helper()
	s.register()
	call := dial(t, peer, s, client.DialOptions{})
	invite := s.expectRequest(sip.INVITE)
	s.respond(invite, 180, "")
	localphonetest.Receive(t, call.Ringing())
	return call, invite
}

// expectRetransmission returns the next copy of invite, and fails at a request of another transaction.
func (s *softphone) expectRetransmission(invite *sip.Request) *sip.Request {
	s.t.Helper()
	clear(s.seen)
	request := s.expectRequest(sip.INVITE)
	require.Equal(s.t, invite.Via().Value(), request.Via().Value())
	return request
}

func checkRegisterWhileRinging(t *testing.T, s *softphone, peer localphonetest.Member) {
	call, invite := startRinging(t, s, peer)
	s.register() // Each has a new Call-ID.
	s.register("Expires: 0")
	s.register()
	s.respond(invite, 200, "answer")
	s.expectRequest(sip.ACK) // A CANCEL or another INVITE would precede it.
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
}

func checkMoveWhileRinging(t *testing.T, s *softphone, peer localphonetest.Member) {
	call, invite := startRinging(t, s, peer)
	moved := s.addSoftphone("udp")
	moved.register(fmt.Sprintf("Contact: <sip:me@%s>", s.socket.LocalAddr()))
	moved.expectRetransmission(invite)
	moved.respond(invite, 200, "answer")
	moved.expectRequest(sip.ACK)
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
}

func checkRestartWithNewContact(t *testing.T, s *softphone, peer localphonetest.Member) {
	call, invite := startRinging(t, s, peer)
	s.register(fmt.Sprintf("Contact: <sip:restarted@%s>", s.socket.LocalAddr()))
	s.respond(s.expectRetransmission(invite), 404, "")
	invite = s.expectInvite()
	require.Equal(t, "restarted", invite.Recipient.User)
	s.respond(invite, 200, "answer")
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
}

func checkRegisterAfterFinalResponse(t *testing.T, s *softphone, peer localphonetest.Member) {
	other := s.addSoftphone("udp")
	other.register()
	_, invite := startRinging(t, s, peer)
	otherInvite := other.expectRequest(sip.INVITE)
	require.Equal(t, invite.CallID(), otherInvite.CallID())
	s.respond(invite, 480, "")
	s.expectRequest(sip.ACK)
	s.log.waitForText(t, "the softphone cannot take the call")
	s.register()
	last := s.addSoftphone("udp")
	last.register()
	last.expectRequest(sip.INVITE) // The gateway has handled the earlier registration.
	s.register()                   // An INVITE would precede the response.
}
