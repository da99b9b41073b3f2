package phonenet

import (
	"encoding/binary"
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/erasure"
	"github.com/vanterra/mist/internal/router/poll"
	"github.com/vanterra/mist/internal/router/wss"
)

// maxBacklog bounds the output beyond a full send buffer. Packets stop at the first such byte, so only a
// peer that pings without reading reaches it.
const maxBacklog = 2 * batchSize

// connection is one WebSocket. It implements wss.Driver. At rest it holds no address, time or count.
type connection struct {
	membership
	owner      *webSockets
	session    wss.Session
	descriptor int
	// nonce tells the users of one descriptor apart, and fixes when the sweeps serve the connection.
	nonce   uint32
	backlog erasure.Buffer
	// hasFailed reports that the stream has lost output or timed out. The next read or sweep closes the connection.
	hasFailed bool
	// isRenewalDue reports that the periodic renewal has yet to find the socket idle.
	isRenewalDue bool
	// isOutputSuspended drops packets from the renewal that has found a key update overdue, until the response or the timeout.
	isOutputSuspended bool

	// isAttached and isRegistered describe the attachments that used the connection at the last markAttachedConnections.
	isAttached, isRegistered bool
	// The silence so far in each of the two states that time out. Each is zero outside its state. A negative value extends the timeout.
	unerasedSilence, unattachedSilence time.Duration
	// acknowledgedByteCount is the socket's count at the last sweep that left the connection unerased, and otherwise zero.
	acknowledgedByteCount uint64
}

// getEndpoint returns the core's name for the connection. The source bucket takes the position of an
// IPv6 /64, by which the core shares its capacity.
func (c *connection) getEndpoint() access.Endpoint {
	endpoint := access.Endpoint{IP: [16]byte{1, c.source}, Transport: access.TransportWebSocket}
	binary.BigEndian.PutUint32(endpoint.IP[8:], c.nonce)
	binary.BigEndian.PutUint32(endpoint.IP[12:], uint32(c.descriptor))
	return endpoint
}

func getNonce(endpoint *access.Endpoint) uint32 { return binary.BigEndian.Uint32(endpoint.IP[8:]) }

func getDescriptor(endpoint *access.Endpoint) int {
	return int(binary.BigEndian.Uint32(endpoint.IP[12:]))
}

func (c *connection) HandleMessage(packet []byte) {
	c.unattachedSilence = 0
	c.isOutputSuspended = c.isOutputSuspended && c.session.IsAwaitingKeyUpdate()
	c.owner.core.HandlePacket(clock.Now(), c.getEndpoint(), packet)
}

// extendTimeout keeps an unattached connection open while its phone obeys the retry_after in packet, if there is one. A second
// TLS handshake would add to the overload that has caused it.
func (c *connection) extendTimeout(packet []byte) {
	var reply access.Packet
	if !c.isAttached && reply.Parse(packet) && reply.Kind == access.PacketCookie {
		c.unattachedSilence = -min(reply.RetryAfter*3/2, timing.MaxWebSocketExtension)
	}
}

func (c *connection) WriteRecord(record []byte) {
	w := c.owner
	if w.batchConnection != c || len(w.batch)+len(record) > cap(w.batch) {
		w.FlushOutput()
	}
	w.batchConnection, w.batch = c, append(w.batch, record...)
}

// writeOutput sends the backlog and then data, and keeps what the socket does not take.
func (c *connection) writeOutput(data []byte) {
	if c.hasFailed {
		return
	}
	wasBlocked := c.backlog.Len() > 0
	data = c.backlog.Join(data)
	count, err := poll.WriteStream(c.descriptor, data)
	c.backlog.Keep(data[count:])
	if isBlocked := c.backlog.Len() > 0; err == nil && isBlocked != wasBlocked {
		err = c.watchSocket(unix.EPOLL_CTL_MOD)
	}
	if err != nil || c.backlog.Len() > maxBacklog {
		// The session may be in use further up the stack. The shutdown makes the socket readable.
		c.hasFailed = true
		_ = unix.Shutdown(c.descriptor, unix.SHUT_RD)
	}
}

func (c *connection) watchSocket(operation int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(c.descriptor)}
	if c.backlog.Len() > 0 {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(c.owner.epoll, operation, c.descriptor, &event)
}

// advanceTimers runs once per timing.ErasureInterval, and reports whether the connection may stay. The
// core times out an attached phone, so that nothing here dates its last packet.
func (c *connection) advanceTimers() bool {
	c.unerasedSilence += timing.ErasureInterval
	c.unattachedSilence += timing.ErasureInterval
	if c.session.EraseHistory() && c.backlog.Len() == 0 {
		c.unerasedSilence, c.acknowledgedByteCount = 0, 0
	} else {
		c.acknowledgedByteCount = getAcknowledgedByteCount(c.descriptor)
	}
	if c.isAttached {
		c.unattachedSilence = 0
	}
	return c.unattachedSilence <= timing.UnattachedWebSocketTimeout && (c.session.IsUpgraded() || c.unerasedSilence <= timing.KeyUpdateTimeout)
}

// receiveBytes passes data to the session. Input restarts the timeout of a key update only if the phone is also receiving,
// since the request may be queued behind a description on a thin link. A keepalive alone does not show that.
func (c *connection) receiveBytes(data []byte) error {
	wasUpgraded := c.session.IsUpgraded()
	err := c.session.Receive(data)
	if !wasUpgraded && c.session.IsUpgraded() {
		c.unattachedSilence = 0
	}
	if err != nil && !errors.Is(err, io.EOF) {
		c.owner.metrics.CountDrop("websocket_bad_request")
	}
	switch {
	case errors.Is(err, wss.ErrInvalidRecord) && c.isAttached && c.owner.canRenewSockets && c.session.IsUpgraded():
		// This follows invalidateConnection. TCP repeats the rejection, whereas a reset could be lost.
		c.session.RejectStream()
		return nil
	case !c.session.IsAwaitingKeyUpdate() || getAcknowledgedByteCount(c.descriptor) != c.acknowledgedByteCount:
		c.unerasedSilence, c.isOutputSuspended = 0, false
	}
	return err
}
