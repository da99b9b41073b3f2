package web

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

var (
	cpuSlowdown = flag.Int("cpu-slowdown", 6, "the factor by which BenchmarkCheapHandset slows the CPU")
	slowedPart  = flag.String("slow", "renderers", "what it slows: page (the main thread, as DevTools does), renderers (pages and workers) or browser (every process)")
)

// idleTime separates the steps that a user would not take at once.
const idleTime = 12 * time.Second

const fortyRegions = `[generate]
lighthouse_groups = 1
spine_groups = 1
spines_per_group = 2
regions = 40
relays_per_region = 2
portals_per_region = 4
`

// recordTimesScript chooses Join at once. It keeps the time at which each status first showed in the promise `times[status]`.
const recordTimesScript = `self.times = {};
for (const status of ["statusOnline", "incoming"]) {
	times[status] = new Promise((resolve) => new MutationObserver(() => {
		if (document.querySelector("[data-status=" + status + "]")) resolve(Date.now());
	}).observe(document, { subtree: true, childList: true }));
}
addEventListener("DOMContentLoaded", () => {
	const timer = setInterval(() => {
		const join = document.querySelector("#join");
		join?.click();
		if (join || !location.hash) clearInterval(timer);
	}, 50);
});`

// timeLoopScript results in the milliseconds that a fixed computation takes.
const timeLoopScript = `(() => {
	const start = performance.now();
	for (let count = 0, value = 1; count < 2e8 && value !== 0; count++) value = Math.imul(value, 48271) | 1;
	return performance.now() - start;
})()`

const browserOffer = "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\nm=audio 9 UDP/TLS/RTP/SAVPF 0\r\nc=IN IP4 0.0.0.0\r\n" +
	"a=ice-ufrag:test\r\na=ice-pwd:passwordpasswordpassword\r\na=setup:actpass\r\na=mid:0\r\na=sendrecv\r\na=rtcp-mux\r\na=fingerprint:sha-256 " +
	"00:01:02:03:04:05:06:07:08:09:0A:0B:0C:0D:0E:0F:10:11:12:13:14:15:16:17:18:19:1A:1B:1C:1D:1E:1F\r\n"

// BenchmarkCheapHandset follows one new user for each iteration, and prints that user's figures.
func BenchmarkCheapHandset(b *testing.B) {
	topologyPath := filepath.Join(b.TempDir(), "forty.toml")
	require.NoError(b, os.WriteFile(topologyPath, []byte(fortyRegions), 0o600))
	n := startNetwork(b, networkOptions{topology: topologyPath, isCompressed: true})
	caller := localphonetest.LogIn(b, n.Cluster, "Alice", client.Options{})
	worst := map[string]float64{}
	for b.Loop() {
		figures := measureHandset(n, caller.Phone)
		text := "user:"
		for _, unit := range slices.Sorted(maps.Keys(figures)) {
			text += fmt.Sprintf(" %s=%.2f", unit, figures[unit])
		}
		fmt.Println(text) // The testing package keeps only ten lines of a benchmark's log.
		for unit, value := range figures {
			worst[unit] = max(worst[unit], value)
		}
	}
	for unit, value := range worst {
		b.ReportMetric(value, "worst-"+unit)
	}
}

func measureHandset(n *network, caller *client.Phone) map[string]float64 {
	link, figures := n.startSlowLink(0), map[string]float64{}
	device := n.startHandset(link.getBrowserOptions()...)
	device.startScripts = append(device.startScripts, recordTimesScript)
	fullSpeedTime := evaluate[float64](device.getBlankTab(), timeLoopScript)
	stopThrottling := func() {}
	if *slowedPart == "page" {
		device.pageSlowdown = *cpuSlowdown
		device.getBlankTab().call("Emulation.setCPUThrottlingRate", object{"rate": *cpuSlowdown})
	} else {
		stopThrottling = throttleCPU(n.tb, device.browser, *cpuSlowdown, *slowedPart == "browser")
	}
	figures["slowdown"] = evaluate[float64](device.getBlankTab(), timeLoopScript) / fullSpeedTime
	device.getBlankTab().call("Emulation.setCPUThrottlingRate", object{"rate": 1}) // Its thread would keep a CPU busy.

	// open measures from the start of the navigation until the page shows status.
	open := func(name, url, status string) page {
		link.connectionCount.Store(0)
		p := device.openPage(url)
		p.waitUntil("self.times")
		figures[name+"-s"] = evaluate[float64](p.target, "times[%s].then((time) => (time - performance.timeOrigin) / 1000)", status)
		p.waitForPushState("enabled")
		figures[name+"-connections"] = float64(link.connectionCount.Load())
		return p
	}
	p := open("join", n.createLink("Bob"), "statusOnline")
	figures["first-visit-MB"] = float64(link.webByteCount.Load()) / 1e6
	address, err := client.ParseAddress(p.readAddress())
	require.NoError(n.tb, err)
	sleep := func() {
		p.hide()
		p.close()
		device.stopServiceWorker()
	}

	sleep()
	p = open("start", device.site, "statusOnline")
	p.kill()
	device.stopServiceWorker()
	time.Sleep(idleTime) // A new tenure waits for the fence of one that has just started.
	p = open("start-after-kill", device.site, "statusOnline")

	sleep()
	device.pushTime.Store(nil)
	call, err := caller.Dial(n.tb.Context(), address, []byte(browserOffer), client.DialOptions{})
	require.NoError(n.tb, err)
	time.Sleep(idleTime) // An attached debugger would slow the worker's start.
	worker := device.attachServiceWorker()
	worker.waitForNotifications(aliceCalls)
	ringTime := time.UnixMilli(evaluate[int64](worker, listNotificationsScript+".then(([{ timestamp }]) => timestamp)"))
	figures["push-to-ring-s"] = ringTime.Sub(*device.pushTime.Load()).Seconds()
	worker.close()
	p = open("notification-to-page", device.site, "incoming")
	require.NoError(n.tb, call.HangUp(n.tb.Context()))
	stopThrottling()
	p.close()
	require.NoError(n.tb, chromedp.Cancel(device.ctx))
	return figures
}
