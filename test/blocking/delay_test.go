package blocking

import (
	"os"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// createDelayedLink joins the new TUN interfaces "country" and "uplink". Not every kernel has netem.
func (n *network) createDelayedLink(roundTrip time.Duration) {
	outside, inside := n.openTUN("country"), n.openTUN("uplink")
	go forwardPackets(outside, inside, roundTrip/2)
	go forwardPackets(inside, outside, roundTrip/2)
}

func (n *network) openTUN(name string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(n.tb, err)
	request, err := unix.NewIfreq(name)
	require.NoError(n.tb, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	require.NoError(n.tb, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	device := os.NewFile(uintptr(descriptor), name)
	n.tb.Cleanup(func() { _ = device.Close() })
	return device
}

// forwardPackets keeps their order, and returns when source is closed.
func forwardPackets(source, destination *os.File, delay time.Duration) {
	type delayedPacket struct {
		data     []byte
		sendTime time.Time
	}
	queue := make(chan delayedPacket, 4096)
	defer close(queue)
	go func() {
		for packet := range queue {
			time.Sleep(time.Until(packet.sendTime))
			_, _ = destination.Write(packet.data) // A failure is a loss.
		}
	}()
	for {
		buffer := make([]byte, 1500)
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		queue <- delayedPacket{buffer[:size], time.Now().Add(delay)}
	}
}
