// Package media checks that WebRTC applications on the SDK exchange audio without learning each other's address.
package media

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/transport/v5/stdnet"
	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sourceaddress"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/turntest"
)

const (
	packetDuration      = 20 * time.Millisecond
	expectedPacketCount = 50
)

// boundNetwork gives every socket of a peer connection one address.
type boundNetwork struct {
	*stdnet.Net
	address netip.Addr
}

func (n boundNetwork) ListenPacket(string, string) (net.PacketConn, error) {
	return net.ListenUDP("udp", &net.UDPAddr{IP: n.address.AsSlice()})
}

// application is a phone with a peer connection.
type application struct {
	localphonetest.Member
	t          *testing.T
	name       string
	ip         netip.Addr
	connection *webrtc.PeerConnection
	track      *webrtc.TrackLocalStaticSample
	// audio is the payload of every packet that it sends.
	audio        []byte
	candidates   chan *webrtc.ICECandidate
	remoteTracks chan *webrtc.TrackRemote
	call         *client.Call
	// signaling holds the descriptions and messages that it has received.
	signaling []byte
}

func startApplication(t *testing.T, network *cluster.Cluster) *application {
	t.Helper()
	a := &application{
		t: t, name: rand.Text(), ip: localphone.DrawLoopbackAddress(), audio: bytes.Repeat([]byte(rand.Text()[:16]), 10),
		candidates: make(chan *webrtc.ICECandidate, 16), remoteTracks: make(chan *webrtc.TrackRemote, 1),
	}
	var options client.Options
	sourceaddress.BindSockets(&options, func() netip.Addr { return a.ip })
	a.Member = localphonetest.LogIn(t, network, a.name, options)
	servers, err := a.GetICEServers(localphonetest.NewContext(t))
	require.NoError(t, err)

	var settings webrtc.SettingEngine
	settings.SetNet(boundNetwork{new(stdnet.Net), a.ip})
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	a.connection, err = webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{
		ICETransportPolicy: webrtc.ICETransportPolicyRelay,
		// Only the first URL is recorded.
		ICEServers: []webrtc.ICEServer{{URLs: []string{servers[0].URL}, Username: servers[0].Username, Credential: servers[0].Credential}},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, a.connection.Close()) })
	a.connection.OnICECandidate(func(candidate *webrtc.ICECandidate) { a.candidates <- candidate })
	a.connection.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) { a.remoteTracks <- track })
	a.track, err = webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypePCMU}, "audio", rand.Text())
	require.NoError(t, err)
	_, err = a.connection.AddTrack(a.track)
	require.NoError(t, err)
	return a
}

func (a *application) setLocalDescription(description webrtc.SessionDescription, err error) []byte {
	require.NoError(a.t, err)
	require.NotContains(a.t, description.SDP, "a=candidate", "the candidates must trickle")
	require.NoError(a.t, a.connection.SetLocalDescription(description))
	return []byte(description.SDP)
}

func (a *application) setRemoteDescription(kind webrtc.SDPType) {
	description := a.call.GetPeerDescription()
	a.signaling = append(a.signaling, description...)
	require.NoError(a.t, a.connection.SetRemoteDescription(webrtc.SessionDescription{Type: kind, SDP: string(description)}))
}

func (a *application) sendCandidates() {
	for candidate := localphonetest.Receive(a.t, a.candidates); candidate != nil; candidate = localphonetest.Receive(a.t, a.candidates) {
		message, err := json.Marshal(candidate.ToJSON())
		require.NoError(a.t, err)
		require.Contains(a.t, string(message), "raddr "+a.ip.String(), "the SDK must have an address to remove")
		require.NoError(a.t, a.call.SendMessage(message))
	}
}

func (a *application) receiveCandidate() {
	message, err := a.call.ReceiveMessage(localphonetest.NewContext(a.t))
	require.NoError(a.t, err)
	a.signaling = append(a.signaling, message...)
	var candidate webrtc.ICECandidateInit
	require.NoError(a.t, json.Unmarshal(message, &candidate))
	require.NoError(a.t, a.connection.AddICECandidate(candidate))
}

func (a *application) sendAudio(ctx context.Context) {
	for ticker := time.NewTicker(packetDuration); ctx.Err() == nil; <-ticker.C {
		assert.NoError(a.t, a.track.WriteSample(media.Sample{Data: a.audio, Duration: packetDuration}))
	}
}

func (a *application) requireAudio(expected []byte) {
	track := localphonetest.Receive(a.t, a.remoteTracks)
	require.NoError(a.t, track.SetReadDeadline(time.Now().Add(localphonetest.Timeout)))
	for range expectedPacketCount {
		packet, _, err := track.ReadRTP()
		require.NoError(a.t, err)
		require.Equal(a.t, expected, packet.Payload)
	}
}

func TestWebRTCAudioRevealsNoAddress(t *testing.T) {
	t.Parallel()
	for name, starter := range turntest.Starters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, servers := turntest.StartCluster(t, starter)
			alice, bob := startApplication(t, network), startApplication(t, network)
			var err error
			alice.call, err = alice.Dial(t.Context(), bob.GetAddress(), alice.setLocalDescription(alice.connection.CreateOffer(nil)), client.DialOptions{WithholdCallerID: true})
			require.NoError(t, err)
			alice.sendCandidates()

			bob.call = localphonetest.Receive(t, bob.Incoming())
			bob.setRemoteDescription(webrtc.SDPTypeOffer)
			bob.receiveCandidate()
			answer := bob.setLocalDescription(bob.connection.CreateAnswer(nil))
			bob.sendCandidates()
			require.NoError(t, bob.call.Answer(localphonetest.NewContext(t), answer))
			alice.setRemoteDescription(webrtc.SDPTypeAnswer)
			alice.receiveCandidate()

			var senders sync.WaitGroup
			t.Cleanup(senders.Wait)
			senders.Go(func() { alice.sendAudio(t.Context()) })
			senders.Go(func() { bob.sendAudio(t.Context()) })
			for receiver, sender := range map[*application]*application{alice: bob, bob: alice} {
				receiver.requireAudio(sender.audio)
				packets := servers[0].GetReceivedBytes(receiver.ip)
				require.Greater(t, len(packets), expectedPacketCount*len(sender.audio), "the audio passes the TURN server")
				require.True(t, turntest.ContainsAddress(packets, receiver.ip), "the server reports a client's own address")
				received := slices.Concat(packets, receiver.signaling)
				require.False(t, turntest.ContainsAddress(received, sender.ip), "%s", receiver.signaling)
				require.False(t, bytes.Contains(received, []byte(sender.name)))
			}
		})
	}
}
