package web

import (
	"testing"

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

func TestNotificationSurvivesConcurrentListing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	n.join(device.browser, "Bob").waitForPushState("enabled")
	worker := device.attachServiceWorker()
	worker.importModule("source", "web/src/notifications.ts")
	require.Zero(t, evaluate[int](worker, `(async () => {
		self.notifications = new source.Notifications(registration);
		let lostCount = 0;
		for (let round = 0; round < 10; round++) {
			let isShown = false;
			const listing = (async () => { while (!isShown) await notifications.isAnyShown(); })();
			await notifications.showPossibleCall();
			isShown = true;
			await listing;
			if (!(await notifications.isAnyShown())) lostCount++;
			await notifications.close();
		}
		return lostCount;
	})()`))

	// A frozen page never releases its lock.
	evaluate[bool](worker, `new Promise((resolve) => navigator.locks.request("notifications", () => new Promise(() => resolve(true))).catch(() => {}))
		.then(() => notifications.showIdle()).then(() => true)`)
	worker.waitForNotifications("Mist: Mist has checked for calls.")
}
