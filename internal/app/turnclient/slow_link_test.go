package turnclient

import (
	"context"
	"net"
	"net/url"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestTimeoutsCoverTheRoundTripsOfASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const proxyAddress, serverAddress = "192.0.2.1:3128", "192.0.2.2:5349" // Nothing dials them.
		timeouts := map[string]time.Duration{}
		dialer := Dialer{
			RoundTrip: timing.MaxRoundTrip,
			getProxy:  func(*url.URL) (*url.URL, error) { return url.Parse("http://" + proxyAddress) },
			dialSocket: func(ctx context.Context, _, address string) (net.Conn, error) {
				deadline, _ := ctx.Deadline()
				timeouts[address] = time.Until(deadline)
				return nil, syscall.ECONNREFUSED
			},
		}
		_, err := Allocate(t.Context(), client.ICEServer{URL: "turns:" + serverAddress}, dialer)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		require.Greater(t, timeouts[proxyAddress], 2*dialer.RoundTrip)
		require.Greater(t, timeouts[serverAddress], 5*dialer.RoundTrip)
	})
}

func TestTimeoutsCoverTheHandshakeOfASOCKSProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const proxyAddress, serverURL = "192.0.2.1:1080", "turns:192.0.2.2:5349" // Nothing dials them.
		timeouts := map[string]time.Duration{}
		dialer := Dialer{
			RoundTrip: timing.MaxRoundTrip,
			getProxy:  func(*url.URL) (*url.URL, error) { return url.Parse("socks5://user:secret@" + proxyAddress) },
			dialSocket: func(ctx context.Context, _, address string) (net.Conn, error) {
				deadline, _ := ctx.Deadline()
				timeouts[address] = time.Until(deadline)
				return nil, syscall.ECONNREFUSED
			},
		}
		_, err := Allocate(t.Context(), client.ICEServer{URL: serverURL}, dialer)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		require.Greater(t, timeouts[proxyAddress], 4*dialer.RoundTrip, "TCP, the negotiation, the password and the request")
		require.Greater(t, dialer.GetRequestTimeout(serverURL), 7*dialer.RoundTrip, "also TLS and the allocation")
	})
}
