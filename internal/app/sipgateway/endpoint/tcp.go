package endpoint

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	maxConnectionCount    = 64
	maxQueuedMessageCount = 256
	readBufferSize        = 16 << 10

	// The keepalive of RFC 5626, 3.5.1.
	keepalivePing = "\r\n\r\n"
	keepalivePong = "\r\n"
)

// connection is a TCP connection, which may still be connecting.
type connection struct {
	address netip.AddrPort
	queue   chan []byte
	close   context.CancelFunc
	// isAuthenticated protects the connection from eviction. Endpoint.mutex guards it.
	isAuthenticated bool
}

func (c *connection) queueData(data []byte) {
	select {
	case c.queue <- data:
	default:
		c.close()
	}
}

func (e *Endpoint) acceptConnections() {
	for {
		socket, err := e.tcp.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // For example, no file descriptor is free.
			time.Sleep(timing.SIPSocketRetryInterval)
			continue
		}
		e.mutex.Lock()
		c := e.addConnection(netip.MustParseAddrPort(socket.RemoteAddr().String()), socket)
		e.mutex.Unlock()
		if c == nil {
			_ = socket.Close()
		}
	}
}

// getConnection returns the connection of flow, else one to its ListenPort, else nil.
func (e *Endpoint) getConnection(flow Flow) *connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	listenAddress := netip.AddrPortFrom(flow.Address.Addr(), flow.ListenPort)
	for _, address := range []netip.AddrPort{flow.Address, listenAddress} {
		for _, c := range slices.Backward(e.connections) {
			if c.address == address {
				c.isAuthenticated = c.isAuthenticated || flow.ListenPort != 0
				return c
			}
		}
	}
	if flow.ListenPort == 0 || listenAddress == e.address {
		return nil
	}
	return e.addConnection(listenAddress, nil)
}

// addConnection connects to address if socket is nil. It returns nil after Close. The caller holds e.mutex.
func (e *Endpoint) addConnection(address netip.AddrPort, socket net.Conn) *connection {
	if e.isClosed {
		return nil
	}
	if len(e.connections) == maxConnectionCount {
		index := max(0, slices.IndexFunc(e.connections, func(c *connection) bool { return !c.isAuthenticated }))
		e.connections[index].close()
		e.connections = slices.Delete(e.connections, index, index+1)
	}
	ctx, cancel := context.WithCancel(context.Background())
	c := &connection{address: address, queue: make(chan []byte, maxQueuedMessageCount), close: cancel, isAuthenticated: socket == nil}
	e.connections = append(e.connections, c)
	e.goroutines.Go(func() { e.runConnection(ctx, c, socket) })
	return c
}

func (e *Endpoint) removeConnection(c *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.connections = slices.DeleteFunc(e.connections, func(other *connection) bool { return other == c })
	c.close()
}

func (e *Endpoint) runConnection(ctx context.Context, c *connection, socket net.Conn) {
	defer e.removeConnection(c)
	if socket == nil {
		dialer := net.Dialer{Timeout: timing.SIPResponseTimeout, LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(e.address.Addr(), 0))}
		var err error
		socket, err = dialer.DialContext(ctx, "tcp", c.address.String())
		if err != nil {
			return
		}
	}
	defer socket.Close()
	e.goroutines.Go(func() {
		defer e.removeConnection(c)
		readStream(socket, func() { c.queueData([]byte(keepalivePong)) }, func(message sip.Message, err error) {
			e.handleMessage(message, err, Flow{Transport: TCP, Address: c.address})
		})
	})
	c.writeQueue(ctx, socket)
}

// writeQueue returns after a failed write, or once ctx has ended and the data queued until then is written.
func (c *connection) writeQueue(ctx context.Context, socket net.Conn) {
	for isOpen := true; isOpen; {
		var buffers net.Buffers
		select {
		case data := <-c.queue:
			buffers = append(buffers, data)
		case <-ctx.Done():
			isOpen = false
		}
		for range len(c.queue) {
			buffers = append(buffers, <-c.queue)
		}
		_ = socket.SetWriteDeadline(time.Now().Add(timing.SIPResponseTimeout))
		if _, err := buffers.WriteTo(socket); err != nil {
			return
		}
	}
}

// readStream returns at the end of reader, or after an error that leaves the next message's start unknown.
func readStream(reader io.Reader, handlePing func(), handleMessage func(sip.Message, error)) {
	stream, buffer := newParser().NewSIPStream(), make([]byte, readBufferSize)
	defer stream.Close()
	for {
		message, _, err := stream.ParseNext()
		if !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, io.EOF) {
			handleMessage(message, err)
			if err != nil && (!errors.Is(err, sip.ErrMessageTooLarge) || !skipBody(reader, stream, message)) {
				return
			}
			continue
		}
		size, err := reader.Read(buffer)
		if err != nil {
			return
		}
		if message == nil && stream.Buffer().Len() == 0 {
			stream.Reset() // The parser counts earlier keepalives toward the size of the next message.
			if string(buffer[:size]) == keepalivePing {
				handlePing()
			}
		}
		_, _ = stream.Write(buffer[:size])
	}
}

// skipBody discards the body of message, whose headers stream has consumed, and reports success.
func skipBody(reader io.Reader, stream *sip.ParserStream, message sip.Message) bool {
	if message == nil || message.ContentLength() == nil {
		return false
	}
	_, err := io.CopyN(io.Discard, io.MultiReader(stream.Buffer(), reader), int64(*message.ContentLength()))
	stream.Discard(0)
	return err == nil
}
