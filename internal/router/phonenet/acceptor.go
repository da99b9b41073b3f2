package phonenet

import (
	"context"
	"errors"
	"hash/maphash"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/router/erasure"
	"github.com/vanterra/mist/internal/router/wss"
)

const (
	// maxHandshakes is about a second of work, and takes up to 100 MiB.
	maxHandshakes = 1024
	// acceptsPerSecond empties Linux's default listen queue in a second, so that excess connections are
	// shed by source and not by timeout. The burst bounds the delay of the event loop.
	acceptsPerSecond = 4096
	acceptBurstSize  = 32
)

// acceptor turns TCP connections into TLS sessions. It uses raw descriptors, because a net.Conn copies
// the peer's address to the heap.
type acceptor struct {
	listener *os.File
	// responders is empty if the kernel performs the TCP handshakes.
	responders []*responder
	metrics    *metrics.Set
	seed       maphash.Seed
	budget     cpuBudget
	policy     atomic.Pointer[tracePolicy]
	// website is nil unless the portal is unlisted. It then opens WebSockets only at secretPath.
	website    *website
	secretPath atomic.Pointer[string]

	mutex      sync.Mutex
	handshakes pool[*handshake]
}

// acceptFrame is deeper than the calls that handle a peer's address.
type acceptFrame [16 << 10]byte

// newAcceptor leaves the TCP handshakes to the kernel unless canRenewSockets is set.
func newAcceptor(address netip.AddrPort, canRenewSockets bool, metricSet *metrics.Set) (*acceptor, error) {
	prepare := configureSocket
	if canRenewSockets {
		prepare = dropAllInput
	}
	listener, boundAddresses, err := listenTCP(address, prepare)
	if err != nil {
		return nil, err
	}
	a := &acceptor{listener: listener, metrics: metricSet, seed: maphash.MakeSeed(), budget: newCPUBudget()}
	if !canRenewSockets {
		return a, nil
	}
	for _, bound := range boundAddresses {
		r, err := newResponder(a, bound)
		if err != nil {
			a.closeListeners()
			return nil, err
		}
		a.responders = append(a.responders, r)
	}
	return a, nil
}

func (a *acceptor) closeListeners() {
	for _, r := range a.responders {
		_ = r.segments.Close()
	}
	_ = a.listener.Close()
}

// useDescriptor calls operation with the descriptor of file, which File.Fd could make blocking.
func useDescriptor(file *os.File, operation func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) { err = operation(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// serveConnections passes each established connection to adopt. It returns when ctx and every handshake have ended.
func (a *acceptor) serveConnections(ctx context.Context, selectCertificate wss.CertificateSelector, adopt func(establishedSocket)) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	context.AfterFunc(ctx, a.closeListeners)
	limiter := rate.NewLimiter(acceptsPerSecond, acceptBurstSize)
	runAcceptLoop := func(accept func(context.Context) (*handshake, error)) {
		for limiter.Wait(ctx) == nil {
			h, err := accept(ctx)
			if err != nil {
				a.countFailure(err)
				continue
			}
			h.ctx, h.cancel = context.WithCancel(ctx)
			a.addHandshake(h)
			goroutines.Go(func() {
				defer a.removeHandshake(h)
				if a.establishSession(h, selectCertificate, adopt) != nil {
					a.metrics.CountDrop("websocket_handshake_failed")
				}
			})
		}
	}
	for _, r := range a.responders {
		goroutines.Go(func() { runAcceptLoop(r.acceptHandshake) })
	}
	if len(a.responders) == 0 {
		runAcceptLoop(a.acceptFromKernel)
	}
}

func (a *acceptor) countFailure(err error) {
	if errors.Is(err, errWouldKeepTraces) {
		a.metrics.CountRefusal("websocket_keeps_traces")
	} else {
		a.metrics.CountDrop("websocket_accept_failed")
	}
}

// acceptFromKernel waits for a connection on the listener.
func (a *acceptor) acceptFromKernel(context.Context) (h *handshake, err error) {
	erasure.ClearStack[acceptFrame]()
	defer erasure.ClearStack[acceptFrame]()
	connection, err := a.listener.SyscallConn()
	if err != nil {
		return nil, err
	}
	waitErr := connection.Read(func(listenerDescriptor uintptr) bool {
		var name unix.RawSockaddrInet6
		nameSize := uint32(unix.SizeofSockaddrInet6)
		descriptor, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, listenerDescriptor,
			uintptr(unsafe.Pointer(&name)), uintptr(unsafe.Pointer(&nameSize)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		switch {
		case errno != 0:
			err = errno
		case !a.policy.Load().permitsPeer(getSourcePrefix(&name)):
			_, err = unix.Close(int(descriptor)), errWouldKeepTraces
		default:
			h, err = a.newHandshake(int(descriptor), &name), nil
		}
		return errno != unix.EAGAIN
	})
	return h, errors.Join(waitErr, err)
}

// newHandshake takes ownership of descriptor, and keeps only the bucket of peer.
func (a *acceptor) newHandshake(descriptor int, peer *unix.RawSockaddrInet6) *handshake {
	source := uint8(maphash.Bytes(a.seed, getSourcePrefix(peer)))
	return &handshake{membership: membership{source: source}, socket: os.NewFile(uintptr(descriptor), "websocket"), budget: &a.budget}
}

// getSourcePrefix returns the IPv4 address or the IPv6 /64 inside name.
func getSourcePrefix(name *unix.RawSockaddrInet6) []byte {
	switch {
	case name.Family == unix.AF_INET:
		return (*unix.RawSockaddrInet4)(unsafe.Pointer(name)).Addr[:]
	case netip.AddrFrom16(name.Addr).Is4In6():
		return name.Addr[12:]
	}
	return name.Addr[:8]
}

func isIPv4Address(name *unix.RawSockaddrInet6) bool {
	return len(getSourcePrefix(name)) == net.IPv4len
}

func (a *acceptor) addHandshake(h *handshake) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.handshakes.add(h)
	if len(a.handshakes.members) > maxHandshakes {
		a.metrics.CountDrop("websocket_handshake_evicted")
		a.handshakes.removeVictim().cancel()
	}
}

func (a *acceptor) removeHandshake(h *handshake) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.handshakes.remove(h)
	h.cancel()
	h.flowID, h.reply = 0, segmentReply{} // They would link the deadline of the handshake to the connection.
}

// findHandshake returns the handshake with flowID, or nil, and the number of all handshakes.
func (a *acceptor) findHandshake(flowID uint64) (match *handshake, reply segmentReply, handshakeCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, h := range a.handshakes.members {
		if h.flowID == flowID {
			match, reply = h, h.reply
		}
	}
	return match, reply, len(a.handshakes.members)
}
