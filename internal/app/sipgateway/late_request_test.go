package sipgateway_test

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestLateRequestFromAReplacedConnectionDoesNotMoveTheDialog(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	peer := localphonetest.LogIn(t, network, "Peer", client.Options{DirectMedia: true})
	s := startSoftphone(t, network, "tcp", localphone.DrawLoopbackAddress(), true)
	contact := fmt.Sprintf("Contact: <sip:me@%s;transport=tcp>", s.socket.LocalAddr())
	s.register(contact)
	d := establishDialog(t, s, peer)
	reconnected := s.addSoftphone("tcp")
	reconnected.seen = s.seen
	reconnected.register(contact)
	d.softphone = reconnected
	d.answerReinvite(formatDescription("peer", 1, "sendrecv"), formatDescription("softphone", 1, "sendrecv"))

	d.softphone = s
	d.sendRequest(sip.UPDATE, "")
	d.expectResponse(200)
	require.NoError(t, d.call.HangUp(localphonetest.NewContext(t)))
	receivers := make(chan *softphone, 2)
	for _, candidate := range []*softphone{s, reconnected} {
		go func() {
			for lines := bufio.NewScanner(candidate.socket); lines.Scan(); {
				if strings.HasPrefix(lines.Text(), "BYE ") {
					receivers <- candidate
					return
				}
			}
		}()
	}
	require.Same(t, reconnected.socket, localphonetest.Receive(t, receivers).socket, "the BYE went to the old connection")
}
