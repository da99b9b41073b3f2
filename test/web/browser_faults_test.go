package web

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func (p page) readText() string {
	p.tb.Helper()
	return evaluate[string](p.target, "document.body.innerText")
}

func (n *network) getOrigin() string { return strings.TrimSuffix(string(n.site), "/") }

func TestDeletedStorageIsRestoredOnlyOnRequest(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	p := n.join(device.browser, "Alice")
	p.waitForPushState("enabled")
	address := p.readAddress()
	p.setPassword()
	deleteSiteData := func() {
		p.call("Storage.clearDataForOrigin", object{"origin": n.getOrigin(), "storageTypes": "indexeddb,service_workers,cache_storage"})
		p.waitForText("exist only in this tab")
	}
	deleteSiteData()
	p.checkScreen("storage-lost")

	// The page keeps the only copy while another tab asks for the phone, even if it is frozen.
	p.waitUntil(`navigator.locks.query().then(({ held }) => held.some(({ name }) => name === "mist/pin"))`)
	p.call("Page.setWebLifecycleState", object{"state": "frozen"})
	second := p.openPage(string(n.site))
	second.waitFor("#useHere")
	second.close()
	p.call("Page.setWebLifecycleState", object{"state": "active"})
	require.NotContains(t, evaluate[string](p.target, readStorageScript), "record/")
	p.call("Page.bringToFront", nil)
	evaluate[bool](p.target, `new Promise((resolve) => { indexedDB.deleteDatabase("mist").onsuccess = () => resolve(true); })`) // readStorageScript may have created it.
	p.click("#storageRestore")
	p.unlock()
	p.waitForPushState("enabled")
	p.waitUntil("navigator.serviceWorker.getRegistration().then((registration) => registration.active)")

	deleteSiteData()
	p.click("#storageRestore")
	p.unlock()
	require.Equal(t, address, p.readAddress())
}

func TestEvictableStorageAsksForABackup(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startBrowser(aliceFrequency)
	device.setPermission("persistent-storage", "denied")
	device.callBrowser("Browser.setDownloadBehavior", object{"behavior": "deny"})
	p := n.join(device, "Alice")
	p.click("#evictableShort")
	p.waitForText("after a week without use")
	p.checkScreen("evictable")
	p.submitPasswords(password, password)
	p.waitForText("among your downloads")
	require.Contains(t, p.readText(), "may delete your identity", "the browser has cancelled the download")
	p.click("#backupConfirm")
	p.waitUntil(`!document.querySelector("#evictableShort")`)
}

func TestLinkWithAQueryOpensWithoutTheWebHost(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unlistedSetCount: 1})
	p := n.join(n.startBrowser(aliceFrequency), "Alice")
	p.waitUntil("navigator.serviceWorker.ready")
	p.close()
	link := strings.Replace(n.site.FormatPortalLink(n.ListPortalLinks()[0].Format()), "#", "?fbclid=abc#", 1)
	p.openPage(link).waitForText("Add this server link?")
	require.NotContains(t, n.getRequests(), "fbclid")
}

// recordTracksScript keeps the microphone's tracks in `tracks`.
const recordTracksScript = `self.tracks = [];
navigator.mediaDevices.getUserMedia = async function (constraints) {
	const stream = await MediaDevices.prototype.getUserMedia.call(this, constraints);
	tracks.push(...stream.getTracks());
	return stream;
};`

func TestCallReplacesALostMicrophone(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startBrowser(bobFrequency)
	device.startScripts = []string{recordTracksScript}
	alice, bob := n.joinPair(device)
	alice.click(".dial")
	bob.click("#answer")
	requireAudioBothWays(alice, bob)

	// A fake device cannot be unplugged. The replacement of a muted track must stay muted.
	bob.click("#mute")
	evaluate[bool](bob.target, `tracks[0].stop(), tracks[0].dispatchEvent(new Event("ended"))`)
	bob.waitUntil("tracks.length === 2")
	require.False(t, evaluate[bool](bob.target, "tracks[1].enabled"))
	bob.click("#mute")
	alice.waitForTone(bobFrequency)

	for _, retry := range []string{`document.querySelector("#retry").click()`, `navigator.mediaDevices.dispatchEvent(new Event("devicechange"))`} {
		bob.setPermission("microphone", "denied")
		bob.waitForText("The microphone is unplugged")
		bob.checkScreen("microphone-lost")
		bob.setPermission("microphone", "granted")
		bob.waitUntil(`document.querySelector("#retry") ? (` + retry + `, false) : true`)
		alice.waitForTone(bobFrequency)
	}
	bob.click("#hangUp")
	bob.waitUntil(`tracks.every(({ readyState }) => readyState === "ended")`)
}

// replaceSubscription makes the PushManager of each of targets return a new subscription, as after its expiry.
func (n *network) replaceSubscription(targets ...*target) *pushtest.Subscription {
	n.tb.Helper()
	directory, _, err := n.ReadDirectory()
	require.NoError(n.tb, err)
	key := base64.RawURLEncoding.EncodeToString(directory.Push.VAPIDKey)
	subscription := n.pushService.Subscribe(key)
	for _, t := range targets {
		evaluate[bool](t, `PushManager.prototype.subscribe = PushManager.prototype.getSubscription = async () =>
			({ options: { applicationServerKey: Uint8Array.fromBase64(%s, { alphabet: "base64url" }) }, toJSON: () => (%s) }), true`,
			key, object{"endpoint": subscription.Endpoint, "keys": object{"p256dh": subscription.PublicKey, "auth": subscription.AuthSecret}})
	}
	return subscription
}

// dispatchEventsScript dispatches events of the given types in the service worker, and resolves after their handlers.
const dispatchEventsScript = `Promise.all(%s.map((type) => new Promise((waitUntil) => dispatchEvent(Object.assign(new Event(type), { waitUntil }))))).then(() => true)`

func TestReplacedSubscriptionGetsThePushes(t *testing.T) {
	t.Parallel()
	for _, owner := range []string{"page", "worker", "worker whose upload fails"} {
		t.Run(owner, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, networkOptions{})
			device := n.startHandset()
			device.startScripts = append(device.startScripts, recordMessagesScript)
			bob := n.join(device.browser, "Bob")
			bob.waitForPushState("enabled")
			address, worker := bob.parseAddress(), device.attachServiceWorker()
			subscription := n.replaceSubscription(worker, bob.target)
			if owner != "page" {
				bob.hide()
			}
			if strings.HasSuffix(owner, "fails") {
				evaluate[bool](worker, `PushManager.prototype.subscribe = () => Promise.reject(new Error("injected failure")), true`)
				evaluate[bool](worker, dispatchEventsScript, []string{"pushsubscriptionchange"})
				worker.waitForNotifications("Mist: Open Mist now. Until then, calls do not ring.")
				return
			}
			evaluate[bool](worker, dispatchEventsScript, []string{"pushsubscriptionchange"})
			if owner == "page" {
				bob.waitUntil(`messages.some((message) => message.includes(%s))`, subscription.Endpoint)
				bob.hide()
			}
			require.NotContains(t, bob.readText(), "You need an invitation")
			worker.waitForNotifications()
			_, err := localphonetest.LogIn(t, n.Cluster, "Alice", client.Options{}).Dial(t.Context(), address, nil, client.DialOptions{})
			require.NoError(t, err)
			localphonetest.Receive(t, subscription.Messages)
		})
	}
}

// Safari counts each push that has no showNotification of its own, even if an earlier notification is displayed.
func TestEveryPushShowsANotification(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	n.join(device.browser, "Bob").waitForPushState("enabled")
	worker := device.attachServiceWorker()
	evaluate[bool](worker, `registration.showNotification("Earlier", { tag: "missed", body: "call" }).then(() => {
		self.shownCount = 0;
		registration.showNotification = function (...values) { shownCount++; return ServiceWorkerRegistration.prototype.showNotification.apply(this, values); };
		return true;
	})`)
	evaluate[bool](worker, dispatchEventsScript, []string{"push", "push", "push"})
	require.Equal(t, 3, evaluate[int](worker, "shownCount"))
	worker.waitForNotifications("Earlier: call")
}
