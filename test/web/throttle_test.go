package web

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	linkBytesPerSecond = 1_600_000 / 8
	linkRoundTrip      = 150 * time.Millisecond
	// segmentSize is the payload of a TCP segment, and headerSize the rest of its IPv4 packet.
	segmentSize, headerSize = 1448, 52
)

// slowLink is an HTTP proxy that delays and limits all of a browser's TCP traffic. The network emulation of DevTools would
// miss its workers and the opening of WebSockets.
type slowLink struct {
	net.Listener
	// webHost is the only host that is not a portal. The proxy connects to no other than these.
	webHost         string
	portalHosts     map[string]bool
	uplink          *rate.Limiter
	downlink        *rate.Limiter
	webByteCount    atomic.Int64
	connectionCount atomic.Int64
	// blockedHosts has the hosts whose traffic is dropped without a reset.
	blockedHosts sync.Map
	// openPortalHosts maps each open connection to a portal to its host.
	openPortalHosts sync.Map
}

func (n *network) parseHost(text string) string {
	parsed, err := url.Parse(text)
	require.NoError(n.tb, err)
	return parsed.Host
}

// startSlowLink reaches the portals of onlyRegion, or all if that is zero.
func (n *network) startSlowLink(onlyRegion topology.GroupID) *slowLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.tb, err)
	n.tb.Cleanup(func() { require.NoError(n.tb, listener.Close()) })
	const burstSize = 4 * (segmentSize + headerSize)
	link := &slowLink{
		Listener: listener, webHost: n.parseHost(string(n.site)), portalHosts: map[string]bool{},
		uplink: rate.NewLimiter(linkBytesPerSecond, burstSize), downlink: rate.NewLimiter(linkBytesPerSecond, burstSize),
	}
	directory, _, err := n.ReadDirectory()
	require.NoError(n.tb, err)
	for _, region := range directory.Regions {
		for _, portal := range region.Portals {
			link.portalHosts[n.parseHost(portal.WebSocketURL)] = onlyRegion == 0 || region.ID == onlyRegion
		}
	}
	for _, portalLink := range n.ListPortalLinks() {
		for _, portal := range portalLink.Portals {
			link.portalHosts[portal.Host] = true
		}
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go link.serveConnection(connection)
		}
	}()
	return link
}

func (l *slowLink) getBrowserOptions() []chromedp.ExecAllocatorOption {
	return []chromedp.ExecAllocatorOption{
		chromedp.Flag("no-proxy-server", false), chromedp.ProxyServer(l.Addr().String()), chromedp.Flag("proxy-bypass-list", "<-loopback>"),
	}
}

func (l *slowLink) serveConnection(near net.Conn) {
	defer near.Close()
	var head bytes.Buffer
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(near, &head)))
	if err != nil || request.Host != l.webHost && !l.portalHosts[request.Host] {
		return
	}
	isBlocked := func() bool { _, exists := l.blockedHosts.Load(request.Host); return exists }
	if isBlocked() {
		_, _ = io.Copy(io.Discard, near) // It ends when the browser gives up.
		return
	}
	far, err := net.Dial("tcp", request.Host)
	if err != nil {
		return
	}
	defer far.Close()
	time.Sleep(linkRoundTrip) // The TCP handshake.
	byteCount := &l.webByteCount
	if request.Host == l.webHost {
		time.Sleep(linkRoundTrip) // The TLS handshake that a public host would need.
	} else {
		l.connectionCount.Add(1)
		l.openPortalHosts.Store(near, request.Host)
		defer l.openPortalHosts.Delete(near)
		byteCount = new(atomic.Int64)
		head.Reset()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
	}
	go copySlowly(far, io.MultiReader(&head, near), l.uplink, new(atomic.Int64), isBlocked)
	copySlowly(near, far, l.downlink, byteCount, isBlocked)
}

func copySlowly(destination io.WriteCloser, source io.Reader, limiter *rate.Limiter, byteCount *atomic.Int64, isBlocked func() bool) {
	type segment struct {
		data        []byte
		arrivalTime time.Time
	}
	segments := make(chan segment, 1024)
	go func() {
		defer close(segments)
		for {
			data := make([]byte, segmentSize)
			size, err := source.Read(data)
			if err != nil || limiter.WaitN(context.Background(), size+headerSize) != nil {
				return
			}
			byteCount.Add(int64(size))
			segments <- segment{data[:size], time.Now().Add(linkRoundTrip / 2)}
		}
	}()
	for segment := range segments {
		time.Sleep(time.Until(segment.arrivalTime))
		if !isBlocked() {
			_, _ = destination.Write(segment.data) // A failure also ends the opposite copy, which closes source.
		}
	}
	_ = destination.Close()
}

// throttleCPU lets the browser's renderers, which run its pages and workers, run for one part in slowdown. DevTools would
// slow only a page's main thread, and so neither the SDK nor the service worker. If includesBrowser is set, the processes
// of the browser's own window, its network and its storage are slowed too.
func throttleCPU(tb testing.TB, device *browser, slowdown int, includesBrowser bool) (stop func()) {
	const runTime, listInterval = 5 * time.Millisecond, 100 * time.Millisecond
	ctx, cancel := context.WithCancel(tb.Context())
	var processes atomic.Pointer[[]*os.Process]
	listProcesses := func() {
		var result struct {
			ProcessInfo []struct {
				Type string `json:"type"`
				ID   int    `json:"id"`
			} `json:"processInfo"`
		}
		if chromedp.FromContext(device.ctx).Browser.Call(ctx, "SystemInfo.getProcessInfo", nil, &result) != nil {
			return
		}
		var listed []*os.Process
		for _, info := range result.ProcessInfo {
			// A Process holds a descriptor, so a signal cannot reach another process that has reused the ID.
			if process, err := os.FindProcess(info.ID); err == nil && info.ID > 0 && (includesBrowser || info.Type == "renderer") {
				listed = append(listed, process)
			}
		}
		processes.Store(&listed)
	}
	listProcesses()
	require.NotEmpty(tb, processes.Load())
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(listInterval) {
			listProcesses()
		}
	})
	goroutines.Go(func() {
		for ctx.Err() == nil && slowdown > 1 {
			startTime, listed := time.Now(), *processes.Load()
			sendSignal := func(signal os.Signal) {
				for _, process := range listed {
					_ = process.Signal(signal) // It may have exited.
				}
			}
			time.Sleep(runTime)
			sendSignal(syscall.SIGSTOP)
			time.Sleep(time.Duration(slowdown-1) * time.Since(startTime))
			sendSignal(syscall.SIGCONT)
		}
	})
	stop = func() { cancel(); goroutines.Wait() }
	tb.Cleanup(stop)
	return stop
}
