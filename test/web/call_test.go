package web

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/turntest"
)

// recordConnectionsScript keeps the page's peer connections in `connections`.
const recordConnectionsScript = `self.connections = [];
self.RTCPeerConnection = class extends RTCPeerConnection { constructor(...values) { super(...values); connections.push(this); } };`

// TestLocalCommandPrintsTwoLinksThatCallEachOther uses one browser, which verifies certificates, as the README's reader does.
func TestLocalCommandPrintsTwoLinksThatCallEachOther(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	device := startBrowser(t, aliceFrequency)
	process := localphonetest.StartProcess(t, clustertest.BuildBinary(t), "web", "local", "--source", string(findSource(t)))
	var pages []page
	for _, name := range []string{"Alice", "Bob"} {
		pages = append(pages, device.openPage(process.WaitForLine(name + `: +(\S+)`)[1]))
		pages[len(pages)-1].click("#join")
	}
	alice, bob := pages[0], pages[1]
	alice.waitForStatus("statusOnline")
	bob.waitForStatus("statusOnline")
	bob.waitForText("Keep Mist open")
	alice.addContact(bob.readAddress(), "Bob")
	alice.click(".dial")
	bob.click("#answer")
	requireAudioBothWays(alice, bob)
	require.Zero(t, process.Stop())
}

func TestCallCarriesAudioThroughCoturn(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	aliceBrowser, bobBrowser := n.startBrowser(aliceFrequency), n.startBrowser(bobFrequency)
	bobBrowser.startScripts = []string{recordConnectionsScript}
	const aliceName = "Alice <b>&amp;</b>"
	link := n.createLink(aliceName)
	alice := aliceBrowser.openPage(link)
	alice.waitFor("#join")
	alice.checkScreen("join")
	alice.click("#join")
	bob := n.join(bobBrowser, "Bob")
	alice.waitForStatus("statusOnline")
	alice.waitFor("#notificationsAllow")
	alice.checkScreen("contacts-empty")
	require.Equal(t, string(n.site), evaluate[string](alice.target, "location.href"))

	bob.click("#share")
	bob.waitFor(`.qr-code path[d^="M"]`)
	bob.checkScreen("share")
	bob.goBack()
	bobAddress := bob.readAddress()
	alice.call("Page.navigate", object{"url": string(n.site) + "#address=" + bobAddress + "&name=Bob"})
	alice.waitFor("#saveContact")
	alice.checkScreen("person")
	alice.click("#saveContact")

	alice.click(".dial")
	bob.waitForStatus("incoming")
	require.Equal(t, aliceName, evaluate[string](bob.target, `document.querySelector("h1").textContent`))
	bob.checkScreen("incoming")
	alice.waitForStatus("ringback")
	alice.checkScreen("ringback")
	require.Empty(t, evaluate[[]any](bob.target, "connections[0].getConfiguration().iceServers"), "no TURN server may learn of the callee before the answer")
	bob.click("#answer")
	requireAudioBothWays(alice, bob)
	alice.checkScreen("connected")
	require.Equal(t, []string{"relay"}, evaluate[[]string](bob.target, `connections[0].getStats().then((report) =>
		[...new Set([...report.values()].filter(({ type }) => type === "local-candidate").map(({ candidateType }) => candidateType))])`))

	alice.click("#mute")
	bob.waitForTone(0)
	alice.checkScreen("muted")
	alice.click("#mute")
	bob.waitForTone(aliceFrequency)

	// The first change reaches one party, and the second both, so that their offers cross. The first offer fails.
	evaluate[bool](bob.target, `!!(connections[0].restartIce = () => { delete connections[0].restartIce; throw new Error("injected failure") })`)
	for _, movers := range [][]page{{bob}, {alice, bob}} {
		const readGeneration = `/ice-ufrag:\S+/.exec(connections[0].currentRemoteDescription.sdp)[0]`
		generation := evaluate[string](bob.target, readGeneration)
		for _, mover := range movers {
			evaluate[bool](mover.target, `dispatchEvent(new Event("online"))`)
		}
		bob.waitUntil(readGeneration+" !== %s", generation)
		requireAudioBothWays(alice, bob)
	}

	bob.click("#hangUp")
	require.Equal(t, []string{"Bob: You called"}, alice.listHistory())
	require.Equal(t, []string{aliceName + ": Answered"}, bob.listHistory())
	_, code, _ := strings.Cut(link, "=")
	for _, secret := range []string{code, bobAddress, "Cookie"} {
		require.NotContains(t, n.getRequests(), secret)
	}
}

// TestCallSurvivesTheLossOfItsPaths loses what a phone loses when its network changes unannounced: its media path, and its
// connection to a portal.
func TestCallSurvivesTheLossOfItsPaths(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{turnServers: []turntest.Starter{turntest.StartPion, turntest.StartPion}})
	bobBrowser := n.startBrowser(bobFrequency)
	bobBrowser.startScripts = []string{recordConnectionsScript}
	alice, bob := n.joinPair(bobBrowser)
	alice.click(".dial")
	bob.click("#answer")
	requireAudioBothWays(alice, bob)

	n.stopTURNServers[evaluate[string](bob.target, `/(\S+) \d+ typ relay/.exec(connections[0].localDescription.sdp)[1]`)]()
	n.Kill(n.ListRouters(topology.Portal)[0])
	bob.waitForStatus("reconnecting")
	bob.checkScreen("reconnecting")
	requireAudioBothWays(alice, bob)
	alice.click("#hangUp")
	require.Equal(t, []string{"Alice: Answered"}, bob.listHistory())
}

// dialWithPlainOffer returns the result of a call with a softphone's offer, which has no DTLS.
func dialWithPlainOffer(t *testing.T, caller localphonetest.Member, callee client.Address) client.Result {
	t.Helper()
	const offer = "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nc=IN IP4 0.0.0.0\r\nt=0 0\r\nm=audio 9 RTP/AVP 0\r\n"
	call, err := caller.Dial(t.Context(), callee, []byte(offer), client.DialOptions{})
	require.NoError(t, err)
	localphonetest.Receive(t, call.Decided())
	return call.GetResult()
}

func TestUnansweredCallsAreExplained(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	bobBrowser := n.startBrowser(bobFrequency)
	bobBrowser.setPermission("notifications", "denied")
	alice, bob := n.joinPair(bobBrowser)
	bob.waitForText("Notifications are blocked")
	bob.checkScreen("notifications-denied")

	alice.click(".dial")
	bob.click("#decline")
	alice.waitForText("The call was declined.")
	alice.checkScreen("declined")
	alice.click("#close")

	alice.click(".person")
	alice.click("#callWithheld")
	bob.waitForText("Hidden caller")
	require.NotContains(t, evaluate[string](bob.target, "document.body.innerHTML"), "Alice")
	alice.click("#hangUp")
	alice.goBack()
	bob.waitFor(".badge")
	require.Equal(t, []string{"Hidden caller: Missed", "Alice: Declined"}, bob.listHistory())
	bob.checkScreen("history")

	alice.setPermission("microphone", "denied")
	alice.click(".dial")
	alice.waitForText("may not use the microphone")
	alice.checkScreen("microphone-denied")
	alice.click("#close")
	alice.setPermission("microphone", "granted")

	softphone := localphonetest.LogIn(t, n.Cluster, "Softphone", client.Options{})
	require.Equal(t, client.Result{Outcome: client.OutcomeRejected, Reason: client.ReasonUnsupportedMedia}, dialWithPlainOffer(t, softphone, bob.parseAddress()))
	bob.addContact(softphone.GetAddress().String(), "Softphone")
	bob.click(".dial")
	require.NoError(t, localphonetest.Receive(t, softphone.Incoming()).RejectMedia())
	bob.waitForText("cannot exchange sound with a browser")
	bob.click("#close")

	// A later call that rings shows that the blocked one, which is still being retransmitted, does not.
	bob.click("#history")
	bob.click("li:last-child .person")
	bob.click("#block")
	bob.waitFor("#unblock")
	bob.goBack()
	bob.click("#settings")
	bob.waitFor(`#acceptWithheld[aria-checked="false"]`)
	bob.checkScreen("settings")
	aliceAddress := alice.parseAddress()
	alice.click(".dial")
	alice.waitForStatus("calling")
	require.Eventually(t, func() bool { return dialWithPlainOffer(t, softphone, aliceAddress).Reason == client.ReasonCalleeBusy },
		localphonetest.Timeout, time.Second, "Alice's SDK has not started her call")
	bob.click("#contacts")
	bob.click(".dial")
	localphonetest.Receive(t, softphone.Incoming())
	bob.waitForStatus("ringback")
	alice.waitForStatus("calling")
}
