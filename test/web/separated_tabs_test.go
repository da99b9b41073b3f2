package web

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// joinAfterDeletion deletes the site's data under first, and returns a new tab with another identity, which does not share the Web Locks of first.
func (n *network) joinAfterDeletion(first page) page {
	n.tb.Helper()
	first.waitUntil("navigator.serviceWorker.ready")
	n.deleteSiteData(first, "all")
	first.waitFor("#storageRestore")
	return n.join(first.browser, "Dave")
}

func (p page) setLifecycleState(state string) {
	p.tb.Helper()
	p.call("Page.setWebLifecycleState", object{"state": state})
}

func TestLockReachesATabWhoseStorageWasDeleted(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	first := n.join(n.startBrowser(aliceFrequency), "Alice")
	first.setPassword()
	second := n.joinAfterDeletion(first)
	second.setPassword()
	first.setLifecycleState("frozen")
	second.click("#lockNow")
	second.waitForText("Mist is locked")
	first.setLifecycleState("active")
	first.requireLocked()

	// The storage has another identity now, so the password only gives access to a backup.
	first.fill("#password", password)
	first.click("#unlock")
	first.waitForText("Another tab has since set up Mist")
	second.call("Page.bringToFront", nil)
	second.waitForText("Mist is not locked there")
	first.call("Page.bringToFront", nil)
	downloadDirectory := t.TempDir()
	first.callBrowser("Browser.setDownloadBehavior", object{"behavior": "allow", "downloadPath": downloadDirectory})
	first.click("#export")
	first.submitPasswords(password, password)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.FileExists(t, filepath.Join(downloadDirectory, "mist-backup.txt"))
	}, localphonetest.Timeout, 10*time.Millisecond)
	first.click("#lockNow")
	first.requireLocked()
}

func TestLockWarnsOfATabThatHasNeitherStorageNorPassword(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	first := n.join(n.startBrowser(aliceFrequency), "Alice")
	second := n.joinAfterDeletion(first)
	second.setPassword()
	second.click("#lockNow")
	second.waitForText("Mist is not locked there")
	first.waitFor("#storageRestore")
}

func TestErasureWaitsForAFrozenTabWhoseStorageWasDeleted(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	first := n.join(n.startBrowser(aliceFrequency), "Alice")
	second := n.joinAfterDeletion(first)
	second.waitUntil("navigator.serviceWorker.ready")
	first.setLifecycleState("frozen")
	second.click("#settings")
	second.click("#wipe")
	// A second ping shows that the first had no reply from the frozen tab.
	evaluate[bool](second.target, `{
		const { postMessage } = ServiceWorker.prototype;
		self.pingCount = 0;
		ServiceWorker.prototype.postMessage = function (...values) { pingCount++; postMessage.apply(this, values); };
		true;
	}`)
	second.click("#wipeConfirm")
	second.waitUntil(`self.pingCount > 1 || document.querySelector("#invitation")`)
	require.Contains(t, second.readText(), "Open or close that tab")
	second.waitUntil(`indexedDB.databases().then(({ length }) => length === 0)`)
	first.setLifecycleState("active")
	second.waitUntil(`document.querySelector("#invitation, #useHere")`)
	first.waitUntil(`document.querySelector("#invitation, #useHere")`)
}

// crashRuntimeScript defines crashRuntime, which ends each worker as an uncaught error does.
const crashRuntimeScript = `{
	const workers = [];
	self.Worker = class extends Worker {
		constructor(...values) { super(...values); workers.push(this); }
	};
	self.crashRuntime = async () => {
		for (const worker of workers) worker.onerror?.({ message: "injected failure" });
		await new Promise((resolve) => setTimeout(resolve));
		return true;
	};
}`

func TestRuntimeCrashKeepsTheOnlyCopyOfTheIdentity(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startBrowser(aliceFrequency)
	device.startScripts = []string{crashRuntimeScript}
	p := n.join(device, "Alice")
	address := p.readAddress()
	n.deleteSiteData(p, "all")
	p.waitFor("#storageRestore")
	evaluate[bool](p.target, "crashRuntime()")
	waitForReload := p.expectReload()
	p.click("#storageRestore")
	waitForReload()
	p.waitForStatus("statusOnline")
	require.Equal(t, address, p.readAddress())
}

// prolongTransactionScript keeps the next write's transaction open for as long as the page runs, and stores it in prolongedTransaction.
const prolongTransactionScript = `{
	const { get } = IDBObjectStore.prototype;
	IDBObjectStore.prototype.get = function (key) {
		IDBObjectStore.prototype.get = get;
		self.prolongedTransaction = this.transaction;
		const repeatRequest = () => { this.get(key).onsuccess = repeatRequest; };
		repeatRequest();
		return this.get(key);
	};
	true;
}`

func TestTabThatFreezesDuringAWriteBlocksNoOtherTab(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	p := n.join(n.startBrowser(aliceFrequency), "Alice")
	p.click("#settings")
	evaluate[bool](p.target, prolongTransactionScript)
	p.click("#contactsOnly")
	p.waitUntil("self.prolongedTransaction")
	p.setLifecycleState("frozen")
	observer := p.openPage(string(n.site) + "manifest.json")
	observer.waitUntil(`location.pathname === "/manifest.json"`)
	require.Contains(t, evaluate[string](observer.target, readStorageScript), "record/")
	p.setLifecycleState("active")
	p.waitFor("#contactsOnly")
	require.Empty(t, evaluate[string](p.target, `prolongedTransaction.error?.message ?? ""`), "the browser's timeout has ended the transaction")
	p.waitFor(`#contactsOnly[aria-checked="true"]`)
}

func TestTabThatWasFrozenDuringADeletionSharesItsLocks(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the tab has kept the Web Locks of the deleted storage", func(t *testing.T) {
		// Chromium sometimes shares the locks by itself, so one trial could pass.
		for range 6 {
			requireSharedLocksAfterADeletion(t)
		}
	})
}

func requireSharedLocksAfterADeletion(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	owner := n.join(n.startBrowser(aliceFrequency), "Alice")
	owner.startScripts = []string{`Object.defineProperty(document, "hidden", { value: true, configurable: true })`}
	p := owner.openPage(string(n.site))
	p.waitFor("#useHere")
	p.setLifecycleState("frozen")
	owner.close()
	observer := p.openPage(string(n.site) + "manifest.json")
	observer.waitUntil(`location.pathname === "/manifest.json"`)
	n.deleteSiteData(observer, "all")
	p.setLifecycleState("active")
	p.waitFor("#invitation")
	p.waitUntil("navigator.serviceWorker.getRegistration().then((registration) => registration?.active)")
	observer = p.openPage(string(n.site) + "manifest.json")
	observer.waitUntil(`location.pathname === "/manifest.json"`)
	require.Eventually(t, func() bool {
		isShared, _ := tryEvaluate[bool](observer.target, `navigator.locks.query().then(({ held }) => held.some(({ name }) => name === "mist"))`)
		return isShared
	}, 5*time.Second, pollInterval, "the tab has kept the Web Locks of the deleted storage")
}
