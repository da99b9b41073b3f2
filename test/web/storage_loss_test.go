package web

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// deleteSiteData with the type "all" also separates the Web Locks of the open pages from those of later ones.
func (n *network) deleteSiteData(p page, storageTypes string) {
	n.tb.Helper()
	p.call("Storage.clearDataForOrigin", object{"origin": n.getOrigin(), "storageTypes": storageTypes})
}

// expectReload returns a function that waits until the page has replaced its present document.
func (p page) expectReload() (waitForReload func()) {
	p.tb.Helper()
	evaluate[bool](p.target, "self.isPreviousDocument = true")
	return func() { p.waitUntil("!self.isPreviousDocument") }
}

// requireSharedOwnership opens another tab, to which p must yield the phone.
func (n *network) requireSharedOwnership(p page) {
	n.tb.Helper()
	other := p.openPage(string(n.site))
	other.waitForStatus("statusOnline")
	p.waitFor("#useHere")
	other.close()
	p.call("Page.bringToFront", nil)
	p.waitForStatus("statusOnline")
}

func TestRestoreAfterADeletionOfAllSiteData(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	first := n.join(n.startBrowser(aliceFrequency), "Alice")
	address := first.readAddress()
	n.deleteSiteData(first, "all")
	first.waitFor("#storageRestore")

	// The second tab gets the lock, and creates an empty storage.
	second := first.openPage(string(n.site))
	second.waitFor("#invitation")
	first.call("Page.bringToFront", nil)
	waitForReload := first.expectReload()
	first.click("#storageRestore")
	waitForReload()
	first.waitForStatus("statusOnline")
	require.Equal(t, address, first.readAddress())
	second.waitFor("#useHere")
	second.close()
	n.requireSharedOwnership(first)

	// A restore must not replace an identity that has joined since the deletion.
	n.deleteSiteData(first, "all")
	first.waitFor("#storageRestore")
	second = n.join(first.browser, "Dave")
	otherAddress := second.readAddress()
	first.call("Page.bringToFront", nil)
	first.click("#storageRestore")
	first.waitForText("Another tab has since set up Mist")
	second.call("Page.bringToFront", nil)
	second.reload()
	second.waitForStatus("statusOnline")
	require.Equal(t, otherAddress, second.readAddress())
}

func TestLockInAnotherTabKeepsTheOnlyCopyOfTheIdentity(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	caller, first := n.joinPair(n.startBrowser(bobFrequency))
	address := first.readAddress()
	first.setPassword()
	second := first.openPage(string(n.site))
	second.waitFor("#lockNow")
	first.waitForStatus("statusOnline") // It has yielded the storage to the second tab, which could not open it.
	n.deleteSiteData(first, "indexeddb")
	first.waitFor("#storageRestore")
	caller.click(".dial")
	first.waitForStatus("incoming")
	caller.click("#hangUp")
	first.waitFor("#storageRestore")
	second.click("#lockNow")
	first.waitForText("Unlocking keeps them")
	second.close()
	first.requireLocked()
	first.checkScreen("storage-lost-locked")
	first.fill("#password", "wrong "+password)
	first.click("#unlock")
	first.waitFor("#notice.error")
	require.NotContains(t, evaluate[string](first.target, readStorageScript), "record/")
	evaluate[bool](first.target, `new Promise((resolve) => { indexedDB.deleteDatabase("mist").onsuccess = () => resolve(true); })`) // readStorageScript may have created it.

	waitForReload := first.expectReload()
	first.fill("#password", password)
	first.click("#unlock")
	waitForReload()
	first.unlock()
	require.Equal(t, address, first.readAddress())
	require.Equal(t, []string{"Alice: Missed"}, first.listHistory())
}

// A page that has closed its storage gets no event for the deletion.
func TestPageThatSleptDuringADeletionSharesItsLocks(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	p := n.join(n.startHandset().browser, "Alice")
	p.hide()
	waitForReload := p.expectReload()
	n.deleteSiteData(p, "all")
	p.call("Page.bringToFront", nil)
	waitForReload()
	n.requireCurrentLocks(p)
}

func TestPageThatNeverHadTheDeletedStorageSharesItsLocks(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	owner := n.join(n.startBrowser(aliceFrequency), "Alice")
	owner.startScripts = []string{`Object.defineProperty(document, "hidden", { value: true, configurable: true })`}
	p := owner.openPage(string(n.site))
	p.waitFor("#useHere")
	waitForReload := p.expectReload()
	n.deleteSiteData(owner, "all")
	owner.waitFor("#storageRestore")
	owner.close()
	waitForReload()
	n.requireCurrentLocks(p)
}

// requireCurrentLocks checks that p, which has no identity, sees the lock of a new page.
func (n *network) requireCurrentLocks(p page) {
	n.tb.Helper()
	p.waitFor("#invitation")
	p.openPage(string(n.site) + "manifest.json").waitUntil(`location.pathname === "/manifest.json" && navigator.locks.request("probe", () => new Promise(() => { self.hasLock = true; })) && self.hasLock`)
	p.waitUntil(`navigator.locks.query().then(({ held }) => held.some(({ name }) => name === "probe"))`)
}

// closeDatabaseScript defines closeDatabase, which acts like the browser after a disk error.
const closeDatabaseScript = `{
	const { transaction } = IDBDatabase.prototype;
	IDBDatabase.prototype.transaction = function (...values) {
		self.closeDatabase = () => (this.close(), this.dispatchEvent(new Event("close")));
		return transaction.apply(this, values);
	};
}`

func TestStorageThatTheBrowserHasOnlyClosedIsRestored(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startBrowser(aliceFrequency)
	device.startScripts = []string{closeDatabaseScript}
	p := n.join(device, "Alice")
	p.setPassword()
	evaluate[bool](p.target, "closeDatabase()")
	p.click("#storageRestore")
	p.unlock()

	other := p.openPage(string(n.site))
	other.waitFor("#lockNow")
	p.waitForStatus("statusOnline")
	evaluate[bool](p.target, "closeDatabase()")
	other.click("#lockNow")
	p.waitForText("Unlocking keeps them")
	other.close()
	p.requireLocked()
	waitForReload := p.expectReload()
	p.fill("#password", password)
	p.click("#unlock")
	waitForReload()
	p.unlock()
}
