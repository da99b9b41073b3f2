package phonenet

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// websiteRequestsPerSecond keeps a flood of requests to a small share of the thread that also forwards frames.
const websiteRequestsPerSecond = 500

// website is what an unlisted portal serves to every client that lacks its secret. Package net/http answers them, so that nothing
// distinguishes the responses from those of any other server that uses it.
type website struct {
	directory http.Dir
	limiter   *rate.Limiter
}

// EnableWebsite makes the portal an unlisted one, which serves the files of directory, or only the status 404 if that does not exist.
// It must be called between ListenWebSocket and ServeWebSocket, as must the first SetPortalEntry.
func (s *Sockets) EnableWebsite(directory string) {
	s.webSockets.acceptor.website = &website{http.Dir(directory), rate.NewLimiter(websiteRequestsPerSecond, websiteRequestsPerSecond)}
}

func (w *website) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	time.Sleep(w.limiter.Reserve().Delay())
	http.FileServer(w.directory).ServeHTTP(response, request)
}

// serveVisitor returns when visitor, which is the connection of h, is closed. It keeps its entry among the handshakes, which bounds their number.
func (w *website) serveVisitor(h *handshake, visitor net.Conn) error {
	// A visitor is no phone, and must get an orderly close and the whole response.
	if err := useDescriptor(h.socket, func(descriptor int) error {
		return unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, new(unix.Linger))
	}); err != nil {
		return err
	}
	defer context.AfterFunc(h.ctx, func() { _ = h.socket.Close() })()
	listener := &visitorListener{visitor: visitor}
	listener.served.Add(1)
	server := &http.Server{
		Handler: w, ErrorLog: log.New(io.Discard, "", 0),
		ReadTimeout: timing.WebSocketSetupTimeout, WriteTimeout: timing.WebsiteTimeout, IdleTimeout: timing.WebsiteTimeout,
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				listener.served.Done()
			}
		},
	}
	_ = server.Serve(listener) // It always ends with the listener's error.
	return nil
}

// visitorListener yields one connection, and fails once that has been served.
type visitorListener struct {
	visitor net.Conn
	served  sync.WaitGroup
}

func (l *visitorListener) Accept() (visitor net.Conn, _ error) {
	if visitor, l.visitor = l.visitor, nil; visitor != nil {
		return visitor, nil
	}
	l.served.Wait()
	return nil, net.ErrClosed
}

func (*visitorListener) Close() error   { return nil }
func (*visitorListener) Addr() net.Addr { return new(net.TCPAddr) }
