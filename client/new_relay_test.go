package client_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func formatRelayCandidate(address string) []byte {
	return fmt.Appendf(nil, "a=candidate:1 1 udp 9 %s 5000 typ relay", address)
}

// publishRelay makes address the only TURN server, and returns a candidate on it once the portals have the directory. Nothing dials it.
func publishRelay(t *testing.T, network *cluster.Cluster, address string) (candidate []byte) {
	t.Helper()
	publishDirectory(t, network, func(spec *topologyfile.Spec) {
		spec.TURNServers = []topologyfile.TURNServerSpec{{URLs: []string{"turn:" + address}}}
	})
	return formatRelayCandidate(address)
}

// publishDirectory returns when every portal has the changed directory.
func publishDirectory(t *testing.T, network *cluster.Cluster, changeSpec func(*topologyfile.Spec)) {
	t.Helper()
	portals := network.ListRouters(topology.Portal)
	previous, err := portals[0].FetchStatus(t.Context())
	require.NoError(t, err)
	authoritytest.Publish(t, network.Manifest, func(_ *authority.Authority, publication *authority.Publication) error {
		changeSpec(publication.Spec)
		return nil
	})
	for _, portal := range portals {
		pid, err := portal.ReadPID()
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(pid, syscall.SIGHUP))
		require.Eventually(t, func() bool {
			report, err := portal.FetchStatus(t.Context())
			return err == nil && report.DirectoryVersion > previous.DirectoryVersion
		}, localphonetest.Timeout, 10*time.Millisecond)
	}
}

func TestPeerDescriptionGainsTheCandidateOfANewTURNServerWithTheDirectory(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{KeepTURNServers: true})
	sender := localphonetest.LogIn(t, network, "Alice", client.Options{DirectMedia: true})
	receiver := localphonetest.LogIn(t, network, "Bob", client.Options{})

	listed := string(publishRelay(t, network, "192.0.2.1")) + "\r\n"
	_, incoming := startRinging(t, sender, receiver, append([]byte(listed), formatRelayCandidate("192.0.2.99")...), client.DialOptions{})
	require.NotContains(t, string(incoming.GetPeerDescription()), "192.0.2.99")
	receiver.ReportICEServerFailure("") // It starts the download before the next keepalive.
	require.Eventually(t, func() bool { return string(incoming.GetPeerDescription()) == listed }, localphonetest.Timeout, 10*time.Millisecond)
	require.NoError(t, receiver.Close())
	require.Equal(t, listed, string(incoming.GetPeerDescription()))
}

func TestCandidateOfANewTURNServerReachesAPhoneWithAnOlderDirectory(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{KeepTURNServers: true}), localphonetest.NewContext(t)
	sender := localphonetest.LogIn(t, network, "Alice", client.Options{DirectMedia: true})
	receiver := localphonetest.LogIn(t, network, "Bob", client.Options{})

	candidate := publishRelay(t, network, "192.0.2.1")
	outgoing, incoming := startRinging(t, sender, receiver, candidate, client.DialOptions{})
	require.Equal(t, string(candidate), string(incoming.GetPeerDescription()), "invite")
	require.NoError(t, outgoing.HangUp(ctx))

	outgoing, incoming = startRinging(t, sender, receiver, nil, client.DialOptions{})
	candidate = publishRelay(t, network, "192.0.2.2")
	for _, message := range [][]byte{candidate, formatRelayCandidate("192.0.2.99"), []byte("last")} {
		require.NoError(t, outgoing.SendMessage(message))
	}
	require.Equal(t, string(candidate), receiveMessage(t, incoming), "message")
	require.Equal(t, "last", receiveMessage(t, incoming), "no directory lists the second relay")
	require.NoError(t, outgoing.HangUp(ctx))

	outgoing, incoming = startRinging(t, receiver, sender, nil, client.DialOptions{})
	candidate = publishRelay(t, network, "192.0.2.3")
	require.NoError(t, incoming.Answer(ctx, candidate))
	localphonetest.Receive(t, outgoing.Decided())
	require.Equal(t, string(candidate), string(outgoing.GetPeerDescription()), "answer")

	candidate = publishRelay(t, network, "192.0.2.4")
	result := make(chan []byte, 1)
	sendOffer := func(call *client.Call, offer []byte) {
		answer, _ := call.Update(ctx, offer)
		result <- answer
	}
	go sendOffer(incoming, candidate)
	require.Equal(t, string(candidate), string(localphonetest.Receive(t, outgoing.Offers())), "offer of an update")
	require.NoError(t, outgoing.AnswerUpdate(nil))
	localphonetest.Receive(t, result)

	go sendOffer(outgoing, nil)
	localphonetest.Receive(t, incoming.Offers())
	candidate = publishRelay(t, network, "192.0.2.5")
	require.NoError(t, incoming.AnswerUpdate(candidate))
	require.Equal(t, string(candidate), string(localphonetest.Receive(t, result)), "answer of an update")
}

func replaceTURNSecret(t *testing.T, network *cluster.Cluster) {
	t.Helper()
	publishDirectory(t, network, func(spec *topologyfile.Spec) { spec.TURNSecretGeneration++ })
	for _, router := range network.ListRouters(topology.Lighthouse) {
		require.NoError(t, status.RequestReload(t.Context(), router.AdminAddress))
	}
}

func TestFirstCallAfterANewTURNSecretGetsANewCredential(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	alice := localphonetest.LogIn(t, network, "Alice", client.Options{})
	replaceTURNSecret(t, network)
	secret, err := network.ReadTURNSecret()
	require.NoError(t, err)
	servers, err := alice.GetICEServers(ctx)
	require.NoError(t, err)
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write([]byte(servers[0].Username))
	require.Equal(t, base64.StdEncoding.EncodeToString(mac.Sum(nil)), servers[0].Credential)
}

func TestReportedFailureOfATURNServerAsksAPortalAtOnce(t *testing.T) {
	t.Parallel()
	link := new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	alice := localphonetest.LogIn(t, clustertest.Start(t, cluster.Options{}), "Alice", options)
	servers, err := alice.GetICEServers(localphonetest.NewContext(t))
	require.NoError(t, err)
	var packetCount atomic.Int32
	link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) {
		packetCount.Add(1)
		return 0, true
	})
	require.Eventually(t, func() bool { // A keepalive that is in progress asks already.
		previousCount := packetCount.Load()
		alice.ReportICEServerFailure(servers[0].URL)
		return packetCount.Load() > previousCount
	}, localphonetest.Timeout, 100*time.Millisecond)
}

func TestRingingPhoneGetsANewTURNCredentialBeforeTheFenceEnds(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
	previous, err := bob.GetICEServers(ctx)
	require.NoError(t, err)
	replaceTURNSecret(t, network)
	startRinging(t, alice, bob, nil, client.DialOptions{})
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second) // The invite's fence lasts 7 s.
	defer cancel()
	servers, err := bob.GetICEServers(ctx)
	require.NoError(t, err)
	require.NotEqual(t, previous[0].Credential, servers[0].Credential)
}

func TestCancelDuringTheDirectoryCheckOfAnAnswerCancelsTheAttempt(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	alice, bob := localphonetest.LogIn(t, network, "Alice", options), localphonetest.LogIn(t, network, "Bob", client.Options{DirectMedia: true})
	outgoing, incoming := startRinging(t, alice, bob, nil, client.DialOptions{})
	link.setFilter(dropAll)
	answerResult := runInBackground(t.Context(), func(ctx context.Context) error { return incoming.Answer(ctx, formatRelayCandidate("192.0.2.99")) })
	require.Eventually(t, outgoing.HasQueuedEvents, localphonetest.Timeout, time.Millisecond)
	require.NoError(t, outgoing.Cancel())
	setPacketLoss(link, false)
	requireResult(t, outgoing, client.OutcomeRejected, client.ReasonCancelled)
	require.Equal(t, client.ReasonCancelled, outgoing.GetEndReason())
	localphonetest.Receive(t, incoming.Done())
	_ = localphonetest.Receive(t, answerResult) // The confirmation may have preceded the end.
}
