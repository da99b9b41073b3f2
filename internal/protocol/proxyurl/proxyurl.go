// Package proxyurl holds what a phone's WebSockets and TURN connections need to know about HTTPS_PROXY.
package proxyurl

import (
	"net/url"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// CountExtraRoundTrips returns the round trips to allow for proxy beyond those of an http:// proxy. A nil proxy has none.
func CountExtraRoundTrips(proxy *url.URL) int {
	if proxy == nil || proxy.Scheme == "http" {
		return 0
	}
	return timing.ProxyHandshakeRoundTrips
}
