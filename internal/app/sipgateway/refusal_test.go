package sipgateway_test

import (
	"testing"

	"github.com/emiago/sipgo/sip"
	"github.com/pion/webrtc/v4"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/turntest"
)

// createWebRTCOffer gathers no candidate, and so opens no socket.
func createWebRTCOffer(t *testing.T) []byte {
	connection, err := webrtc.NewPeerConnection(webrtc.Configuration{ICETransportPolicy: webrtc.ICETransportPolicyRelay})
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio)
	require.NoError(t, err)
	offer, err := connection.CreateOffer(nil)
	require.NoError(t, err)
	return []byte(offer.SDP)
}

func TestUnusableMediaIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	network, offer := clustertest.Start(t, cluster.Options{}), createWebRTCOffer(t)
	peer := localphonetest.LogIn(t, network, "Peer", client.Options{MaxCalls: 4})
	relayed, direct := startUDPSoftphone(t, network), startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true)
	relayed.register()
	direct.register()
	requireRefusal := func(callee *softphone, respond func()) {
		call, err := peer.Dial(t.Context(), callee.address, offer, client.DialOptions{})
		require.NoError(t, err)
		respond()
		require.Equal(t, client.Result{Outcome: client.OutcomeRejected, Reason: client.ReasonUnsupportedMedia}, waitForResult(t, call))
	}
	requireRefusal(relayed, func() {
		relayed.waitForProbes(1)
		relayed.log.waitForText(t, "the peer uses WebRTC")
	})
	requireRefusal(direct, func() {
		direct.respond(direct.expectRequest(sip.INVITE), 488, "")
		direct.expectRequest(sip.ACK)
	})
	requireRefusal(direct, func() {
		direct.respond(direct.expectRequest(sip.INVITE), 200, describeSockets("sendrecv", openMediaSocket(t)))
		direct.expectRequest(sip.ACK)
		require.Contains(t, direct.expectRequest(sip.BYE).GetHeader("Warning").Value(), "the peer uses WebRTC")
	})

	relayed.invite(peer.GetAddress().String(), "")
	relayed.expectResponse(180)
	_ = localphonetest.Receive(t, peer.Incoming()).Answer(localphonetest.NewContext(t), offer) // The hang-up may overtake the confirmation.
	require.Contains(t, relayed.expectResponse(488).GetHeader("Warning").Value(), "the peer uses WebRTC")
}

func TestWebRTCCallerDoesNotLearnOfAGatewayWithoutSoftphone(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	s, peer := startUDPSoftphone(t, network), localphonetest.LogIn(t, network, "Peer", client.Options{})
	s.register() // The softphone responds to nothing from now on.
	call, err := peer.Dial(t.Context(), s.address, createWebRTCOffer(t), shortAttempt)
	require.NoError(t, err)
	requireSwitchedOff(t, call)
}

func TestRefusedPermissionIsReportedAndKeepsTheAllocation(t *testing.T) {
	t.Parallel()
	network, _ := turntest.StartCluster(t, turntest.StartCoturnWithoutPeers)
	s, peer := startUDPSoftphone(t, network), localphonetest.LogIn(t, network, "Peer", client.Options{DirectMedia: true})
	local, remote := openMediaSocket(t), openMediaSocket(t)
	request := s.invite(peer.GetAddress().String(), describeSockets("sendrecv", local))
	s.expectResponse(180)
	call := localphonetest.Receive(t, peer.Incoming())
	require.NoError(t, call.Answer(localphonetest.NewContext(t), []byte(describeSockets("sendrecv", remote))))
	d := &testDialog{s, request, s.expectResponse(200), request.CSeq().SeqNo, call}
	d.sendRequest(sip.ACK, "")
	s.log.waitForText(t, "the TURN server refuses the permission")

	relayed := getMediaAddress(t, call.GetPeerDescription(), 0)
	d.sendRequest(sip.INVITE, describeSockets("sendonly", local))
	offer := localphonetest.Receive(t, call.Offers())
	require.Contains(t, string(offer), "a=sendonly", "the gateway has made an offer of its own")
	require.Equal(t, relayed, getMediaAddress(t, offer, 0))
}
