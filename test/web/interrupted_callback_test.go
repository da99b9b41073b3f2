package web

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestInterruptedCallbackKeepsItsRequest(t *testing.T) {
	t.Parallel()
	for name, interruptCallback := range map[string]func(alice, lockedTab page){
		"lock in another tab": func(alice, lockedTab page) {
			lockedTab.click("#lockNow")
			alice.requireLocked()
		},
		"end of the page after the answer": func(alice, _ page) {
			evaluate[bool](alice.target, "navigator.mediaDevices.getUserMedia = () => new Promise(() => {}), true")
			alice.click("#answer")
			evaluate[bool](alice.target, `dispatchEvent(new Event("pagehide"))`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, networkOptions{})
			alice, bob := n.join(n.startBrowser(aliceFrequency), "Alice"), n.join(n.startBrowser(bobFrequency), "Bob")
			alice.setPassword()
			lockedTab := alice.openPage(string(n.site))
			lockedTab.waitFor("#lockNow")
			alice.call("Page.bringToFront", nil)
			alice.waitForStatus("statusOnline")
			metricsAddress := localphone.DrawLoopbackAddress().String() + ":7420"
			n.startHotline(bob, "--metrics", metricsAddress).openLink(alice)
			alice.click("#call")
			alice.click("#callbackRequest")
			alice.waitForText("They will call you back")
			alice.click("#close")
			bob.signIn()
			alice.waitFor("#answer")
			interruptCallback(alice, lockedTab)

			// The hotline frees the operator when it has the callback's result.
			var status []byte
			require.Eventually(t, func() bool {
				status, _ = exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "hotline", "status", metricsAddress).Output()
				return strings.Contains(string(status), "1 free")
			}, localphonetest.Timeout, 4*pollInterval)
			require.Contains(t, string(status), "1 pending")
		})
	}
}
