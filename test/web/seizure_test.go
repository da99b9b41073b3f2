package web

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func (p page) setPassword() {
	p.tb.Helper()
	p.click("#settings")
	p.click("#lockSet")
	p.submitPasswords(password, password)
	p.waitFor("#lockNow")
}

func (p page) unlock() {
	p.tb.Helper()
	p.fill("#password", password)
	p.click("#unlock")
	p.waitForStatus("statusOnline")
}

// requireLocked makes the page visible, which would open it if it had a key.
func (p page) requireLocked() {
	p.tb.Helper()
	p.call("Page.bringToFront", nil)
	p.waitForText("Mist is locked")
	p.waitUntil(`navigator.locks.query().then(({ held, pending }) => held.length + pending.length === 0)`)
	require.Equal(p.tb, "locked", evaluate[string](p.target, `document.querySelector("main").dataset.screen`))
}

func TestLockReachesEveryTab(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	first := n.join(n.startBrowser(aliceFrequency), "Alice")
	first.setPassword()
	second := first.openPage(string(n.site))
	second.waitForText("Mist is not locked there")
	second.checkScreen("unlocked-elsewhere")
	second.unlock()
	second.click("#settings")
	second.click("#lockNow")
	second.requireLocked()
	first.requireLocked()

	// A tab that was never unlocked locks a frozen one.
	first.unlock()
	first.call("Page.setWebLifecycleState", object{"state": "frozen"})
	third := first.openPage(string(n.site))
	third.click("#lockNow")
	third.waitForText("Mist is locked")
	first.call("Page.setWebLifecycleState", object{"state": "active"})
	first.requireLocked()
	first.unlock()

	first.click("#settings")
	first.click("#lockRemove")
	first.click("#confirm")
	first.waitFor("#lockSet")
	third.call("Page.bringToFront", nil)
	third.waitForStatus("statusOnline") // It must not claim to be locked.
}

// recordScreensScript posts the name and the text of each screen to a channel.
const recordScreensScript = `{
	const channel = new BroadcastChannel("test");
	new MutationObserver(() => channel.postMessage([%s, document.querySelector("main").dataset.screen, document.body.textContent]))
		.observe(document.body, { subtree: true, childList: true, characterData: true });
	true;
}`

func TestErasureReachesEveryTabWithoutTheWebHost(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	first := n.join(n.startBrowser(aliceFrequency), "Alice")
	first.addContact(localphonetest.NewProfile(t, n.Cluster, "Carol").GetAddress().String(), "Carol")
	first.waitUntil("navigator.serviceWorker.ready")
	first.click(".person")
	first.waitFor("#removeContact")
	// DevTools cannot read a page whose navigation hangs, so both pages report to a third document.
	observer := first.openPage(string(n.site) + "manifest.json")
	observer.waitUntil(`location.pathname === "/manifest.json"`)
	evaluate[bool](observer.target, `window.screens = {}, window.channel = new BroadcastChannel("test"), channel.onmessage = ({ data: [name, ...screen] }) => screens[name] = screen, true`)
	second := first.openPage(string(n.site))
	second.click("#settings")
	second.click("#wipe")
	evaluate[bool](first.target, recordScreensScript, "first")
	evaluate[bool](second.target, recordScreensScript, "second")

	n.isWebHostStalled.Store(true)
	second.click("#wipeConfirm")
	observer.waitUntil(`screens.first?.[0] === "erasing" && screens.second?.[0] === "erased"`)
	observer.waitUntil(`navigator.locks.query().then(({ held, pending }) => held.length + pending.length === 0)`)
	require.NotContains(t, evaluate[string](observer.target, "JSON.stringify(screens)"), "Carol")
	require.Empty(t, evaluate[[]object](observer.target, "indexedDB.databases()"))
}

func TestErasureReachesAFrozenTab(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	first := n.join(n.startBrowser(aliceFrequency), "Alice")
	first.addContact(localphonetest.NewProfile(t, n.Cluster, "Carol").GetAddress().String(), "Carol")
	first.click(".person")
	first.call("Page.setWebLifecycleState", object{"state": "frozen"})
	second := first.openPage(string(n.site))
	second.click("#settings")
	second.click("#wipe")
	second.click("#wipeConfirm")
	second.waitForText("Open or close that tab") // It still has the identity in its memory.
	first.call("Page.setWebLifecycleState", object{"state": "active"})
	second.waitFor("#invitation")
	require.NotContains(t, evaluate[string](second.target, readStorageScript), "record/")
	second.close()

	first.call("Page.bringToFront", nil)
	first.fill("#invitation", n.createLink("Dave"))
	first.click("#join")
	first.waitForStatus("statusOnline")
	require.NotContains(t, evaluate[string](first.target, "document.body.innerText"), "Carol")
}

// failCleanupScript fails a commit like a full disk, and stalls the removal of the service worker like a blocked web host.
const failCleanupScript = `{
	IDBObjectStore.prototype.clear = function () { this.transaction.abort(); };
	ServiceWorkerRegistration.prototype.unregister = () => new Promise(() => {});
	PushManager.prototype.getSubscription = async () => ({ unsubscribe: async () => { window.name = "unsubscribed"; } });
	true;
}`

func TestErasureCompletesIfItsOtherStepsFail(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	p := n.join(n.startBrowser(aliceFrequency), "Alice")
	p.waitUntil("navigator.serviceWorker.ready")
	evaluate[bool](p.target, failCleanupScript)
	p.click("#settings")
	p.click("#wipe")
	p.click("#wipeConfirm")
	p.waitFor("#invitation")
	require.NotContains(t, evaluate[string](p.target, readStorageScript), "record/")
	require.Equal(t, "unsubscribed", evaluate[string](p.target, "window.name"))
}

func TestRedialOfAHiddenCallStaysHidden(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	alice, bob := n.joinPair(n.startBrowser(bobFrequency))
	requireHiddenRing := func() {
		bob.waitFor("#answer")
		require.Equal(t, "Hidden caller", evaluate[string](bob.target, `document.querySelector("h1").textContent`))
		alice.waitForText("They do not see who you are")
		alice.click("#hangUp")
		bob.waitFor("nav")
	}
	alice.click(".person")
	alice.click("#callWithheld")
	requireHiddenRing()
	alice.reload()
	alice.waitForStatus("statusOnline")
	alice.click("#history")
	alice.waitForText("Without showing who you are")
	alice.checkScreen("hidden-call-in-history")
	alice.click(".dial")
	requireHiddenRing()
	alice.click(".person")
	alice.click("button.primary")
	requireHiddenRing()
}
