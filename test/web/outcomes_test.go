package web

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestAnswerThatDoesNotConnectIsTheSameAtBothParties(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	alice, bob := n.joinPair(n.startBrowser(bobFrequency))
	bob.setPermission("microphone", "denied")
	alice.click(".dial")
	bob.click("#answer")
	alice.waitForText("could not take the call")
	bob.waitForText("may not use the microphone")
	bob.click("#close")

	evaluate[bool](bob.target, `navigator.mediaDevices.getUserMedia = () => new Promise(() => {}), true`)
	alice.click("#callAgain")
	bob.click("#answer")
	bob.click("#hangUp")
	alice.waitForText("The call was declined.")
	bob.waitUntil(`document.querySelector("nav") && !document.querySelector(".badge")`)
	require.Equal(t, []string{"Alice: Declined", "Alice: Answered, not connected"}, bob.listHistory())

	// The caller's page is killed while its call rings.
	alice.click("#callAgain")
	alice.waitForStatus("ringback")
	alice.waitUntil(readStorageScript) // It follows the write of the entry.
	alice.kill()
	alice = alice.openPage(string(n.site))
	require.Len(t, alice.listHistory(), 3)
}

func TestFailedAnswerKeepsTheCallbackRequest(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	alice, bob := n.join(n.startBrowser(aliceFrequency), "Alice"), n.join(n.startBrowser(bobFrequency), "Bob")
	metricsAddress := localphone.DrawLoopbackAddress().String() + ":7420"
	n.startHotline(bob, "--metrics", metricsAddress).openLink(alice)
	alice.click("#call")
	alice.click("#callbackRequest")
	alice.waitForText("They will call you back")
	alice.click("#close")
	alice.setPermission("microphone", "denied")
	bob.signIn()
	alice.click("#answer")
	alice.waitForText("may not use the microphone")

	// The hotline frees the operator when it has the callback's result.
	var status []byte
	require.Eventually(t, func() bool {
		status, _ = exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "hotline", "status", metricsAddress).Output()
		return strings.Contains(string(status), "1 free")
	}, localphonetest.Timeout, 4*pollInterval)
	require.Contains(t, string(status), "1 pending")
}

// recordMediaTimeoutScript defines expireMediaTimeout, which runs the timer of 90 s at once.
const recordMediaTimeoutScript = `{
	const { setTimeout } = self;
	self.setTimeout = (handler, delay, ...values) => {
		if (delay === 90000) self.expireMediaTimeout = handler;
		return setTimeout(handler, delay, ...values);
	};
}`

// setOnLineScript is needed because Chromium is offline on a machine that has only a loopback interface.
const setOnLineScript = `Object.defineProperty(navigator, "onLine", { value: %s, configurable: true }), true`

func TestFailedCallNamesItsCause(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startBrowser(bobFrequency)
	device.startScripts = []string{recordMediaTimeoutScript, formatScript(setOnLineScript, true)}
	alice, bob := n.joinPair(device)
	bob.addContact(alice.readAddress(), "Alice")
	alice.click(".dial")
	bob.click("#answer")
	bob.waitForStatus("connected")
	alice.kill()
	bob.waitForText("The other phone does not respond")
	evaluate[bool](bob.target, "expireMediaTimeout(), true")
	bob.waitForText("The other phone stopped responding")
	bob.click("#close")

	// Without a network, no TURN server gives a candidate.
	evaluate[bool](bob.target, `RTCPeerConnection.prototype.setLocalDescription = async function () {
		setTimeout(() => { this.onicecandidateerror(); this.onicecandidate({}); });
	}, true`)
	bob.click(".dial")
	bob.waitForText("No server for sound")
	evaluate[bool](bob.target, setOnLineScript, false)
	bob.click("#callAgain")
	bob.waitForText("This device has no connection")
	bob.click("#close")
	require.Equal(t, []string{"Alice: You called, not connected", "Alice: You called, not connected", "Alice: Answered"}, bob.listHistory())
}

// recordPortScript keeps the port on which the page gets the SDK's messages.
const recordPortScript = `self.MessageChannel = class extends MessageChannel { constructor() { super(); self.port = this.port1; } };`

// injectStatus repeats the phone's last status with the fields of change, and returns the page's text before any later status arrives.
// It needs recordMessagesScript and recordPortScript.
func (p page) injectStatus(change object) (text string) {
	p.tb.Helper()
	return evaluate[string](p.target, `{
		const { event } = JSON.parse(messages.findLast((message) => message.includes('"kind":"status"')));
		port.onmessage({ data: JSON.stringify({ event: { ...event, status: { ...event.status, ...%s } } }) });
		document.body.innerText;
	}`, change)
}

func TestEveryCallerCanBeBlockedAndCausesNoBadge(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startBrowser(bobFrequency)
	device.startScripts = []string{recordMessagesScript, recordPortScript}
	alice, bob := n.joinPair(device)
	bob.injectStatus(object{"droppedCallCount": 5}) // It would take 21 real attempts.
	bob.waitFor(".badge")

	// A call leaves what the user has typed.
	bob.click("#addContact")
	bob.fill("#contactLink", "mist1abc")
	alice.click(".person")
	for _, button := range []string{"#call", "#callWithheld"} {
		alice.click(button)
		bob.click("#decline")
		alice.click("#close")
	}
	bob.waitFor("#contactLink")
	require.Equal(t, "mist1abc", evaluate[string](bob.target, `document.querySelector("#contactLink").value`))
	bob.goBack()

	bob.click("#history")
	bob.click("li:first-child .person")
	bob.click("#withheldBlock")
	bob.waitFor("#withheldUnblock")
	bob.checkScreen("withheld")
	bob.goBack()
	bob.click("li:last-child .person")
	bob.click("#block")
	bob.waitFor("#unblock")
	bob.goBack()
	bob.click("#historyClear")
	bob.click("#confirm")
	bob.waitForText("No calls yet")
	bob.click("#settings")
	bob.waitFor(`#acceptWithheld[aria-checked="false"]`)
	require.Equal(t, "Alice", evaluate[string](bob.target, `document.querySelector(".person bdi").textContent`))

	bob.injectStatus(object{"droppedCallCount": 5})
	require.False(t, evaluate[bool](bob.target, `document.querySelector(".badge") !== null`))
	bob.click("#history")
	bob.waitForText("possibly from people whom you do not let ring: 5")
}

func TestRemovedHomeIsExplained(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startBrowser(bobFrequency)
	device.startScripts = []string{recordMessagesScript, recordPortScript}
	text := n.join(device, "Bob").injectStatus(object{"state": "reconnecting", "errorCode": "unknown_home"})
	require.Contains(t, text, "Calls do not ring here")
	require.Contains(t, text, "no longer has the regional servers")
}

func writeBackup(t *testing.T, profile *client.Profile) (path string) {
	t.Helper()
	backup, err := profile.Export()
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "backup.txt")
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	return path
}

func TestBackupOfAnotherNetworkIsRefused(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	foreignPath := writeBackup(t, localphonetest.NewProfile(t, clustertest.Start(t, cluster.Options{Topology: "minimal"}), "Alice"))
	p := n.startBrowser(aliceFrequency).openPage(string(n.site))
	p.restoreBackup(foreignPath)
	p.waitForText("It is from another network")
	p.checkScreen("other-network")
	require.NotContains(t, evaluate[string](p.target, readStorageScript), "record/identity.key")
	p.reload()
	p.restoreBackup(writeBackup(t, localphonetest.NewProfile(t, n.Cluster, "Alice")))
	p.waitForText("Mist has no password here")
	p.waitForStatus("statusOnline")

	// The page cannot tell another network's backup from one whose keys have all been retired.
	p = n.startBrowser(aliceFrequency).openPage(string(n.site))
	p.restoreBackup(foreignPath)
	p.click("#importAnyway")
	p.waitFor("nav")
}

func TestScreensAcceptPastedTextAndMatchTheSettings(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unlistedSetCount: 2})
	code, err := n.CreateInvitation("Alice")
	require.NoError(t, err)
	var p page
	for _, invitation := range []string{"Join at " + n.createLink("Alice") + ".", "Your code is " + code + ", thanks"} {
		p = n.startBrowser(aliceFrequency).openPage(string(n.site))
		p.fill("#invitation", invitation)
		p.click("#join")
		p.waitForStatus("statusOnline")
	}

	p.call("Page.navigate", object{"url": n.createLink("Alice")})
	p.waitForText("already joined")
	p.click("#close")
	require.NotContains(t, p.readText(), "already joined")

	address := p.readAddress()
	p.click("#addContact")
	p.fill("#contactLink", "My address: "+address+".")
	p.click("#next")
	p.waitForText("This is your own address")
	p.fill("#contactLink", "Call me ("+string(n.site)+"#address="+localphonetest.NewProfile(t, n.Cluster, "Layla").GetAddress().String()+"&name=Layla).")
	p.click("#next")
	p.waitFor("#name")
	require.Equal(t, "Layla", evaluate[string](p.target, `document.querySelector("#name").value`))
	name := strings.Repeat("ليلى", 20)
	p.fill("#name", "\u202b"+name+"\u202c")
	p.click("#saveContact")
	p.waitFor(".dial")
	require.Equal(t, name, evaluate[string](p.target, `document.querySelector(".person bdi").textContent`))

	p.click("#settings")
	p.click("#portalsOpen")
	links := n.ListPortalLinks()
	p.fill("#portalLink", "Use "+n.site.FormatPortalLink(links[0].Format())+", or "+n.site.FormatPortalLink(links[1].Format())+".")
	p.click("#portalsAdd")
	p.click("#contactsOnly")
	p.waitFor(`#contactsOnly[aria-checked="true"]`)
	p.click("#portalsOpen")
	p.waitForText("Saved links: 2")
	p.goBack()
	p.click("#contacts")
	p.click("#share")
	p.waitForText("Only your contacts can call you")
	p.goBack()

	p.call("Emulation.setDeviceMetricsOverride", object{"width": 240, "height": 400, "deviceScaleFactor": 1, "mobile": true})
	p.waitUntil("innerWidth === 240")
	require.Equal(t, []int{1, 1, 1}, evaluate[[]int](p.target, `Array.from(document.querySelectorAll("nav button"), (tab) => {
		const label = new Range();
		label.selectNode(tab.childNodes[1]);
		return label.getClientRects().length;
	})`))
}
