package web

import (
	"testing"
	"time"

	"github.com/evanw/esbuild/pkg/api"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/moduletest"
)

// importModule assigns the exports of a TypeScript file of this repository to the global variable name.
func (t *target) importModule(name, path string) {
	t.tb.Helper()
	result := api.Build(api.BuildOptions{
		EntryPoints: []string{moduletest.GetPath(t.tb, path)}, Bundle: true, GlobalName: name, Define: map[string]string{"TRANSLATIONS": "{}"},
		Alias: map[string]string{"go-wasm-exec": "data:text/javascript,"},
	})
	require.Empty(t.tb, result.Errors)
	t.call("Runtime.evaluate", object{"expression": string(result.OutputFiles[0].Contents)})
}

// Chromium loses a notification that is listed while it is being shown. It also rarely loses one by itself, so the test counts the overlapping calls, and not the losses.
func TestListingOfNotificationsNeverOverlapsShowingOne(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	n.join(device.browser, "Bob").waitForPushState("enabled")
	worker := device.attachServiceWorker()
	worker.importModule("source", "web/src/notifications.ts")
	counts := evaluate[map[string]int](worker, `(async () => {
		const counts = { shown: 0, overlapping: 0 }, observed = {};
		let pendingCount = 0;
		for (const name of ["showNotification", "getNotifications"]) {
			observed[name] = (...values) => {
				if (pendingCount++ > 0) counts.overlapping++;
				if (name === "showNotification") counts.shown++;
				return registration[name](...values).finally(() => pendingCount--);
			};
		}
		// On a slow machine, the lock would be stolen from a context that is not frozen.
		const { timeout } = AbortSignal;
		AbortSignal.timeout = () => new AbortController().signal;
		self.notifications = new source.Notifications(observed);
		const other = new source.Notifications(observed);
		for (let round = 0; round < 10; round++) {
			let isShown = false;
			const listing = (async () => { while (!isShown) await Promise.all([other.isAnyShown(), other.close("missed")]); })();
			await notifications.showPossibleCall();
			isShown = true;
			await listing;
			await notifications.close();
		}
		AbortSignal.timeout = timeout;
		return counts;
	})()`)
	require.Equal(t, map[string]int{"shown": 10, "overlapping": 0}, counts)

	// A frozen page never releases its lock.
	evaluate[bool](worker, `new Promise((resolve) => navigator.locks.request("notifications", () => new Promise(() => resolve(true))).catch(() => {}))
		.then(() => notifications.showIdle()).then(() => true)`)
	worker.waitForNotifications("Mist: Mist has checked for calls.")
}

// saveNotification keeps the call's notification in the global variable name of the service worker.
func (t *target) saveNotification(name string) {
	t.tb.Helper()
	t.waitUntil(listNotificationsScript+`.then((shown) => self[%s] = shown.find(({ tag }) => tag === "call"))`, name)
}

// clickSavedNotification returns after the service worker has posted the choice to the pages. ageMillis dates the choice back.
func (t *target) clickSavedNotification(name, action string, ageMillis int64) {
	t.tb.Helper()
	evaluate[bool](t, `new Promise((resolve) => {
		const { now } = Date;
		clients.matchAll = async (options) => {
			delete clients.matchAll;
			const pages = await clients.matchAll(options);
			setTimeout(resolve, 0, true);
			return pages;
		};
		WindowClient.prototype.focus = async function () { return this; };
		Date.now = () => now() - %s;
		dispatchEvent(Object.assign(new Event("notificationclick"), { notification: { data: self[%s].data, close() {} }, action: %s, waitUntil() {} }));
		Date.now = now;
	})`, ageMillis, name, action)
}

func TestChoiceInANotificationAppliesToNoLaterCall(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	alice, bob := n.joinPair(device.browser)
	bob.hide()
	alice.click(".dial")
	worker := device.attachServiceWorker()
	worker.saveNotification("first")
	alice.click("#hangUp")
	worker.waitForNotifications("Missed call: Not in your contacts\nAlice")

	// The service worker previews the redial.
	worker.clickSavedNotification("first", "decline", 0)
	alice.click(".dial")
	worker.saveNotification("second")
	bob.call("Page.bringToFront", nil)
	bob.waitForStatus("incoming")

	// The page rings for the redial. It gets the last choice as late as a page that was frozen.
	evaluate[bool](bob.target, `self.choiceCount = 0, navigator.serviceWorker.addEventListener("message", () => choiceCount++), true`)
	worker.clickSavedNotification("first", "answer", 0)
	worker.clickSavedNotification("first", "decline", 0)
	worker.clickSavedNotification("second", "answer", time.Minute.Milliseconds())
	bob.waitUntil("choiceCount === 3")
	bob.waitForStatus("incoming")
	worker.clickSavedNotification("second", "decline", 0)
	alice.waitForText("The call was declined.")
	bob.waitFor("nav")
	require.ElementsMatch(t, []string{"Alice: Missed", "Alice: Declined"}, bob.listHistory())
}

func TestNewSubscriptionOfALockedPhoneSuggestsNoCall(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	p := n.join(device.browser, "Bob")
	p.waitForPushState("enabled")
	p.setPassword()
	p.click("#lockNow")
	p.requireLocked()
	worker := device.attachServiceWorker()
	evaluate[bool](worker, dispatchEventsScript, []string{"pushsubscriptionchange"})
	require.Equal(t, []string{"subscription"}, evaluate[[]string](worker, listNotificationsScript+`.then((shown) => shown.map(({ tag }) => tag))`))
}
