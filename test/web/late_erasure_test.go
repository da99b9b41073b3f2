package web

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const countInstallationScript = `Promise.all([navigator.serviceWorker.getRegistrations(), caches.keys()]).then((lists) => lists.map(({ length }) => length))`

func TestDelayedErasureRemovesTheServiceWorkerUnlessANewIdentityUsesIt(t *testing.T) {
	t.Parallel()
	for name, expectedCount := range map[string]int{"erased device": 0, "new identity": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, networkOptions{})
			frozen := n.join(n.startBrowser(aliceFrequency), "Alice")
			frozen.waitUntil("navigator.serviceWorker.ready")
			erasing := frozen.openPage(string(n.site))
			erasing.waitForStatus("statusOnline")
			frozen.waitFor("#useHere")
			frozen.setLifecycleState("frozen")
			// The page reloads after the erasure, and would then install the service worker again.
			evaluate[bool](erasing.target, `navigation.onnavigate = (event) => {
				if (event.destination.sameDocument) return;
				event.preventDefault();
				self.isErased = true;
			}; true`)
			erasing.click("#settings")
			erasing.click("#wipe")
			erasing.click("#wipeConfirm")
			erasing.waitUntil(`indexedDB.databases().then(({ length }) => length === 0)`)
			if expectedCount > 0 {
				n.join(erasing.browser, "Carol")
			}
			require.False(t, evaluate[bool](erasing.target, "Boolean(self.isErased)"))
			frozen.close()
			erasing.waitUntil("self.isErased")
			require.Equal(t, []int{expectedCount, expectedCount}, evaluate[[]int](erasing.target, countInstallationScript))
		})
	}
}
