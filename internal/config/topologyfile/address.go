package topologyfile

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

const maxHostNameSize = 253

var (
	// hostNamePattern follows RFC 1123, and also admits the underscores of container names.
	hostNamePattern = regexp.MustCompile(`^(\w([\w-]{0,61}\w)?(\.|$))+$`)
	// numericHostPattern matches a name that ends in a number, or has three of the four parts of an IPv4 address. No top-level domain does.
	numericHostPattern = regexp.MustCompile(`(?i)^(0x[0-9a-f]+|\d+|.*\.\d[^.]*|\d+\.\d+\.\d+\.\w\d*)\.?$`)

	broadcastAddress = netip.MustParseAddr("255.255.255.255")
)

// ValidateAddress checks a host:port that others dial.
func ValidateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf(`%q is not a host and port, such as "192.0.2.1:7400" or "[2001:db8::1]:7400"`, address)
	}
	return validateEndpoint(address, host, port)
}

// validateEndpoint checks the host and the port of text.
func validateEndpoint(text, host, port string) error {
	if err := validateHost(host); err != nil {
		return fmt.Errorf("%q %w", text, err)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("%q has no port from 1 to 65535", text)
	}
	return nil
}

// validateURLEndpoint checks the host and the optional port of a URL that uses TLS by default.
func validateURLEndpoint(text string) error {
	parsed, err := url.Parse(text)
	if err != nil {
		return err
	}
	return validateEndpoint(text, strings.TrimPrefix(parsed.Hostname(), "*."), cmp.Or(parsed.Port(), "443"))
}

// validateHost returns the predicate of a sentence about host.
func validateHost(host string) error {
	ip, err := netip.ParseAddr(host)
	switch ip = ip.Unmap(); {
	case err != nil && numericHostPattern.MatchString(host):
		return errors.New("has a mistyped IPv4 address: expected four numbers from 0 to 255, without leading zeros")
	case err != nil && (len(host) > maxHostNameSize || !hostNamePattern.MatchString(host)):
		return errors.New("has neither an IP address nor an ASCII host name")
	case ip.IsUnspecified():
		return errors.New("is a wildcard address, which nobody can dial")
	case ip.IsMulticast() || ip == broadcastAddress:
		return errors.New("is a multicast or broadcast address, expected that of one host")
	case ip.Zone() != "":
		return errors.New("has a zone, which has a meaning only on one host")
	}
	return nil
}

// normalizeHost returns the same text for every spelling of an IP address or a name.
func normalizeHost(host string) string {
	host = strings.TrimSuffix(strings.ToLower(strings.TrimSpace(norm.NFKC.String(host))), ".")
	if ip, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return ip.Unmap().String()
	}
	return host
}

// normalizeAddress is normalizeHost for an address that ValidateAddress accepts.
func normalizeAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(normalizeHost(host), strings.TrimLeft(port, "0"))
}

// canonicalizeHosts returns the distinct results of normalizeHost, with one name for all loopback addresses.
func canonicalizeHosts(hosts []string) []string {
	for index, host := range hosts {
		hosts[index] = normalizeHost(host)
		if ip, err := netip.ParseAddr(hosts[index]); err == nil && ip.IsLoopback() {
			hosts[index] = "localhost"
		}
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host string) bool { return host == "" })
}
