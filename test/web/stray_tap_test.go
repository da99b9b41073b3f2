package web

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// tapOnAppearanceScript taps a button in the task that shows it, which no load of the machine can delay. A pointer's click has a detail.
const tapOnAppearanceScript = `{
	window.hasTapped = false;
	const observer = new MutationObserver(() => {
		const button = document.querySelector(%s);
		if (!button) return;
		observer.disconnect();
		const click = new MouseEvent("click", { bubbles: true, cancelable: true, detail: 1 });
		window.hasTapped = true;
		button.dispatchEvent(click);
	});
	observer.observe(document.querySelector("main"), { subtree: true, childList: true });
	true;
}`

// requireIgnoredTap taps selector as soon as action has shown it, and requires that the screen stays.
func (p page) requireIgnoredTap(selector string, action func()) {
	p.tb.Helper()
	evaluate[bool](p.target, tapOnAppearanceScript, selector)
	action()
	p.waitUntil("hasTapped")
	require.True(p.tb, evaluate[bool](p.target, `document.querySelector(%s) !== null`, selector), "a stray tap on %s has changed the screen", selector)
}

// tapUntilGone sends real input at the position of selector.
func (p page) tapUntilGone(selector string) {
	p.tb.Helper()
	p.waitFor(selector)
	require.Eventually(p.tb, func() bool {
		position := evaluate[[]float64](p.target, `Array.from(document.querySelector(%s)?.getClientRects() ?? []).flatMap(({ x, y }) => [x + 10, y + 10])`, selector)
		if len(position) == 0 {
			return true
		}
		for _, kind := range []string{"mousePressed", "mouseReleased"} {
			p.call("Input.dispatchMouseEvent", object{"type": kind, "x": position[0], "y": position[1], "button": "left", "clickCount": 1})
		}
		return false
	}, localphonetest.Timeout, 4*pollInterval)
}

func TestStrayTapDestroysNothingAndDialsNobody(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	alice, bob := n.joinPair(n.startBrowser(bobFrequency))
	bob.click("#history")
	bob.requireIgnoredTap("#decline", func() { alice.click(".dial") })
	bob.requireIgnoredTap("#mute:not(.active)", func() { bob.tapUntilGone("#answer") })
	bob.waitForStatus("connected")
	bob.requireIgnoredTap(".dial", func() { alice.click("#hangUp") })

	bob.click("#historyClear")
	bob.waitFor("#confirm")
	bob.checkScreen("confirmation")
	bob.click("#cancel")
	require.Equal(t, []string{"Alice: Answered"}, bob.listHistory())
	bob.requireIgnoredTap("#confirm", func() { bob.click("#historyClear") })
	bob.tapUntilGone("#confirm")
	bob.waitForText("No calls yet")

	alice.click(".person")
	alice.click("#removeContact")
	alice.waitForText("This removes Bob")
	alice.click("#confirm")
	alice.waitForText("No contacts yet")

	alice.setPassword()
	alice.click("#lockRemove")
	alice.waitFor("#confirm")
	require.NotContains(t, evaluate[string](alice.target, readStorageScript), "CryptoKey")
	alice.click("#confirm")
	alice.waitFor("#lockSet")
}

func (p page) restoreBackup(path string) {
	p.tb.Helper()
	p.click("#importOpen")
	p.waitFor("#importFile")
	p.runActions(chromedp.SetUploadFiles(chromedp.ID("importFile"), []string{path}))
	p.click("#import")
}

func TestFailedRestoreKeepsTheServerLink(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unlistedSetCount: 1})
	censor := n.startCensor()
	censor.blockListedPortals()
	backup, err := localphonetest.NewProfile(t, n.Cluster, "Alice").Export()
	require.NoError(t, err)
	backupPath, truncatedPath := filepath.Join(t.TempDir(), "backup.txt"), filepath.Join(t.TempDir(), "backup.txt")
	require.NoError(t, os.WriteFile(backupPath, backup, 0o600))
	require.NoError(t, os.WriteFile(truncatedPath, backup[:20], 0o600))
	for _, finishes := range []string{"join", "restore"} {
		p := n.startBrowser(aliceFrequency, censor.getBrowserOptions()...).openPage(n.site.FormatPortalLink(n.ListPortalLinks()[0].Format()))
		p.click("#portalsAdd")
		p.waitForText("Added.")
		p.restoreBackup(truncatedPath)
		p.waitForText("not a complete Mist backup")
		p.reload()
		if finishes == "join" {
			p.fill("#invitation", n.createLink("Bob"))
			p.click("#join")
		} else {
			p.restoreBackup(backupPath)
		}
		p.waitForStatus("statusOnline")
	}
}

// countSoundsScript keeps each AudioContext of the page.
const countSoundsScript = `window.sounds = []; window.AudioContext = class extends AudioContext { constructor() { super(); sounds.push(this); } };`

func TestUntouchedPageWarnsAndRingsAtTheFirstTap(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startBrowser(bobFrequency)
	device.startScripts = []string{countSoundsScript}
	alice, first := n.joinPair(device)
	require.NotContains(t, evaluate[string](first.target, "document.body.innerText"), "Calls make no sound")
	first.close()
	bob := device.openPage(string(n.site))
	bob.waitForStatus("statusOnline")
	bob.waitForText("Calls make no sound")
	bob.checkScreen("silent")

	alice.click(".dial")
	bob.waitFor("#answer")
	require.Zero(t, evaluate[int](bob.target, "sounds.length"))
	bob.click("h1")
	bob.waitUntil(`sounds.some(({ state }) => state === "running")`)
	alice.click("#hangUp")
	bob.waitFor("nav")
	require.NotContains(t, evaluate[string](bob.target, "document.body.innerText"), "Calls make no sound")
}
