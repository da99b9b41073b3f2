package client_test

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// thinSocket delivers datagrams no faster than bitRate.
type thinSocket struct {
	net.PacketConn
	bitRate float64
}

const ipAndUDPHeaderSize = 28

func (s thinSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, source, err := s.PacketConn.ReadFrom(buffer)
	delay, _ := new(bottleneck.Queue).Enqueue(0, size+ipAndUDPHeaderSize, 0, s.bitRate)
	<-time.After(delay)
	return size, source, err
}

func getSlowLinkOptions(roundTrip time.Duration, bitRate float64) client.Options {
	link, startTime := new(accessNetwork), time.Now()
	var mutex sync.Mutex
	var uplink bottleneck.Queue
	link.setFilter(func(packet []byte, _ netip.AddrPort) (time.Duration, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		delay, isQueued := uplink.Enqueue(time.Since(startTime), len(packet)+ipAndUDPHeaderSize, 16<<10, bitRate)
		return delay + roundTrip, isQueued
	})
	return client.Options{DialContext: refuseTCP, ListenPacket: func() (net.PacketConn, error) {
		socket, err := link.getOptions().ListenPacket()
		return thinSocket{socket, bitRate}, err
	}}
}

func TestSlowAccessLink(t *testing.T) {
	t.Parallel()
	network, _ := startRegions(t, 3)
	for name, options := range map[string]client.Options{
		"3 s round trip":     getSlowLinkOptions(3*time.Second, 0),
		"20 kbit per second": getSlowLinkOptions(300*time.Millisecond, 20_000),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			alice, startTime := localphonetest.LogIn(t, network, "Alice", client.Options{}), time.Now()
			bob := localphonetest.LogIn(t, network, "Bob", options)
			t.Logf("the first login took %s", time.Since(startTime))
			completeCall(t, alice, bob, 1500)
			completeCall(t, bob, alice, 1500)
			require.False(t, getStatus(bob).IsLinkTooSlow)
		})
	}
	t.Run("4 s round trip", func(t *testing.T) {
		t.Parallel()
		phone := localphonetest.StartPhone(t, localphonetest.NewProfile(t, network, "Bob"), getSlowLinkOptions(4*time.Second, 0))
		runInBackground(t.Context(), phone.Login)
		waitForStatus(t, phone, func(status client.Status) bool { return status.IsLinkTooSlow })
	})
}

// copyWithDelay delays each byte, and does not limit the rate.
func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type segment struct {
		data    []byte
		dueTime time.Time
	}
	queue := make(chan segment, 4096)
	defer close(queue)
	go func() {
		defer destination.Close()
		for next := range queue {
			<-time.After(time.Until(next.dueTime))
			_, _ = destination.Write(next.data)
		}
	}()
	for buffer := make([]byte, 16<<10); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		queue <- segment{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
	}
}

func TestWebSocketOnSlowAccessLink(t *testing.T) {
	t.Parallel()
	const roundTrip = 3400 * time.Millisecond
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
	require.NoError(t, bob.Close())
	link.setFilter(dropAll)
	options := link.getOptions()
	options.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		<-time.After(roundTrip)
		remote, err := (&net.Dialer{Control: client.ConfigureTCPSocket}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		local, forwarded := net.Pipe()
		go copyWithDelay(remote, forwarded, roundTrip/2)
		go copyWithDelay(forwarded, remote, roundTrip/2)
		return local, nil
	}
	bob.Phone = localphonetest.StartPhone(t, bob.Profile, options)
	require.NoError(t, bob.Login(localphonetest.NewContext(t)))
	completeCall(t, bob, alice, 10)
}
