package web

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/lab/localweb"
	"github.com/vanterra/mist/internal/lab/turnserver"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/moduletest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
	"github.com/vanterra/mist/internal/testutil/turntest"
)

// The tones of two devices. Neither is a harmonic of the other.
const aliceFrequency, bobFrequency = 700, 1100

// network is a cluster with an issuer, a push gateway and coturn, and the web host of its production build.
type network struct {
	*cluster.Cluster
	tb          testing.TB
	files       webphone.Files
	site        webphone.SiteURL
	pushService *pushtest.Service
	// stopTURNServers stops each TURN server, by its IP address.
	stopTURNServers map[string]func()

	// isWebHostStalled makes the web host accept requests and never answer them.
	isWebHostStalled atomic.Bool

	mutex sync.Mutex
	// requests holds everything that the web host has received.
	requests []byte
}

type networkOptions struct {
	// topology is "minimal" by default.
	topology string
	// turnServers is one coturn by default.
	turnServers      []turntest.Starter
	isCompressed     bool
	unlistedSetCount uint8
}

func skipIfShort(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("compiles the SDK for another platform")
	}
}

func findSource(tb testing.TB) webphone.Source {
	// The go command does not reuse a cached result after a change of a file that the test has looked at.
	for _, pattern := range []string{"web/[sl]*/*", "web/src/*/*", "client/web/src/*", webphone.StartupFunctionsPath} {
		paths, err := filepath.Glob(moduletest.GetPath(tb, pattern))
		require.NoError(tb, err)
		for _, path := range paths {
			_, err := os.Stat(path)
			require.NoError(tb, err)
		}
	}
	return webphone.Source(moduletest.GetPath(tb, "."))
}

func startNetwork(tb testing.TB, options networkOptions) *network {
	tb.Helper()
	skipIfShort(tb)
	localphonetest.RequireProgram(tb, "chromium", "chromium")
	n := &network{tb: tb, pushService: pushtest.Start(tb), stopTURNServers: map[string]func(){}}
	spec, err := topologyfile.LoadSpec(cmp.Or(options.topology, "minimal"))
	require.NoError(tb, err)
	var turnAddresses []netip.AddrPort
	if options.turnServers == nil {
		options.turnServers = []turntest.Starter{turntest.StartCoturn}
	}
	for range options.turnServers {
		address := netip.AddrPortFrom(localphone.DrawLoopbackAddress(), 3478)
		turnAddresses, spec.TURNServers = append(turnAddresses, address), append(spec.TURNServers, topologyfile.TURNServerSpec{URLs: turnserver.ListURLs(address)})
	}
	topologyPath := filepath.Join(tb.TempDir(), cluster.TopologyFile)
	require.NoError(tb, tomlfile.Write(topologyPath, spec))
	n.Cluster = clustertest.Start(tb, cluster.Options{
		Topology: topologyPath, KeepTURNServers: true, HasIssuer: true, PushServices: []string{n.pushService.URL}, UnlistedSetCount: options.unlistedSetCount,
	})
	secret, err := n.ReadTURNSecret()
	require.NoError(tb, err)
	for index, address := range turnAddresses {
		stop := sync.OnceFunc(options.turnServers[index](tb, address, secret))
		n.stopTURNServers[address.Addr().String()] = stop
		tb.Cleanup(stop)
	}
	n.startWebHost(options.isCompressed)
	return n
}

// buildSite replaces the files that the web host serves.
func (n *network) buildSite(bootstrap []byte, isCompressed bool) {
	source := findSource(n.tb)
	translations, err := source.ReadTranslations([]string{"testdata/ar.json"})
	require.NoError(n.tb, err)
	files, err := source.BuildSite(n.tb.Context(), webphone.Options{Bootstrap: bootstrap, Translations: translations})
	require.NoError(n.tb, err)
	if isCompressed {
		require.NoError(n.tb, files.AddCompressedCopies())
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.files = files
}

func (n *network) startWebHost(isCompressed bool) {
	bootstrap, err := os.ReadFile(n.GetBootstrapPath())
	require.NoError(n.tb, err)
	n.buildSite(bootstrap, isCompressed)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		dump, err := httputil.DumpRequest(request, true)
		assert.NoError(n.tb, err)
		n.mutex.Lock()
		n.requests = append(n.requests, dump...)
		handler := localweb.NewFileHandler(n.files)
		n.mutex.Unlock()
		if n.isWebHostStalled.Load() {
			<-n.tb.Context().Done()
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	server.Start()
	n.tb.Cleanup(server.Close)
	n.site = webphone.SiteURL(fmt.Sprintf("http://localhost:%d/", netip.MustParseAddrPort(server.Listener.Addr().String()).Port()))
}

func (n *network) getRequests() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return string(bytes.Clone(n.requests))
}

// startBrowser starts one that accepts the portals' self-signed certificates.
func (n *network) startBrowser(toneFrequency int, options ...chromedp.ExecAllocatorOption) *browser {
	n.tb.Helper()
	return startBrowser(n.tb, toneFrequency, append(options, chromedp.IgnoreCertErrors)...)
}

func (n *network) createLink(name string) string {
	n.tb.Helper()
	code, err := n.CreateInvitation(name)
	require.NoError(n.tb, err)
	return n.site.FormatInvitation(code)
}

// join returns the online page of a new member.
func (n *network) join(device *browser, name string) page {
	n.tb.Helper()
	p := device.openPage(n.createLink(name))
	p.click("#join")
	p.waitForStatus("statusOnline")
	return p
}

// joinPair returns the pages of Alice and Bob, who is her contact.
func (n *network) joinPair(bobBrowser *browser) (alice, bob page) {
	n.tb.Helper()
	alice = n.startBrowser(aliceFrequency).openPage(n.createLink("Alice"))
	alice.click("#join")
	bob = n.join(bobBrowser, "Bob")
	alice.waitForStatus("statusOnline")
	alice.addContact(bob.readAddress(), "Bob")
	return alice, bob
}

func (p page) readAddress() string {
	p.tb.Helper()
	p.click("#contacts")
	p.click("#share")
	p.waitFor(".address code")
	address := evaluate[string](p.target, `document.querySelector(".address code").textContent`)
	p.goBack()
	return address
}

func (p page) parseAddress() client.Address {
	p.tb.Helper()
	address, err := client.ParseAddress(p.readAddress())
	require.NoError(p.tb, err)
	return address
}

// goBack closes a dialog, and waits until the browser's history has followed.
func (p page) goBack() {
	p.tb.Helper()
	p.click("#back")
	p.waitFor("nav")
}

func (p page) addContact(linkOrAddress, name string) {
	p.tb.Helper()
	p.click("#addContact")
	p.fill("#contactLink", linkOrAddress)
	p.click("#next")
	p.fill("#name", name)
	p.click("#saveContact")
	p.waitFor(".dial")
}

// listHistory returns the name and the kind of each call, the newest first.
func (p page) listHistory() []string {
	p.tb.Helper()
	p.click("#history")
	return evaluate[[]string](p.target, `Array.from(document.querySelectorAll(".person"), (row) => row.children[0].textContent + ": " + row.children[1].textContent.split(" · ")[0])`)
}
