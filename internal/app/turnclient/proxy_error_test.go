package turnclient

import (
	"context"
	"net"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
)

func TestErrorOmitsAPasswordThatParsesAsTheHostOfTheProxy(t *testing.T) {
	dialer := Dialer{
		getProxy: func(*url.URL) (*url.URL, error) { return url.Parse("http://user:a@secret/b@proxy.invalid") },
		dialSocket: func(_ context.Context, _, address string) (net.Conn, error) {
			return nil, &net.DNSError{Name: address, Err: "no such host"}
		},
	}
	_, err := Allocate(t.Context(), client.ICEServer{URL: "turns:server.invalid"}, dialer)
	require.ErrorContains(t, err, "HTTPS_PROXY: it is not a valid URL")
	require.NotContains(t, err.Error(), "secret")
}
