package web

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// recordMessagesScript keeps the messages between the page and the SDK, in both directions, in `messages`.
const recordMessagesScript = `self.messages = [];
self.MessageChannel = class extends MessageChannel {
	constructor() {
		super();
		this.port1.addEventListener("message", ({ data }) => messages.push(data));
		this.port1.postMessage = (data) => { messages.push(data); MessagePort.prototype.postMessage.call(this.port1, data); };
	}
};
self.waitUntil = async (condition) => { while (!condition()) await new Promise((resolve) => setTimeout(resolve, 10)); };`

// The callee rolls back an offer whose candidates are still being gathered. If its answer then lacked a candidate, it would blame
// a working TURN server and choose a dead one for its next offer, which would cross again, until the call fails.
func TestAnswerAfterCrossedOffersHasACandidate(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	bobBrowser := n.startBrowser(bobFrequency)
	bobBrowser.startScripts = []string{recordConnectionsScript, recordMessagesScript}
	alice, bob := n.joinPair(bobBrowser)
	alice.click(".dial")
	bob.click("#answer")
	requireAudioBothWays(alice, bob)

	// Bob's offer starts to gather only when Alice's has arrived.
	evaluate[bool](bob.target, `connections[0].setLocalDescription = async function () {
		self.isOffering = true;
		await waitUntil(() => messages.some((message) => message.includes('"kind":"offer"')));
		return RTCPeerConnection.prototype.setLocalDescription.call(this);
	};
	dispatchEvent(new Event("online"))`)
	bob.waitUntil("self.isOffering")
	evaluate[bool](alice.target, `dispatchEvent(new Event("online"))`)
	const findAnswer = `messages.find((message) => message.includes('"method":"answerUpdate"'))`
	bob.waitUntil(findAnswer)
	require.Contains(t, evaluate[string](bob.target, findAnswer), " typ relay")
	requireAudioBothWays(alice, bob)
}

func TestDialSucceedsIfACallArrivesWhileItsOfferIsPrepared(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startBrowser(aliceFrequency)
	device.startScripts = []string{recordMessagesScript}
	alice, softphone := n.join(device, "Alice"), localphonetest.LogIn(t, n.Cluster, "Softphone", client.Options{})
	alice.addContact(softphone.GetAddress().String(), "Softphone")
	caller, aliceAddress := localphonetest.LogIn(t, n.Cluster, "Caller", client.Options{}), alice.parseAddress()

	// The page dials after the SDK has rung, and rejects that call only after the SDK has refused the dial.
	evaluate[bool](alice.target, `const { setLocalDescription, setRemoteDescription } = RTCPeerConnection.prototype;
	RTCPeerConnection.prototype.setLocalDescription = async function () {
		await waitUntil(() => messages.some((message) => message.includes('"kind":"incoming"')));
		return setLocalDescription.call(this);
	};
	RTCPeerConnection.prototype.setRemoteDescription = async function (description) {
		await waitUntil(() => messages.some((message) => message.includes("too_many_calls")));
		return setRemoteDescription.call(this, description);
	};
	true`)
	alice.click(".dial")
	alice.waitForStatus("calling")
	require.Equal(t, client.OutcomeRejected, dialWithPlainOffer(t, caller, aliceAddress).Outcome)
	alice.waitForStatus("ringback")
	localphonetest.Receive(t, softphone.Incoming())
}

// A page on a slow device may run no handler for seconds, for example while it loads.
func TestPushLeavesThePhoneToAVisiblePageThatIsBusy(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	bob := n.join(device.browser, "Bob")
	bob.waitForPushState("enabled")
	worker := device.attachServiceWorker()
	const listOwners = `navigator.locks.query().then(({ held }) => held.filter(({ name }) => name === "mist").map(({ clientId }) => clientId))`
	owners := evaluate[[]string](worker, listOwners)
	require.Len(t, owners, 1)

	pauses, unsubscribe := chromedp.FromContext(bob.ctx).Target.Subscribe("Debugger.paused")
	defer unsubscribe()
	bob.call("Debugger.enable", nil)
	evaluate[int](bob.target, "setTimeout(() => { debugger; })")
	localphonetest.Receive(t, pauses)
	evaluate[bool](worker, "registration.showNotification = async () => { self.hasHandledPush = true; }, true")
	device.getBlankTab().call("ServiceWorker.deliverPushMessage", object{"origin": strings.TrimSuffix(device.site, "/"), "registrationId": "0", "data": ""})
	worker.waitUntil("self.hasHandledPush")
	currentOwners := evaluate[[]string](worker, listOwners)
	bob.call("Debugger.disable", nil)
	require.Equal(t, owners, currentOwners)
	bob.waitForStatus("statusOnline")
}
