package sipgateway_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/turntest"
)

func TestRepeatedDescriptions(t *testing.T) {
	t.Parallel()
	runChecks(t, clustertest.Start(t, cluster.Options{}), map[string]func(*testing.T, *softphone, localphonetest.Member){
		"a callee's refresh gets an answer": checkCalleeRefresh,
		"a mirrored hold can be ended":      checkResumeAfterMirroredOffer,
		"the peer's own hold stays":         checkPeerHoldStays,
	})
}

func checkCalleeRefresh(t *testing.T, s *softphone, peer localphonetest.Member) {
	format := func(lines string) string { return "v=0\r\n" + strings.ReplaceAll(lines, "|", "\r\n") + "\r\n" }
	offer := format("o=- 1 1 IN IP4 a|a=setup:actpass|m=audio 2 RTP/SAVP 0|a=crypto:1 A inline:a|a=crypto:2 B inline:b|a=rtcp-mux|m=video 4 RTP/AVP 96|m=audio 6 RTP/AVP 0|a=sendrecv")
	answer := format("o=- 2 1 IN IP4 b|m=audio 8 RTP/SAVP 0|a=crypto:2 B inline:c|a=setup:active|m=video 0 RTP/AVP 96|m=audio 10 RTP/AVP 0|a=setup:passive|a=sendonly")
	expected := format("o=- 1 2 IN IP4 a|a=setup:actpass|m=audio 2 RTP/SAVP 0|a=crypto:2 B inline:b|a=setup:passive|m=video 0 RTP/AVP 96|m=audio 6 RTP/AVP 0|a=recvonly|a=setup:active")
	s.register()
	call, err := peer.Dial(t.Context(), s.address, []byte(offer), client.DialOptions{})
	require.NoError(t, err)
	invite := s.expectRequest(sip.INVITE)
	s.respond(invite, 200, answer)
	s.expectRequest(sip.ACK)
	require.Equal(t, client.OutcomeConnected, waitForResult(t, call).Outcome)
	refresh := s.newRequest(sip.UPDATE, "gateway", answer)
	*refresh.From(), *refresh.To(), *refresh.CallID() = invite.To().AsFrom(), invite.From().AsTo(), *invite.CallID()
	for range 2 {
		s.sendAgain(refresh)
		require.Equal(t, expected, string(s.expectResponse(200).Body()))
	}
	require.Empty(t, call.Offers())
}

func checkResumeAfterMirroredOffer(t *testing.T, s *softphone, peer localphonetest.Member) {
	d, hold := establishDialog(t, s, peer), formatDescription("softphone", 2, "sendonly")
	d.sendRequest(sip.UPDATE, hold)
	d.answerUpdate(hold, formatDescription("peer", 2, "recvonly"))
	s.expectResponse(200)
	moved := formatDescription("peer", 3, "recvonly") // The peer's gateway repeats the answer with a new relay.
	result := startUpdate(t, d.call, moved)
	d.answerReinvite(moved, hold)
	require.NoError(t, localphonetest.Receive(t, result))
	d.sendRequest(sip.INVITE, "")
	require.Equal(t, formatDescription("peer", 4, "sendrecv"), string(s.expectResponse(200).Body()))
}

func checkPeerHoldStays(t *testing.T, s *softphone, peer localphonetest.Member) {
	d := establishDialog(t, s, peer)
	for version := 2; version <= 3; version++ {
		result := startUpdate(t, d.call, formatDescription("peer", version, "sendonly"))
		d.answerReinvite(formatDescription("peer", version, "sendonly"), formatDescription("softphone", 2, "recvonly"))
		require.NoError(t, localphonetest.Receive(t, result))
	}
	d.sendRequest(sip.INVITE, "")
	require.Equal(t, formatDescription("peer", 3, "sendonly"), string(s.expectResponse(200).Body()))
}

func TestAnswerInAcknowledgmentSurvivesATURNOutage(t *testing.T) {
	t.Parallel()
	var startServer, stopServer func()
	network, servers := turntest.StartCluster(t, func(tb testing.TB, address netip.AddrPort, secret string) func() {
		startServer = func() { stopServer = turntest.StartPion(tb, address, secret) }
		startServer()
		return func() { stopServer() }
	})
	servers[0].CloseUDP() // Over TCP, the gateway sees each failure at once.
	c := startMediaCall(t, network)
	stopServer()
	stopServer = func() {}
	c.log.waitForText(t, "cannot restore the call's media")
	const key = "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:new\r\n"
	c.sendRequest(sip.INVITE, "")
	c.expectResponse(200)
	c.sendRequest(sip.ACK, describeSockets("sendrecv", c.local)+key)
	c.waitForProbes(2)
	startServer()
	require.Contains(t, string(localphonetest.Receive(t, c.call.Offers())), key)
}
