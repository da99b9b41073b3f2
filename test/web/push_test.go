package web

import (
	"context"
	"encoding/base64"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// subscriptionScript replaces the browser's push service, which only its vendor can run, with the test's.
const subscriptionScript = `PushManager.prototype.getSubscription = async () => null;
PushManager.prototype.subscribe = async ({ userVisibleOnly, applicationServerKey }) => {
	if (!userVisibleOnly || applicationServerKey.toBase64({ alphabet: "base64url", omitPadding: true }) !== %s) throw new Error("wrong options");
	return { toJSON: () => (%s) };
};`

// handset is a browser with a touch screen that gets the gateway's push messages.
type handset struct {
	*browser
	site         string
	subscription *pushtest.Subscription
	// pushTime is when the first message since it was last set to nil was delivered.
	pushTime atomic.Pointer[time.Time]
}

func (n *network) startHandset(options ...chromedp.ExecAllocatorOption) *handset {
	n.tb.Helper()
	directory, _, err := n.ReadDirectory()
	require.NoError(n.tb, err)
	key := base64.RawURLEncoding.EncodeToString(directory.Push.VAPIDKey)
	subscription := n.pushService.Subscribe(key)
	h := &handset{browser: n.startBrowser(bobFrequency, options...), site: string(n.site), subscription: subscription}
	encoded := object{"endpoint": subscription.Endpoint, "keys": object{"p256dh": subscription.PublicKey, "auth": subscription.AuthSecret}}
	h.isHandset, h.startScripts = true, []string{formatScript(subscriptionScript, key, encoded)}
	h.setPermission("notifications", "granted")
	h.getBlankTab().call("ServiceWorker.enable", nil)

	var forwarding sync.WaitGroup
	n.tb.Cleanup(forwarding.Wait)
	forwarding.Go(func() {
		for {
			select {
			case message := <-subscription.Messages:
				h.pushTime.CompareAndSwap(nil, new(time.Now()))
				// The only registration of a new profile has the ID 0.
				parameters := object{"origin": strings.TrimSuffix(h.site, "/"), "registrationId": "0", "data": message}
				if err := chromedp.FromContext(h.ctx).Target.Call(n.tb.Context(), "ServiceWorker.deliverPushMessage", parameters, nil); err != nil {
					n.tb.Log("deliver a push:", err)
				}
			case <-n.tb.Context().Done():
				return
			}
		}
	})
	return h
}

func (b *browser) getBlankTab() *target { return &target{browser: b, ctx: b.ctx} }

// waitForPushState takes a value of the type PushState.
func (p page) waitForPushState(state string) {
	p.tb.Helper()
	p.waitUntil("document.documentElement.dataset.push === %s", state)
}

// hide returns when the page has suspended its phone, and released the storage.
func (p page) hide() {
	p.tb.Helper()
	p.waitForPushState("enabled")
	p.getBlankTab().call("Page.bringToFront", nil)
	p.waitUntil("document.hidden")
	p.waitUntil(`navigator.locks.query().then(({ held }) => held.length === 0)`)
}

func (h *handset) stopServiceWorker() {
	h.tb.Helper()
	h.getBlankTab().call("ServiceWorker.stopAllWorkers", nil)
}

// attachServiceWorker waits until the service worker runs. Close the result before the worker must stop.
func (h *handset) attachServiceWorker() (worker *target) {
	h.tb.Helper()
	require.Eventually(h.tb, func() bool {
		targets, _ := chromedp.Targets(h.ctx)
		for _, info := range targets {
			if info.Type == "service_worker" && strings.HasPrefix(info.URL, h.site) {
				ctx, cancel := chromedp.NewContext(h.ctx, chromedp.WithTargetID(info.TargetID), chromedp.WithDetachOnCancel())
				worker = &target{h.browser, ctx, cancel}
				return true
			}
		}
		return false
	}, localphonetest.Timeout, pollInterval)
	h.tb.Cleanup(worker.close)
	require.NoError(h.tb, chromedp.Do(worker.ctx))
	return worker
}

// listNotificationsScript results in the shown notifications. Without the application's lock, it would delete one that is being shown.
const listNotificationsScript = `navigator.locks.request("notifications", () => registration.getNotifications())`

// waitForNotifications waits until the device shows exactly the expected ones, each as its title and body.
func (t *target) waitForNotifications(expected ...string) {
	t.tb.Helper()
	t.waitUntil(listNotificationsScript+`.then((shown) => shown.map(({ title, body }) => title + ": " + body).sort().join("|") === %s)`, strings.Join(expected, "|"))
}

// clickNotification chooses an action of the call's notification. DevTools cannot, so the event is synthetic. A browser
// opens no window for that, so the test must, and openWindow waits for it.
func (t *target) clickNotification(action string) {
	t.tb.Helper()
	evaluate[bool](t, listNotificationsScript+`.then((shown) => {
		const notification = shown.find(({ tag }) => tag === "call");
		clients.openWindow = async () => {
			for (;;) {
				const [page] = await clients.matchAll({ type: "window" });
				if (page) return page;
				await new Promise((resolve) => setTimeout(resolve, 20));
			}
		};
		return dispatchEvent(Object.assign(new NotificationEvent("notificationclick", { notification, action: %s }), { waitUntil() {} }));
	})`, action)
}

const aliceCalls = "Incoming call: Not in your contacts\nAlice"

func TestClosedPageRingsAndAnswersTheSameAttempt(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	alice, bob := n.joinPair(device.browser)

	// The page has suspended, and the user answers in the notification.
	bob.hide()
	bob.close()
	device.stopServiceWorker()
	alice.click(".dial")
	worker := device.attachServiceWorker()
	worker.waitForNotifications(aliceCalls)
	worker.clickNotification("answer")
	bob = device.openPage(device.site)
	requireAudioBothWays(alice, bob)
	worker.waitUntil(listNotificationsScript + `.then((shown) => shown.every(({ tag }) => tag !== "call"))`)
	worker.close()
	alice.click("#hangUp")
	bob.waitFor("nav")

	// The page is killed while awake, and the service worker after its notification.
	bob.waitForPushState("enabled")
	bob.kill()
	device.stopServiceWorker()
	alice.click(".dial")
	worker = device.attachServiceWorker()
	worker.waitForNotifications(aliceCalls)
	worker.close()
	device.stopServiceWorker()
	bob = device.openPage(device.site)
	bob.click("#answer")
	requireAudioBothWays(alice, bob)
	alice.click("#hangUp")
	require.Equal(t, []string{"Alice: Answered", "Alice: Answered"}, bob.listHistory())
	require.Equal(t, []string{"Bob: You called", "Bob: You called"}, alice.listHistory())
}

// kill crashes the page's process, so that it runs no handler.
func (p page) kill() {
	p.tb.Helper()
	crashes, unsubscribe := chromedp.FromContext(p.ctx).Target.Subscribe("Inspector.targetCrashed")
	defer unsubscribe()
	ctx, cancel := context.WithCancel(p.ctx)
	var calling sync.WaitGroup
	calling.Go(func() { _ = chromedp.FromContext(p.ctx).Target.Call(ctx, "Page.crash", nil, nil) }) // It gets no response.
	localphonetest.Receive(p.tb, crashes)
	cancel()
	calling.Wait()
	p.close()
}

func TestClosedPageDeclinesMissesAndBlocks(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	alice, bob := n.joinPair(device.browser)
	bob.hide()
	bob.close()
	earlierRequests := n.getRequests()

	alice.click(".dial")
	worker := device.attachServiceWorker()
	worker.waitForNotifications(aliceCalls)
	otherRequests := strings.ReplaceAll(n.getRequests()[len(earlierRequests):], "GET /service-worker.js", "")
	require.NotContains(t, otherRequests, "GET /", "the web host must not learn of the call")
	worker.clickNotification("decline")
	alice.waitForText("The call was declined.")
	alice.click("#callAgain")
	worker.waitForNotifications(aliceCalls)
	alice.click("#hangUp")
	worker.waitForNotifications("Missed call: Not in your contacts\nAlice")

	bob = device.openPage(device.site)
	bob.waitFor(".badge")
	require.ElementsMatch(t, []string{"Alice: Missed", "Alice: Declined"}, bob.listHistory())
	worker.waitForNotifications()
	bob.click(".person")
	bob.click("#block")
	bob.waitFor("#unblock")
	bob.hide()
	alice.click(".dial")
	worker.waitForNotifications("Mist: Mist has checked for calls.")
	alice.waitForStatus("calling")
}

func TestLockedPageRingsWithoutNamingTheCaller(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	alice, bob := n.joinPair(device.browser)
	bob.waitForPushState("enabled")
	bob.click("#settings")
	bob.click("#lockSet")
	bob.submitPasswords(password, password)
	bob.waitFor("#lockNow")

	// The operating system keeps a notification's data too.
	evaluate[bool](bob.target, `Object.defineProperty(document, "hidden", { value: true, configurable: true }), navigator.serviceWorker.ready.then((ready) => Boolean(window.registration = ready))`)
	alice.click(".dial")
	bob.waitForNotifications("Incoming call: ")
	require.NotContains(t, evaluate[string](bob.target, listNotificationsScript+`.then((shown) => JSON.stringify(shown.map(({ data }) => data)))`), "mist1")
	require.NotRegexp(t, "[0-9a-f]{32}", evaluate[string](bob.target, listNotificationsScript+`.then(([{ data }]) => data.id)`), "the caller knows the call ID")
	evaluate[bool](bob.target, listNotificationsScript+`.then(([{ data }]) =>
		(delete document.hidden, navigator.serviceWorker.dispatchEvent(new MessageEvent("message", { data: { ...data, action: "decline", time: Date.now() } }))))`)
	alice.click("#close")

	bob.click("#lockNow")
	bob.waitFor("#password")

	// The attempt that ends while the phone is locked is reported afterward.
	alice.click(".dial")
	device.attachServiceWorker().waitForNotifications("Mist: Someone may be calling. Open Mist to find out.")
	alice.click("#hangUp")
	alice.click(".dial")
	bob.fill("#password", password)
	bob.click("#unlock")
	bob.click("#answer")
	requireAudioBothWays(alice, bob)
	alice.click("#hangUp")
	bob.waitFor(".badge")
	require.ElementsMatch(t, []string{"Alice: Answered", "Alice: Missed", "Alice: Declined"}, bob.listHistory()) // A report has only the minute of its call.
}

func TestPageRingsAfterTheSameSubscriptionIsIssuedAgain(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	alice, bob := n.joinPair(device.browser)
	bob.hide()
	bob.close()
	device.subscription.IsGone.Store(true)
	alice.click(".dial")
	localphonetest.Receive(t, device.subscription.Refusals)
	alice.click("#hangUp")
	device.subscription.IsGone.Store(false)

	bob = device.openPage(string(n.site))
	bob.hide()
	bob.close()
	alice.click(".dial")
	require.Eventually(t, func() bool { return device.pushTime.Load() != nil }, localphonetest.Timeout, pollInterval)
}
