package sipgateway_test

import (
	"fmt"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestRestartedSoftphoneThatRefusesItsOldContactWith410Rings(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the new contact has no INVITE", func(t *testing.T) {
		s, peer := startRegisteredSoftphone(t)
		dial(t, peer, s, client.DialOptions{})
		invite := s.expectInvite()
		s.register(fmt.Sprintf("Contact: <sip:restarted@%s>", s.socket.LocalAddr()))
		s.respond(s.expectRetransmission(invite), 410, "")
		require.True(t, s.receivesRequest(timing.SIPProbeInterval, func(request *sip.Request) bool {
			return request.IsInvite() && request.Recipient.User == "restarted"
		}), "the new contact has no INVITE")
	})
}
