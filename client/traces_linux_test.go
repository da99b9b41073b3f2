package client_test

import (
	"context"
	"io"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/router/phonenet"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// dialThroughForwarder returns a socket whose peer is a new TCP forwarder to address, like a load balancer's.
func dialThroughForwarder(_ context.Context, network, address string) (net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		defer listener.Close()
		downstream, err := listener.Accept()
		if err != nil {
			return
		}
		defer downstream.Close()
		if upstream, err := net.Dial(network, address); err == nil {
			go func() { _, _ = io.Copy(upstream, downstream); _ = upstream.Close() }()
			_, _ = io.Copy(downstream, upstream)
		}
	}()
	return net.Dial("tcp", listener.Addr().String())
}

func TestPhoneIsToldOfAnUndeclaredProxy(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	direct := client.Options{ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission }}
	proxied := direct
	proxied.DialContext = dialThroughForwarder
	require.True(t, getStatus(localphonetest.LogIn(t, network, "Alice", proxied)).IsTraceable)
	require.Equal(t, phonenet.CheckSocketRenewal() != nil, getStatus(localphonetest.LogIn(t, network, "Bob", direct)).IsTraceable)
}
