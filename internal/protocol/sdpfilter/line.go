package sdpfilter

import (
	"errors"
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"strings"
)

var (
	originPattern = compileLazily(`\s(\d+\s+\d+)\s+IN\s`)
	// connectionPattern captures the address of a c= line, or of an attribute such as a=rtcp.
	connectionPattern = compileLazily(`(?i)[=\s]IN\s+IP[46]\s+([^\s\\"'<&\x00-\x1f]*)`)
	// relayCandidatePattern captures the prefix, the component, the transport, the address, the port and the
	// extensions.
	relayCandidatePattern = compileLazily(`(?i)^((?:a=)?candidate:)\S+ (\d+) (\w+) \d+ (\S+) (\d+) typ relay( .*)?$`)
	ipv4Pattern           = compileLazily(`\d+\.\d+\.\d+\.\d+`)
	ipv6Pattern           = compileLazily(`(?i)[0-9a-f]*:[0-9a-f:]+`)

	// placeholderAddress is the same on every host, and browsers write it into every origin.
	placeholderAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})
)

// filterLine returns "" for a line to remove. Its errors hold no address.
func (f *Filter) filterLine(line string) (string, error) {
	trimmed := strings.TrimSpace(line)
	hasPrefix := func(prefixes ...string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(strings.ToLower(trimmed), prefix) })
	}
	switch {
	case hasPrefix("o="):
		session := "0 0"
		if match := originPattern().FindStringSubmatch(trimmed); match != nil {
			session = match[1]
		}
		return "o=- " + session + " IN IP4 0.0.0.0", nil
	case hasPrefix("s="):
		return "s=-", nil
	case hasPrefix("i=", "u=", "e=", "p=", "z=", "a=tool:"):
		return "", nil
	case hasPrefix("a=candidate:", "candidate:") || candidatePattern().MatchString(line):
		return f.filterCandidate(trimmed)
	case f.hasOtherAddress(line):
		return "", errors.New("has an address that is not a TURN server's")
	default:
		return line, nil
	}
}

// filterCandidate also replaces the priority and the foundation, which may be a hash of the local address, and
// removes extensions such as network-cost, which shows a cellular network.
func (f *Filter) filterCandidate(line string) (string, error) {
	match := relayCandidatePattern().FindStringSubmatch(line)
	if match == nil {
		return "", errors.New("has a host, reflexive or malformed candidate")
	}
	if !f.isRelay(match[4]) {
		return "", errors.New("has a candidate on a relay that the directory does not list")
	}
	wildcard := "0.0.0.0"
	if strings.Contains(match[4], ":") {
		wildcard = "::"
	}
	// RFC 8839, 5.1 prescribes this related address and port for privacy.
	fields := []string{fmt.Sprintf("%s%d %s %s %d %s %s typ relay raddr %s rport 9",
		match[1], crc32.ChecksumIEEE([]byte(match[3]+match[4])), match[2], match[3], getFixedPriority(match[2]), match[4], match[5], wildcard)}
	for extension := range slices.Chunk(strings.Fields(match[6]), 2) {
		if len(extension) == 2 && slices.Contains([]string{"generation", "ufrag", "tcptype"}, extension[0]) && !f.hasOtherAddress(extension[1]) {
			fields = append(fields, extension...)
		}
	}
	return strings.Join(fields, " "), nil
}

func (f *Filter) isRelay(text string) bool {
	address, err := netip.ParseAddr(text)
	return err == nil && slices.Contains(f.RelayAddresses, address.Unmap())
}

// hasOtherAddress finds a connection address, or an IP address anywhere, that is neither a relay's nor a wildcard.
func (f *Filter) hasOtherAddress(text string) bool {
	for _, match := range connectionPattern().FindAllStringSubmatch(text, -1) {
		address, _ := netip.ParseAddr(match[1])
		isPlaceholder := address == placeholderAddress && match[0][0] != '='
		if !address.IsUnspecified() && !isPlaceholder && !f.isRelay(match[1]) {
			return true
		}
	}
	tokens := ipv4Pattern().FindAllString(text, -1)
	for _, token := range ipv6Pattern().FindAllString(text, -1) {
		if _, value, _ := strings.Cut(token, ":"); !f.isRelay(token) {
			tokens = append(tokens, token, value) // The token may start with the end of a name, as in "cname:".
		}
	}
	return slices.ContainsFunc(tokens, func(token string) bool {
		address, err := netip.ParseAddr(token)
		return err == nil && !address.IsUnspecified() && address != placeholderAddress && !f.isRelay(token)
	})
}
