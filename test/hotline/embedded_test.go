package hotline

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// runEmbedded runs an instance in the test's process, where its sockets and its storage can be replaced.
func (f *fixture) runEmbedded(config hotline.Config) *hotline.Hotline {
	book, err := contacts.Open(config.Profile)
	require.NoError(f.tb, err)
	config.Config = queue.Config{MaxWaiting: 10, RingTimeout: timing.DefaultOperatorRingTimeout}
	config.Contacts, config.Logger, config.ReportRole = book, slog.New(slog.DiscardHandler), func(hotline.Role) {}
	instance, err := hotline.Open(config, nil)
	require.NoError(f.tb, err)
	result := make(chan error, 1)
	go func() { result <- instance.Run(f.tb.Context()) }()
	f.tb.Cleanup(func() {
		require.NoError(f.tb, <-result)
		require.NoError(f.tb, instance.Close())
	})
	return instance
}

func waitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	require.Eventually(tb, condition, localphonetest.Timeout, 50*time.Millisecond, "timeout before %s", description)
}

func waitUntilHealthy(tb testing.TB, instance *hotline.Hotline, role hotline.Role) {
	tb.Helper()
	waitUntil(tb, "a healthy "+string(role)+" instance", func() bool {
		status := instance.GetStatus()
		return status.Role == role && status.FindProblem() == ""
	})
}

// delayedSocket sends each datagram after delay.
type delayedSocket struct {
	net.PacketConn
	delay time.Duration
}

func (s delayedSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	packet = bytes.Clone(packet)
	time.AfterFunc(s.delay, func() { _, _ = s.PacketConn.WriteTo(packet, destination) })
	return len(packet), nil
}

func getDelayedOptions(roundTrip time.Duration) client.Options {
	return client.Options{
		ListenPacket: func() (net.PacketConn, error) {
			socket, err := net.ListenUDP("udp", nil)
			return delayedSocket{socket, roundTrip}, err
		},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, os.ErrPermission },
	}
}
