package phonenet

import (
	"context"
	"crypto/tls"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/wss"
)

// handshake is an accepted connection without a TLS session. It implements wss.Scheduler.
type handshake struct {
	membership
	socket *os.File
	budget *cpuBudget
	ctx    context.Context
	cancel context.CancelFunc
	// A responder repeats reply for each SYN with flowID. Once the acceptor has the handshake, its mutex guards both.
	flowID uint64
	reply  segmentReply
}

// establishedSocket is the result of a handshake. It is valid only until the acceptor's callback returns.
type establishedSocket struct {
	descriptor int
	session    *wss.Session
	source     uint8
}

// establishSession passes the result to adopt, and then erases it. It serves the website to a visitor of an unlisted portal instead.
func (a *acceptor) establishSession(h *handshake, selectCertificate wss.CertificateSelector, adopt func(establishedSocket)) (err error) {
	defer h.socket.Close()
	ctx, cancel := context.WithTimeout(h.ctx, timing.WebSocketSetupTimeout)
	defer cancel()
	var session *wss.Session
	var visitor *tls.Conn
	if a.website == nil {
		session, err = wss.Handshake(ctx, h.socket, selectCertificate, h)
	} else {
		session, visitor, err = wss.HandshakeUnlisted(ctx, h.socket, selectCertificate, h, *a.secretPath.Load())
	}
	if err != nil {
		return err
	} else if visitor != nil {
		return a.website.serveVisitor(h, visitor)
	}
	defer func() { *session = wss.Session{} }()
	return useDescriptor(h.socket, func(descriptor int) error {
		adopt(establishedSocket{descriptor, session, h.source})
		return nil
	})
}

// Acquire fails if the phone has given up meanwhile, as it does when another portal answers its probe.
func (h *handshake) Acquire() error {
	if err := h.budget.acquire(h.ctx); err != nil {
		return err
	}
	err := useDescriptor(h.socket, func(descriptor int) error {
		if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0); count > 0 {
			return io.EOF
		}
		return nil
	})
	if err != nil {
		h.Release()
	}
	return err
}

func (h *handshake) Release() { h.budget.release() }

// cpuBudget runs handshakes one at a time, in at most half of the time of the thread that also forwards
// frames. Their rate therefore follows the machine and the certificate.
type cpuBudget struct {
	// lock guards the fields below, and serves its waiters in order.
	lock      chan struct{}
	startTime time.Time
	// balanceTime is when the pauses so far will equal the work so far.
	balanceTime time.Time
}

func newCPUBudget() cpuBudget { return cpuBudget{lock: make(chan struct{}, 1)} }

func (b *cpuBudget) acquire(ctx context.Context) error {
	select {
	case b.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	// The allowance absorbs the millisecond resolution of runtime timers.
	time.Sleep(time.Until(b.balanceTime.Add(-timing.DeliverySlice)))
	b.startTime = time.Now()
	if b.startTime.After(b.balanceTime) {
		b.balanceTime = b.startTime
	}
	return nil
}

func (b *cpuBudget) release() {
	b.balanceTime = b.balanceTime.Add(2 * min(time.Since(b.startTime), timing.MaxTLSHandshakeCost))
	<-b.lock
}
