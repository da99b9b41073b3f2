package turnclient

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"net/url"
	"time"

	"golang.org/x/net/http/httpproxy"

	"github.com/vanterra/mist/internal/protocol/nat64"
	"github.com/vanterra/mist/internal/protocol/proxyurl"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Dialer connects to TURN servers. The zero value does so directly.
type Dialer struct {
	// LocalAddress, if valid, is the source of every connection.
	LocalAddress netip.Addr
	// RoundTrip is that of the access link. It extends the timeouts.
	RoundTrip time.Duration
	// OnResponse, unless nil, is called whenever the server has sent data. The calls may be concurrent.
	OnResponse func()

	// getProxy, unless nil, returns the proxy for TCP and TLS, or nil.
	getProxy func(target *url.URL) (*url.URL, error)
	// proxyURL, unless nil, is the proxy that selectProxy has set for one server.
	proxyURL *url.URL
	// resolver, unless nil, finds the NAT64 prefix.
	resolver *net.Resolver
	// dialSocket, unless nil, replaces net.Dialer.
	dialSocket func(ctx context.Context, network, address string) (net.Conn, error)
}

// NewPhoneDialer returns a Dialer that uses HTTPS_PROXY and NAT64, as a phone does for its portals.
func NewPhoneDialer(localAddress netip.Addr) Dialer {
	return Dialer{LocalAddress: localAddress, getProxy: httpproxy.FromEnvironment().ProxyFunc(), resolver: net.DefaultResolver}
}

// GetRequestTimeout returns the timeout of the first request that Allocate makes at serverURL, including its connection.
func (d Dialer) GetRequestTimeout(serverURL string) time.Duration {
	d, _ = d.selectProxy(serverURL) // Allocate reports the error.
	return d.getAllocationTimeout()
}

// GetResponseTimeout returns the time in which Allocate causes the first call of OnResponse, if the server at serverURL runs.
func (d Dialer) GetResponseTimeout(serverURL string) time.Duration {
	d, _ = d.selectProxy(serverURL) // Allocate reports the error.
	return timing.TURNResponseTimeout + d.getAccessDelay(timing.TURNResponseRoundTrips)
}

func (d Dialer) getAllocationTimeout() time.Duration {
	return timing.TURNAllocationTimeout + d.getAccessDelay(timing.TURNAllocationRoundTrips)
}

func (d Dialer) getAccessDelay(roundTripCount int) time.Duration {
	return time.Duration(roundTripCount+proxyurl.CountExtraRoundTrips(d.proxyURL)) * d.RoundTrip
}

func (d Dialer) reportResponse() {
	if d.OnResponse != nil {
		d.OnResponse()
	}
}

// observedConn reports the TLS handshake, which precedes the first TURN message by a round trip or two.
type observedConn struct {
	net.Conn
	reportResponse func()
}

func (c observedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.reportResponse()
	}
	return size, err
}

func (d Dialer) dialServer(ctx context.Context, serverURL string) (net.Conn, error) {
	endpoint, err := topology.ParseTURNURL(serverURL)
	if err != nil {
		return nil, err
	}
	if endpoint.Transport == "udp" {
		return d.DialContext(ctx, "udp", endpoint.GetAddress())
	}
	connection, err := d.dialStream(ctx, endpoint.GetAddress())
	if err != nil || endpoint.Transport != "tls" {
		return connection, err
	}
	return startTLS(ctx, observedConn{connection, d.reportResponse}, endpoint.GetAddress())
}

func (d Dialer) dialStream(ctx context.Context, address string) (net.Conn, error) {
	if d.proxyURL == nil {
		return d.DialContext(ctx, "tcp", address)
	}
	ctx, cancel := context.WithTimeout(ctx, d.getAllocationTimeout()/2)
	defer cancel()
	connection, err := d.dialThroughProxy(ctx, d.proxyURL, address)
	if err != nil {
		return nil, proxyurl.RedactError(d.proxyURL, err)
	}
	return connection, nil
}

// selectProxy returns a copy of d whose proxyURL is set if the connection to serverURL has a proxy.
func (d Dialer) selectProxy(serverURL string) (Dialer, error) {
	endpoint, err := topology.ParseTURNURL(serverURL)
	if err == nil && d.getProxy != nil && endpoint.Transport != "udp" {
		d.proxyURL, err = d.getProxy(&url.URL{Scheme: "https", Host: endpoint.GetAddress()})
	}
	return d, err
}

// DialContext connects without a proxy, through NAT64 if address needs it. DNS64 covers host names.
func (d Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	dial := d.dialSocket
	if dial == nil {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: d.LocalAddress.AsSlice()}}
		if network == "udp" {
			dialer.LocalAddr = &net.UDPAddr{IP: d.LocalAddress.AsSlice()}
		}
		dial = dialer.DialContext
	}
	connection, err := dial(ctx, network, address)
	if destination, _ := netip.ParseAddrPort(address); d.resolver != nil && nat64.IsNeeded(destination.Addr(), err) {
		if prefix, found := nat64.LookUpPrefix(ctx, d.resolver); found {
			return dial(ctx, network, nat64.EmbedAddress(prefix, destination).String())
		}
	}
	return connection, err
}

// Dial completes the interface that the SOCKS client requires.
func (d Dialer) Dial(network, address string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, address)
}

// startTLS verifies the host of address, and closes connection if it fails.
func startTLS(ctx context.Context, connection net.Conn, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address) // The dial has parsed it.
	secured := tls.Client(connection, &tls.Config{ServerName: host})
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return secured, nil
}
