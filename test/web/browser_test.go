// Package web drives the web phone in Chromium, against real routers and coturn.
package web

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

var screenshotDirectory = flag.String("screenshots", "", "write a PNG file of each screen to this directory")

const pollInterval = 50 * time.Millisecond

// object holds the parameters of a DevTools command.
type object = map[string]any

// browser is one Chromium process, which stands for one device.
type browser struct {
	tb testing.TB
	// ctx is that of a blank tab, which outlives the pages.
	ctx context.Context
	// toneFrequency is what its microphone hears, in hertz.
	toneFrequency int
	// startScripts run in each page before its own.
	startScripts []string
	isHandset    bool
	// pageSlowdown, unless zero, slows the main thread of each page.
	pageSlowdown int
}

// writeTone writes a WAV file of beeps, because noise suppression would remove a steady tone.
func writeTone(tb testing.TB, frequency int) string {
	const sampleRate, sampleCount = 48_000, 48_000
	samples := make([]int16, sampleCount)
	for index := range samples {
		envelope := max(0, math.Sin(2*math.Pi*2*float64(index)/sampleRate))
		samples[index] = int16(20_000 * envelope * math.Sin(2*math.Pi*float64(frequency*index)/sampleRate))
	}
	var contents []byte
	for _, field := range []any{
		[]byte("RIFF"), uint32(36 + 2*sampleCount), []byte("WAVEfmt "), uint32(16), uint16(1), uint16(1), uint32(sampleRate), uint32(2 * sampleRate),
		uint16(2), uint16(16), []byte("data"), uint32(2 * sampleCount), samples,
	} {
		var err error
		contents, err = binary.Append(contents, binary.LittleEndian, field)
		require.NoError(tb, err)
	}
	path := filepath.Join(tb.TempDir(), "tone.wav")
	require.NoError(tb, os.WriteFile(path, contents, 0o600))
	return path
}

func startBrowser(tb testing.TB, toneFrequency int, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	tb.Helper()
	// Chromium's default flags for automation would switch off the throttling of hidden pages, which users have.
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(localphonetest.RequireProgram(tb, "chromium", "chromium")), chromedp.Headless, chromedp.DisableGPU, chromedp.NoFirstRun,
		chromedp.StartTimeout(localphonetest.Timeout), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("use-file-for-fake-audio-capture", writeTone(tb, toneFrequency)),
		chromedp.Flag("allow-loopback-in-peer-connection", true), // The machine may have no other interface.
		chromedp.Flag("disable-features", "AudioServiceSandbox,NativeNotifications,SystemNotifications"),
	}
	for _, name := range []string{"use-fake-device-for-media-stream", "disable-background-networking", "disable-component-update", "disable-sync", "disable-dev-shm-usage", "no-proxy-server"} {
		options = append(options, chromedp.Flag(name, true))
	}
	ctx, stopProcess := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	tb.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	tb.Cleanup(closeTab)
	require.NoError(tb, chromedp.Do(ctx))
	b := &browser{tb: tb, ctx: ctx, toneFrequency: toneFrequency}
	b.setPermission("microphone", "granted")
	return b
}

func (b *browser) callBrowser(method string, parameters object) {
	b.tb.Helper()
	require.NoError(b.tb, chromedp.FromContext(b.ctx).Browser.Call(localphonetest.NewContext(b.tb), method, parameters, nil), method)
}

func (b *browser) setPermission(name, setting string) {
	b.tb.Helper()
	b.callBrowser("Browser.setPermission", object{"permission": object{"name": name}, "setting": setting})
}

// target is a page or a worker.
type target struct {
	*browser
	ctx   context.Context
	close context.CancelFunc
}

func (t *target) call(method string, parameters object) {
	t.tb.Helper()
	require.NoError(t.tb, chromedp.FromContext(t.ctx).Target.Call(localphonetest.NewContext(t.tb), method, parameters, nil), method)
}

func (t *target) runActions(actions ...chromedp.Action[chromedp.Void]) {
	t.tb.Helper()
	ctx, cancel := context.WithTimeout(t.ctx, localphonetest.Timeout)
	defer cancel()
	require.NoError(t.tb, chromedp.Do(ctx, actions...))
}

// formatScript inserts each argument as a JavaScript literal, at a %s.
func formatScript(format string, arguments ...any) string {
	literals := make([]any, len(arguments))
	for index, argument := range arguments {
		encoded, err := json.Marshal(argument)
		if err != nil {
			panic(err)
		}
		literals[index] = encoded
	}
	return fmt.Sprintf(format, literals...)
}

func tryEvaluate[Result any](t *target, script string) (Result, error) {
	ctx, cancel := context.WithTimeout(t.ctx, localphonetest.Timeout)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[Result](script, chromedp.EvalAwaitPromise))
}

func evaluate[Result any](t *target, format string, arguments ...any) Result {
	t.tb.Helper()
	result, err := tryEvaluate[Result](t, formatScript(format, arguments...))
	require.NoError(t.tb, err)
	return result
}

// waitUntil polls an expression, which may be a promise. An error counts as false, because a page may be loading.
func (t *target) waitUntil(format string, arguments ...any) {
	t.tb.Helper()
	script := formatScript(format, arguments...)
	for deadline := time.Now().Add(localphonetest.Timeout); ; time.Sleep(pollInterval) {
		isTrue, err := tryEvaluate[bool](t, "(async () => Boolean(await ("+script+")))()")
		if isTrue {
			return
		}
		if time.Now().After(deadline) {
			require.FailNow(t.tb, "timeout", "%s is still false (error: %v)", script, err)
		}
	}
}

// page is a tab with the size of a small phone.
type page struct{ *target }

// openPage fails the test if the page throws, or violates its content security policy.
func (b *browser) openPage(url string) page {
	b.tb.Helper()
	ctx, cancel := chromedp.NewContext(b.ctx, chromedp.WithNewWindow(false))
	require.NoError(b.tb, chromedp.Do(ctx))
	var reading sync.WaitGroup
	messages := chromedp.Console(ctx)
	reading.Go(func() {
		counts := map[string]int{}
		for message, err := range messages {
			if err != nil {
				break
			}
			text := fmt.Sprint(message)
			counts[text]++
			switch {
			case counts[text] > 1:
			case isDefectMessage(text):
				b.tb.Errorf("console: %s", text)
			default:
				b.tb.Logf("console: %s", text)
			}
		}
		for text, count := range counts {
			if count > 1 {
				b.tb.Logf("console, %d times: %s", count, text)
			}
		}
	})
	p := page{&target{b, ctx, func() { cancel(); reading.Wait() }}}
	b.tb.Cleanup(func() {
		if b.tb.Failed() && ctx.Err() == nil {
			text, _ := tryEvaluate[string](p.target, "document.body.innerText")
			b.tb.Logf("%s shows %q", url, text)
		}
		p.close()
	})
	p.call("Emulation.setDeviceMetricsOverride", object{"width": 360, "height": 640, "deviceScaleFactor": 1.5, "mobile": true})
	p.call("Emulation.setTouchEmulationEnabled", object{"enabled": b.isHandset})
	p.call("Emulation.setCPUThrottlingRate", object{"rate": max(1, b.pageSlowdown)})
	p.call("Network.disable", nil) // It would copy each response.
	for _, script := range b.startScripts {
		p.call("Page.addScriptToEvaluateOnNewDocument", object{"source": script})
	}
	p.call("Page.navigate", object{"url": url})
	return p
}

func isDefectMessage(text string) bool {
	return slices.ContainsFunc([]string{"Uncaught", "Content Security Policy", "panic"}, func(part string) bool { return strings.Contains(text, part) })
}

// waitFor waits for an element on a screen that takes input.
func (p page) waitFor(selector string) {
	p.tb.Helper()
	p.waitUntil(`document.querySelector(%s) && !document.querySelector("[inert]")`, selector)
}

func (p page) waitForText(text string) {
	p.tb.Helper()
	p.waitUntil(`document.body.innerText.replace(/[\u2066-\u2069]/g, "").includes(%s)`, text)
}

// waitForStatus takes the key of the phone's status, or the state of a call.
func (p page) waitForStatus(status string) {
	p.tb.Helper()
	p.waitFor(fmt.Sprintf("[data-status=%q]", status))
}

// click counts as the user's gesture. It does not use coordinates, which a banner that appears meanwhile would shift.
func (p page) click(selector string) {
	p.tb.Helper()
	p.waitFor(selector)
	p.call("Runtime.evaluate", object{"expression": formatScript("document.querySelector(%s).click()", selector), "userGesture": true})
}

func (p page) fill(selector, text string) {
	p.tb.Helper()
	p.waitFor(selector)
	evaluate[string](p.target, "document.querySelector(%s).value = %s", selector, text)
}

// checkScreen requires what every screen needs on a small phone and for a screen reader, and saves a screenshot.
func (p page) checkScreen(name string) {
	p.tb.Helper()
	require.Empty(p.tb, evaluate[[]string](p.target, `[
		document.documentElement.scrollWidth > 360 && "it scrolls sideways",
		document.querySelectorAll("h1").length !== 1 && "it has no single heading",
		...Array.from(document.querySelectorAll("button, input"), (control) => {
			const { width, height } = control.getBoundingClientRect();
			const label = control.ariaLabel || control.textContent || control.labels[0]?.textContent;
			return (!label || Math.min(width, height) < 44) && "no label, or too small: " + control.outerHTML;
		}),
	].filter(Boolean)`), name)
	if *screenshotDirectory != "" && !evaluate[bool](p.target, "document.hidden") { // A hidden page draws no frame.
		image, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
		require.NoError(p.tb, err)
		require.NoError(p.tb, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
	}
}

// findToneScript results in the frequency that the page's speaker plays during a second, or zero for silence. A hidden page's
// timers fire once a second, always at the same phase of the beeps, so each sample spans more than their period.
const findToneScript = `(async () => {
	const speaker = document.querySelector("audio");
	const context = new AudioContext();
	const analyser = new AnalyserNode(context, { fftSize: 32768, smoothingTimeConstant: 0 });
	context.createMediaStreamSource(speaker.srcObject).connect(analyser);
	const levels = new Float32Array(analyser.frequencyBinCount);
	let [peakLevel, frequency] = [-60, 0];
	for (const end = performance.now() + 1000; performance.now() < end; ) {
		await new Promise((resolve) => setTimeout(resolve, 50));
		analyser.getFloatFrequencyData(levels);
		const level = Math.max(...levels);
		if (level > peakLevel) [peakLevel, frequency] = [level, (levels.indexOf(level) * context.sampleRate) / analyser.fftSize];
	}
	await context.close();
	return speaker.paused ? 0 : frequency;
})()`

func (p page) waitForTone(frequency int) {
	p.tb.Helper()
	p.waitUntil(findToneScript+".then((frequency) => Math.abs(frequency - %s) < 25)", frequency)
}

func requireAudioBothWays(first, second page) {
	first.tb.Helper()
	first.waitForStatus("connected")
	second.waitForStatus("connected")
	first.waitForTone(second.toneFrequency)
	second.waitForTone(first.toneFrequency)
}
