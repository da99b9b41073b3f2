package phonenet

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// setDownlinkLost makes the socket of the latest phone drop all segments, or accept them again.
func (p *testPortal) setDownlinkLost(isLost bool) {
	socket, err := p.phoneSocket.SyscallConn()
	require.NoError(p.t, err)
	require.NoError(p.t, socket.Control(func(descriptor uintptr) {
		if isLost {
			err = dropAllInput(int(descriptor))
		} else {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	}))
	require.NoError(p.t, err)
}

func (p *testPortal) sendInvite() {
	p.Call(p.t.Context(), func() {
		for endpoint := range p.attachments {
			p.SendPacket(endpoint, []byte(strings.Repeat("x", 1000)))
		}
	})
}

// readSocket returns the kernel's record and the unacknowledged size of the only connection.
func (p *testPortal) readSocket() (record unix.TCPInfo, unacknowledgedSize uint32) {
	p.Call(p.t.Context(), func() {
		for c := range p.visitConnections {
			socket := rawSocket{descriptor: c.descriptor}
			record, unacknowledgedSize = getOption[unix.TCPInfo](&socket, unix.TCP_INFO), socket.getQueueSize(unix.SIOCOUTQ)
		}
	})
	return record, unacknowledgedSize
}

// sendKeepalive returns once the portal has read the packet.
func (p *testPortal) sendKeepalive(phone *websocket.Conn) {
	before, _ := p.readSocket()
	require.NoError(p.t, phone.Write(p.t.Context(), websocket.MessageBinary, []byte("keepalive")))
	require.Eventually(p.t, func() bool { after, _ := p.readSocket(); return after.Bytes_received > before.Bytes_received }, time.Minute, time.Millisecond)
	p.Call(p.t.Context(), func() { p.ReadInput() })
}

// sweepUntilInvalidation returns the time that the sweeps represent.
func (p *testPortal) sweepUntilInvalidation() (elapsed time.Duration) {
	for ; p.metrics.GetLossCount("websocket_timed_out") == 0; elapsed += timing.ErasureInterval {
		require.Less(p.t, elapsed, time.Minute)
		p.sweepFor(timing.ErasureInterval)
	}
	return elapsed
}

// setRenewalOffset selects which of the next sweeps renew the socket of the only connection.
func (p *testPortal) setRenewalOffset(offset uint32) {
	p.Call(p.t.Context(), func() {
		for c := range p.visitConnections {
			p.sweep.number = (c.nonce + offset) % sweepsPerRenewal
		}
	})
}

// sweepWithAcknowledgments is sweepFor, but waits after each sweep until the only connection has no unacknowledged bytes.
func (p *testPortal) sweepWithAcknowledgments(duration time.Duration) {
	for range duration / timing.ErasureInterval {
		p.sweepFor(timing.ErasureInterval)
		require.Eventually(p.t, func() bool { _, size := p.readSocket(); return size == 0 }, time.Minute, time.Millisecond)
	}
}

// callSilentPhone returns a phone that has not received its invite.
func callSilentPhone(t *testing.T) (*testPortal, *websocket.Conn) {
	skipOutsideCI(t, CheckSocketRenewal())
	p := startPortal(t, 8)
	phone := p.connectPhone("register")
	require.Eventually(t, func() bool { _, size := p.readSocket(); return size == 0 }, time.Minute, time.Millisecond)
	p.setDownlinkLost(true)
	p.sendInvite()
	return p, phone
}

func requireDisconnection(t *testing.T, phone *websocket.Conn) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, _, err := phone.Read(ctx)
	require.Error(t, err)
	require.NoError(t, ctx.Err())
}

func TestSilentCalleeKeepsAConnectionThatLooksIdle(t *testing.T) {
	p, _ := callSilentPhone(t)
	require.LessOrEqual(t, p.sweepUntilInvalidation(), timing.KeyUpdateTimeout+timing.ErasureInterval)
	record, unacknowledgedSize := p.readSocket()
	require.EqualValues(t, unix.BPF_TCP_ESTABLISHED, record.State)
	require.Zero(t, uint64(unacknowledgedSize+record.Total_retrans+record.Data_segs_out)+record.Bytes_sent+record.Bytes_received)
	p.Call(t.Context(), func() {
		require.Equal(t, 1, p.discardCount)
		for c := range p.visitConnections {
			require.True(t, p.isRenewalTurn(c))
			require.True(t, c.session.EraseHistory())
			require.Zero(t, uint64(c.unerasedSilence)+c.acknowledgedByteCount)
		}
	})
	require.Equal(t, 1, p.sweepFor(time.Minute))
}

func TestNextInviteMakesAPhoneReconnectAfterItsOutage(t *testing.T) {
	p, phone := callSilentPhone(t)
	p.sweepUntilInvalidation()
	p.setDownlinkLost(false)
	p.sendInvite()
	requireDisconnection(t, phone)
}

func TestKeepaliveMakesAPhoneReconnectAfterItsOutage(t *testing.T) {
	p, phone := callSilentPhone(t)
	p.sweepUntilInvalidation()
	p.sendKeepalive(phone)
	require.Equal(t, 1, p.sweepFor(timing.ErasureInterval), "a reset would be lost")
	p.setDownlinkLost(false)
	requireDisconnection(t, phone)
}

func TestKeepaliveDoesNotPostponeTheErasureOfAnUndeliveredInvite(t *testing.T) {
	const delay = timing.KeyUpdateTimeout - timing.CollectionInterval + timing.ErasureInterval
	p, phone := callSilentPhone(t)
	p.sweepFor(delay)
	p.sendKeepalive(phone)
	require.LessOrEqual(t, delay+p.sweepUntilInvalidation(), timing.KeyUpdateTimeout+timing.ErasureInterval)
}

func TestPhoneThatSendsAndReceivesMayDelayItsKeyUpdate(t *testing.T) {
	p := startPortal(t, 8)
	phone := p.connectPhone("register") // It reads no more, as if the request were queued on a thin link.
	for range 2 * timing.KeyUpdateTimeout / timing.ErasureInterval {
		p.sweepFor(timing.ErasureInterval)
		p.sendInvite()
		require.Eventually(t, func() bool { _, size := p.readSocket(); return size == 0 }, time.Minute, time.Millisecond)
		p.sendKeepalive(phone)
	}
	require.Zero(t, p.metrics.GetLossCount("websocket_timed_out"))
}

func TestInvalidationIsNotEarlyAndSparesOtherConnections(t *testing.T) {
	const minimumTimeout = timing.KeyUpdateTimeout - timing.CollectionInterval
	p, _ := callSilentPhone(t)
	p.sweepFor(minimumTimeout)
	require.Zero(t, p.metrics.GetLossCount("websocket_timed_out"))
	other := p.connectPhone("register")
	p.sweepUntilInvalidation()
	require.InDelta(t, 1, p.metrics.GetLossCount("websocket_timed_out"), 0)
	p.Call(t.Context(), func() {
		require.Len(t, p.attachments, 2)
		require.Equal(t, 1, p.discardCount)
	})
	require.True(t, p.isEchoed(other, "keepalive"))
}

// The first invite is acknowledged but not read, as by a frozen phone. The second is sent after a renewal, and is lost.
func TestInviteThatIsLostDuringAnOverdueKeyUpdateIsErased(t *testing.T) {
	skipOutsideCI(t, CheckSocketRenewal())
	for renewalOffset := range sweepsPerRenewal {
		p := startPortal(t, 8)
		p.connectPhone("register")
		p.setRenewalOffset(renewalOffset)
		p.sendInvite()
		p.sweepWithAcknowledgments(timing.KeyUpdateTimeout - timing.ErasureInterval)
		p.setDownlinkLost(true)
		p.sendInvite()
		p.sweepFor(timing.KeyUpdateTimeout + timing.ErasureInterval)
		_, unacknowledgedSize := p.readSocket()
		require.Zero(t, unacknowledgedSize, "the socket still holds the invite: renewalOffset=%d", renewalOffset)
	}
}
