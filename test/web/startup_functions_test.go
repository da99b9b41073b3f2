package web

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/moduletest"
)

var updatesStartupFunctions = flag.Bool("update", false, "write the functions that a start calls to "+webphone.StartupFunctionsPath)

// traceCompilations returns the indexes of the functions that the browser compiles during action, in order.
func (b *browser) traceCompilations(action func()) (indexes []uint64) {
	b.tb.Helper()
	devTools := chromedp.FromContext(b.ctx).Browser
	completions, unsubscribe := devTools.Subscribe("Tracing.tracingComplete")
	defer unsubscribe()
	b.callBrowser("Tracing.start", object{"transferMode": "ReturnAsStream", "traceConfig": object{"includedCategories": []string{"v8.wasm"}}})
	action()
	b.callBrowser("Tracing.end", nil)
	var completion struct {
		Stream string `json:"stream"`
	}
	require.NoError(b.tb, json.Unmarshal(localphonetest.Receive(b.tb, completions), &completion))
	var text strings.Builder
	var chunk struct {
		Data  string `json:"data"`
		IsEOF bool   `json:"eof"`
	}
	for !chunk.IsEOF {
		require.NoError(b.tb, devTools.Call(b.tb.Context(), "IO.read", object{"handle": completion.Stream}, &chunk))
		text.WriteString(chunk.Data)
	}

	type event struct {
		Name      string
		Time      int64 `json:"ts"`
		Arguments struct {
			Index uint64 `json:"func_index"`
		} `json:"args"`
	}
	var trace struct{ TraceEvents []event }
	require.NoError(b.tb, json.Unmarshal([]byte(text.String()), &trace))
	slices.SortFunc(trace.TraceEvents, func(first, second event) int { return cmp.Compare(first.Time, second.Time) })
	for _, event := range trace.TraceEvents {
		if event.Name == "wasm.CompileLazy" {
			indexes = append(indexes, event.Arguments.Index)
		}
	}
	return indexes
}

// TestStartupFunctionsAreCurrent follows a start from a suspension to a ring, without the workers that precompile.
func TestStartupFunctionsAreCurrent(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{})
	device := n.startHandset()
	device.startScripts = append(device.startScripts, `Object.defineProperty(navigator, "hardwareConcurrency", { value: 1 })`)
	p, caller := n.join(device.browser, "Bob"), localphonetest.LogIn(t, n.Cluster, "Alice", client.Options{})
	address := p.parseAddress()
	p.hide()
	p.kill() // Its process would keep the compiled code.
	device.stopServiceWorker()
	indexes := device.traceCompilations(func() {
		p = device.openPage(device.site)
		p.waitForStatus("statusOnline")
		_, err := caller.Dial(t.Context(), address, []byte(browserOffer), client.DialOptions{})
		require.NoError(t, err)
		p.waitForStatus("incoming")
	})
	require.Greater(t, len(indexes), 1000, "the browser no longer compiles functions at their first call")

	functionNames, err := findSource(t).ListFunctionNames(t.Context())
	require.NoError(t, err)
	var called []string
	for _, index := range indexes {
		if name := webphone.ShortenFunctionName(functionNames[index]); !slices.Contains(called, name) {
			called = append(called, name)
		}
	}
	path := moduletest.GetPath(t, webphone.StartupFunctionsPath)
	if *updatesStartupFunctions {
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(called, "\n")+"\n"), 0o600))
	}
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	listed := strings.Fields(string(contents))
	missing := slices.DeleteFunc(slices.Clone(called), func(name string) bool { return slices.Contains(listed, name) })
	t.Logf("the list lacks %d of %d functions", len(missing), len(called))
	require.Less(t, len(missing), len(called)/4, "run: go test ./test/web -run StartupFunctions -update")
}
