// Package proxyurl holds what a phone's WebSockets and TURN connections need to know about HTTPS_PROXY.
package proxyurl

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"syscall"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// ErrIgnored reports a value of HTTPS_PROXY that does not parse.
var ErrIgnored = errors.New("HTTPS_PROXY is ignored: " + invalidURLReason)

const invalidURLReason = "it is not a valid URL; remove spaces, and percent-encode its password"

// CountExtraRoundTrips returns the round trips to allow for proxy beyond those of an http:// proxy. A nil proxy has none.
func CountExtraRoundTrips(proxy *url.URL) int {
	if proxy == nil || proxy.Scheme == "http" {
		return 0
	}
	return timing.ProxyHandshakeRoundTrips
}

// StatusError is the HTTP status with which a proxy has refused a tunnel.
type StatusError int

func (e StatusError) Error() string {
	return fmt.Sprintf("CONNECT has status %d, expected 200", int(e))
}

type redactedError struct {
	reason string
	cause  error
}

func (e *redactedError) Error() string { return "HTTPS_PROXY: " + e.reason }
func (e *redactedError) Unwrap() error { return e.cause }

// RedactError wraps the error of a connection through proxy. Its text has no part of the URL, because a password that
// lacks its percent-encoding parses as the host or port, and nothing that the proxy has sent except its status.
func RedactError(proxy *url.URL, err error) error {
	return &redactedError{describeFailure(proxy, err), err}
}

func describeFailure(proxy *url.URL, err error) string {
	if proxy.Path != "" && proxy.Path != "/" || proxy.RawQuery != "" || proxy.Fragment != "" {
		return invalidURLReason
	}
	if !slices.Contains([]string{"http", "https", "socks5", "socks5h"}, proxy.Scheme) {
		return "its scheme is not http, https, socks5 or socks5h"
	}
	if status, isStatus := errors.AsType[StatusError](err); isStatus {
		return status.Error()
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return errno.Error()
	}
	if errors.As(err, new(*net.DNSError)) {
		return "its host name does not resolve"
	}
	if errors.As(err, new(*tls.CertificateVerificationError)) {
		return "a TLS certificate is not trusted"
	}
	if operation, isOperation := errors.AsType[*net.OpError](err); isOperation && operation.Op == "socks connect" && !operation.Timeout() {
		return "the SOCKS proxy has refused the credentials or the destination"
	}
	return "no connection has opened through it"
}
