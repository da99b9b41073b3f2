//go:build firefox

package web

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// firefoxToneFrequency is what Firefox's simulated microphone plays.
const firefoxToneFrequency = 1000

const firefoxPreferences = `user_pref("media.navigator.streams.fake", true);
user_pref("media.navigator.permission.disabled", true);
user_pref("media.peerconnection.ice.loopback", true);
user_pref("permissions.default.microphone", 1);
user_pref("media.autoplay.default", 0);
user_pref("media.getusermedia.audio.processing.noise.enabled", false);
user_pref("network.proxy.type", 0);
user_pref("network.manage-offline-status", false);
`

// firefoxTab is driven by WebDriver BiDi, because Firefox lacks the DevTools protocol.
type firefoxTab struct {
	tb         testing.TB
	connection *websocket.Conn
	contextID  string
}

func startFirefox(tb testing.TB) *firefoxTab {
	profileDirectory := tb.TempDir()
	require.NoError(tb, os.WriteFile(filepath.Join(profileDirectory, "user.js"), []byte(firefoxPreferences), 0o600))
	process := localphonetest.StartProcess(tb, localphonetest.RequireProgram(tb, "firefox-esr", "firefox-esr"),
		"--headless", "--no-remote", "--profile", profileDirectory, "--remote-debugging-port", "0")
	connection, _, err := websocket.Dial(tb.Context(), process.WaitForLine(`BiDi listening on (\S+)`)[1]+"/session", nil) //nolint:bodyclose // Dial closes the body.
	require.NoError(tb, err)
	tb.Cleanup(func() { _ = connection.CloseNow(); process.Stop() })
	f := &firefoxTab{tb: tb, connection: connection}
	f.call("session.new", object{"capabilities": object{"alwaysMatch": object{"acceptInsecureCerts": true}}})
	f.contextID = f.call("browsingContext.create", object{"type": "tab"})["context"].(string)
	f.call("script.addPreloadScript", object{"functionDeclaration": "() => {" + recordConnectionsScript + "}"})
	return f
}

// call needs no request IDs, because the session has no subscriptions and one request at a time.
func (f *firefoxTab) call(method string, parameters object) object {
	f.tb.Helper()
	ctx := localphonetest.NewContext(f.tb)
	require.NoError(f.tb, wsjson.Write(ctx, f.connection, object{"id": 1, "method": method, "params": parameters}))
	var response struct {
		Result  object `json:"result"`
		Message string `json:"message"`
	}
	require.NoError(f.tb, wsjson.Read(ctx, f.connection, &response))
	require.Empty(f.tb, response.Message, method)
	return response.Result
}

func (f *firefoxTab) navigate(url string) {
	f.tb.Helper()
	f.call("browsingContext.navigate", object{"context": f.contextID, "url": url, "wait": "interactive"})
}

// evaluateText returns the script's result as JSON.
func (f *firefoxTab) evaluateText(script string) string {
	f.tb.Helper()
	result := f.call("script.evaluate", object{"expression": script, "target": object{"context": f.contextID}, "awaitPromise": true, "userActivation": true})
	encoded, err := json.Marshal(result)
	require.NoError(f.tb, err)
	return string(encoded)
}

func (f *firefoxTab) waitUntil(format string, arguments ...any) {
	f.tb.Helper()
	script := "(async () => Boolean(await (" + formatScript(format, arguments...) + ")))()"
	for deadline := time.Now().Add(localphonetest.Timeout); !strings.Contains(f.evaluateText(script), `"value":true`); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			require.FailNow(f.tb, "timeout", "%s is still false on %s", script, f.evaluateText("document.body.innerText"))
		}
	}
}

func (f *firefoxTab) click(selector string) {
	f.tb.Helper()
	f.waitUntil(`!document.querySelector("[inert]") && document.querySelector(%[1]s) && !document.querySelector(%[1]s).click()`, selector)
}

func (f *firefoxTab) waitForStatus(status string) {
	f.tb.Helper()
	f.waitUntil(`document.querySelector(%s)`, "[data-status="+status+"]")
}

// TestFirefoxChoosesAHomeRestartsAndCallsChromium needs a default route, without which Firefox may gather no candidate.
func TestFirefoxChoosesAHomeRestartsAndCallsChromium(t *testing.T) {
	homeNetwork := localphonetest.StartHomeNetwork(t)
	n := &network{Cluster: homeNetwork.Cluster, tb: t}
	n.startWebHost(false)
	bob, alice := n.join(n.startBrowser(aliceFrequency), "Bob"), startFirefox(t)
	alice.navigate(n.site.FormatInvitation(homeNetwork.CreateOffer(t, "Alice")))
	alice.click("#join")
	alice.click("#homeRegional")
	alice.waitForStatus("statusOnline")
	alice.waitUntil(`document.documentElement.dataset.push !== "unknown"`)

	alice.navigate("about:blank")
	alice.navigate(string(n.site) + "#address=" + bob.readAddress())
	alice.click("#call")
	alice.waitUntil(`document.querySelector("[data-status=ringback], [data-status=ended]")`)
	require.Contains(t, alice.evaluateText("document.body.innerText"), "Ringing")
	bob.click("#answer")
	alice.waitForStatus("connected")
	bob.waitForTone(firefoxToneFrequency)
	alice.waitUntil(`connections[0].getStats().then((report) => [...report.values()].some(({ type, packetsReceived }) => type === "inbound-rtp" && packetsReceived > 50))`)
	alice.click("#hangUp")
	bob.click("#history")
	bob.waitFor(`[data-address^="mist1r1_"]`)
}
