package sipgateway_test

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestStalledSoftphoneReadsNoInviteOfAnEndedCall(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the socket holds an INVITE", func(t *testing.T) {
		s, peer := startRegisteredSoftphone(t)
		call := dial(t, peer, s, client.DialOptions{})
		s.log.waitForText(t, "incoming call")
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
