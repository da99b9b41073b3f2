package turnclient

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/proxy"

	"github.com/vanterra/mist/internal/protocol/proxyurl"
)

const maxProxyResponseSize = 64 << 10

// dialThroughProxy supports the schemes that net/http does for a phone's WebSocket.
func (d Dialer) dialThroughProxy(ctx context.Context, proxyURL *url.URL, address string) (net.Conn, error) {
	defaultPort, isHTTP := map[string]string{"http": "80", "https": "443"}[proxyURL.Scheme]
	if !isHTTP {
		socks, err := proxy.FromURL(proxyURL, d)
		if err != nil {
			return nil, err
		}
		return socks.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	}
	proxyAddress := net.JoinHostPort(proxyURL.Hostname(), cmp.Or(proxyURL.Port(), defaultPort))
	connection, err := d.DialContext(ctx, "tcp", proxyAddress)
	if err == nil && proxyURL.Scheme == "https" {
		connection, err = startTLS(ctx, connection, proxyAddress)
	}
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	err = requestTunnel(connection, proxyURL.User, address)
	if !stop() || err != nil {
		_ = connection.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return connection, nil
}

// requestTunnel discards its read buffer, because a TURN server sends nothing before the first request.
func requestTunnel(connection net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(connection); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, maxProxyResponseSize)), request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode != http.StatusOK {
		return proxyurl.StatusError(response.StatusCode)
	}
	return err
}
