package phonenet

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/udp"
)

// readSocket models a portal that handles a datagram per millisecond, for 20 s. A datagram arrives per arrivalInterval,
// starting pause before the first read. It returns the number dropped, and the wait of the last one that was handled.
func readSocket(pause, arrivalInterval time.Duration) (dropCount int, lastWait time.Duration) {
	const start = clock.Time(time.Hour)
	var b backlog
	nextArrival := start.Add(-pause)
	for now := start; now < start.Add(20*time.Second); now = max(now, nextArrival) {
		wait := now.Sub(nextArrival)
		count := min(1+int(wait/arrivalInterval), udp.BatchSize)
		nextArrival = nextArrival.Add(time.Duration(count) * arrivalInterval)
		b.recordRead(now, count < udp.BatchSize)
		if b.isStale(now, wait) {
			dropCount += count
		} else {
			now, lastWait = now.Add(time.Duration(count)*time.Millisecond), wait
		}
	}
	return dropCount, lastWait
}

func TestSlowPortalAnswersBeforeAKeepaliveIsRepeated(t *testing.T) {
	dropCount, lastWait := readSocket(0, time.Millisecond/2)
	require.Less(t, lastWait, timing.KeepaliveSchedule[0])
	require.InEpsilon(t, 20_000, dropCount, 0.1, "only the excess may be dropped")
}

func TestBacklogOfAPauseIsNotDropped(t *testing.T) {
	dropCount, lastWait := readSocket(5*time.Second, 10*time.Millisecond)
	require.Zero(t, dropCount)
	require.Zero(t, lastWait)
}

// countingCore counts the packets that a portal gets in time, and those that it gets late.
type countingCore struct {
	Core
	timelyCount, lateCount int
}

func (c *countingCore) HandlePacket(clock.Time, access.Endpoint, []byte) { c.timelyCount++ }

func (c *countingCore) HandleLatePacket(clock.Time, access.Endpoint, []byte, time.Duration) {
	c.lateCount++
}

func TestStaleDatagramsReachThePortalAsLate(t *testing.T) {
	socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	require.NoError(t, err)
	defer socket.Close()
	sender, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(socket.Address))
	require.NoError(t, err)
	defer sender.Close()
	// The kernel starts to take timestamps some time after a socket asks for them.
	require.Eventually(t, func() bool {
		_, _ = sender.Write([]byte{0})
		time.Sleep(20 * time.Millisecond)
		_, wait := socket.Receive()
		return wait >= 10*time.Millisecond
	}, time.Minute, time.Millisecond)
	for range udp.BatchSize {
		_, err := sender.Write([]byte{0})
		require.NoError(t, err)
	}
	time.Sleep(timing.MaxSocketWait * 5 / 4)

	core := &countingCore{}
	source := udpSocket{Socket: socket, owner: &Sockets{core: core, metrics: metrics.NewSet()}}
	source.backlog.startTime = clock.Now().Add(-timing.SocketBacklogTimeout)
	source.ReadInput()
	require.Equal(t, &countingCore{lateCount: udp.BatchSize}, core)
}
