package web

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// hotline is a process of `mist hotline serve`.
type hotline struct {
	*localphonetest.Process
	network *network
	profile *client.Profile
	flags   []string
}

// startHotline lists operator, which has the hotline as a contact afterward.
func (n *network) startHotline(operator page, flags ...string) *hotline {
	operatorsPath := filepath.Join(n.tb.TempDir(), "operators.txt")
	require.NoError(n.tb, os.WriteFile(operatorsPath, []byte(operator.readAddress()), 0o600))
	h := &hotline{network: n, profile: localphonetest.NewProfile(n.tb, n.Cluster, "Relief line"), flags: append(flags, "--operators", operatorsPath)}
	h.start()
	operator.addContact(h.profile.GetAddress().String(), "Relief line")
	return h
}

func (h *hotline) start() {
	arguments := append([]string{"hotline", "serve", "--profile", h.profile.GetDirectory(), "--metrics", "127.0.0.1:0"}, h.flags...)
	h.Process = localphonetest.StartProcess(h.network.tb, clustertest.BuildBinary(h.network.tb), arguments...)
	h.WaitForLine("Hotline ready")
}

// openLink shows the hotline as its published link does.
func (h *hotline) openLink(caller page) {
	caller.call("Page.navigate", object{"url": string(h.network.site) + "#address=" + h.profile.GetAddress().String() + "&name=Relief+line"})
	caller.waitFor("#call")
}

// enqueue adds a waiting caller that has no browser.
func (h *hotline) enqueue(name string) *client.Call {
	tb := h.network.tb
	caller := localphonetest.LogIn(tb, h.network.Cluster, name, client.Options{})
	call, err := caller.Dial(tb.Context(), h.profile.GetAddress(), []byte(browserOffer), client.DialOptions{})
	require.NoError(tb, err)
	for status, changed := call.GetQueueStatus(); status.State == ""; status, changed = call.GetQueueStatus() {
		localphonetest.Receive(tb, changed)
	}
	return call
}

func (p page) signIn() {
	p.tb.Helper()
	p.click("#settings")
	p.click("#operatorOpen")
	p.waitFor(".person")
	p.checkScreen("operator-sign-in")
	p.click(".person")
}

// waitForOperatorState takes the suffix of the panel's string.
func (p page) waitForOperatorState(state string) {
	p.tb.Helper()
	p.waitFor(`[data-operator="operator_` + state + `"]`)
}

func TestHotlineConnectsTwoBrowsersAndItsCrashEndsNoCall(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	callerBrowser := n.startBrowser(aliceFrequency)
	callerBrowser.startScripts = []string{recordConnectionsScript, recordMessagesScript}
	alice, bob := n.join(callerBrowser, "Alice"), n.join(n.startBrowser(bobFrequency), "Bob")
	h := n.startHotline(bob)
	bob.signIn()
	bob.waitForOperatorState("available")
	bob.checkScreen("operator-available")
	bob.click("#operatorPause")
	bob.waitForOperatorState("paused")
	bob.checkScreen("operator-paused")

	earlierCall := h.enqueue("Carol")
	h.openLink(alice)
	alice.click("#call")
	alice.waitForText("You are number 2 in the queue.")
	alice.checkScreen("queue")
	require.NoError(t, earlierCall.HangUp(t.Context()))
	alice.waitForText("You are next.")
	evaluate[bool](alice.target, `dispatchEvent(new Event("online"))`)
	alice.waitUntil(`messages.some((message) => message.includes('"method":"replaceOffer"'))`)

	bob.click("#operatorResume")
	bob.waitForText("Call for Relief line")
	require.Equal(t, "Alice", evaluate[string](bob.target, `document.querySelector("h1").textContent`))
	bob.checkScreen("operator-incoming")
	alice.waitForText("It is your turn.")
	bob.click("#answer")
	requireAudioBothWays(alice, bob)
	require.Equal(t, "Relief line", evaluate[string](alice.target, `document.querySelector("h1").textContent`))
	require.Equal(t, []string{"relay"}, evaluate[[]string](alice.target, `connections[0].getStats().then((report) =>
		[...new Set([...report.values()].filter(({ type }) => type.endsWith("-candidate")).map(({ candidateType }) => candidateType.replace("prflx", "relay")))])`))

	// The new descriptions and the hang-up pass while the hotline is down.
	h.Kill()
	const readGeneration = `/ice-ufrag:\S+/.exec(connections[0].currentRemoteDescription.sdp)[0]`
	generation := evaluate[string](alice.target, readGeneration)
	evaluate[bool](bob.target, `dispatchEvent(new Event("online"))`)
	alice.waitUntil(readGeneration+" !== %s", generation)
	requireAudioBothWays(alice, bob)
	bob.click("#hangUp")
	alice.goBack()
	require.Equal(t, []string{"Relief line: You called"}, alice.listHistory())
	require.Equal(t, []string{"Alice: Answered"}, bob.listHistory())
	require.Nil(t, evaluate[any](bob.target, `document.querySelector(".dial")`))
	bob.checkScreen("operator-history")
	received := evaluate[string](alice.target, `messages.filter((message) => !message.includes('"write"') && !message.includes("loadRecords")).join()`)
	require.NotContains(t, received, `"Bob"`)
	require.NotContains(t, received, bob.readAddress())
}

func TestClosedHotlineCallsBackThroughASleepingOperator(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	alice, bob := n.join(n.startBrowser(aliceFrequency), "Alice"), n.join(device.browser, "Bob")
	h := n.startHotline(bob)
	h.openLink(alice)
	alice.click("#callWithheld")
	alice.waitForText("Nobody is answering this line")
	alice.waitForText("they see who you are")
	alice.checkScreen("hotline-closed")
	alice.click("#callbackRequest")
	alice.waitForText("They will call you back")
	alice.checkScreen("callback-requested")
	alice.click("#close")
	h.Kill()
	h.start()

	bob.signIn()
	bob.waitForOperatorState("available")
	alice.waitForText("They are calling you back")
	alice.checkScreen("callback-incoming")
	bob.hide()
	bob.close()
	device.stopServiceWorker()
	alice.click("#answer")
	worker := device.attachServiceWorker()
	worker.waitForNotifications("Incoming call: Call for \u2068Relief line\u2069\nAlice")
	worker.clickNotification("answer")
	bob = device.openPage(device.site)
	requireAudioBothWays(alice, bob)
	alice.click("#hangUp")
	alice.goBack()
	require.Equal(t, []string{"Relief line: Answered", "Relief line: You called, not connected"}, alice.listHistory())

	bob.click("#operatorSignOut")
	bob.waitUntil(`!document.querySelector("[data-operator], [inert]")`)
	alice.click(".dial")
	alice.waitForText("Nobody is answering this line")
}

func TestQueuedCallerSurvivesARestartAndLeavesARequest(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	alice, bob := n.join(n.startBrowser(aliceFrequency, chromedp.Flag("accept-lang", "ar")), "Alice"), n.join(n.startBrowser(bobFrequency), "Bob")
	h := n.startHotline(bob, "--max-waiting", "1")
	alice.addContact(h.profile.GetAddress().String(), "خط الإغاثة")
	alice.signIn()
	alice.waitForOperatorState("not_listed")
	alice.checkScreen("operator-not-listed")
	alice.click("#close")
	bob.signIn()
	bob.click("#operatorPause")
	bob.waitForOperatorState("paused")

	earlierCall := h.enqueue("Carol")
	alice.click(".dial")
	alice.waitForText("Too many people are waiting")
	alice.checkScreen("queue-full")
	alice.click("#close")
	bob.click("#operatorResume")
	bob.waitForStatus("incoming")
	require.NoError(t, earlierCall.HangUp(t.Context()))
	bob.click("#operatorPause")
	bob.waitForOperatorState("paused")
	alice.click(".dial")
	alice.waitForText("You are next.")
	h.Kill()
	alice.waitForText("You keep your place")
	h.start()
	alice.waitForText("You are next.")

	alice.click("#callbackRequest")
	alice.waitForText("They will call you back")
	bob.click("#operatorResume")
	alice.click("#answer")
	bob.click("#answer")
	requireAudioBothWays(alice, bob)
	bob.click("#hangUp")
	require.Equal(t, []string{"Alice: Answered"}, bob.listHistory(), "an operator misses no call")
}
