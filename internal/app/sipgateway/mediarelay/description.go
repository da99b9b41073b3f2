package mediarelay

import (
	"bytes"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

var (
	// sdpPattern matches whatever a lenient softphone might parse as SDP.
	sdpPattern = regexp.MustCompile(`(?i)(?:^|[^a-z0-9+/_-])[acmov]\s*=`)
	// originPattern captures the session ID and version.
	originPattern = regexp.MustCompile(`^o=.* (\d+ \d+) IN `)
	// attributePattern matches the lines that cross the gateway: those that negotiate codecs, direction and
	// encryption. Any other may hold a name or an address.
	attributePattern = regexp.MustCompile(`^b=[A-Za-z-]+:\d+$|^a=(?:rtpmap|fmtp|ptime|minptime|maxptime|framerate|imageattr|silenceSupp|` +
		`sendrecv|sendonly|recvonly|inactive|mid|content|rtcp-mux|rtcp-rsize|rtcp-fb|crypto|fingerprint|setup|connection|tls-id|zrtp-hash)(?::|$)|` +
		`^a=extmap:\S+ (?:urn:ietf:params:rtp-hdrext:(?:ssrc-audio-level|toffset|sdes:mid)|urn:3gpp:video-orientation)(?: vad=\w+)?$`)
)

// The components of a stream.
const (
	componentRTP = iota
	componentRTCP
	componentCount
)

// endpoints holds the address of each component. The zero value rejects the stream.
type endpoints [componentCount]netip.AddrPort

// description is the part of an SDP description that crosses the gateway.
type description struct {
	// session is the session ID and version.
	session    string
	attributes []string
	streams    []streamDescription
}

type streamDescription struct {
	// mediaType precedes the port in the m= line, and formats, which starts with the protocol, follows it.
	mediaType, formats string
	// addresses are invalid where the description has a host name.
	addresses  [componentCount]netip.Addr
	ports      [componentCount]uint16
	attributes []string
}

func parseDescription(text []byte) description {
	parsed := description{session: "0 0"}
	var common streamDescription
	current := &common
	for line := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return unicode.IsControl(r) && r != '\t' }) {
		line = strings.TrimSpace(line)
		switch fields := strings.Fields(line); {
		case originPattern.MatchString(line):
			parsed.session = originPattern.FindStringSubmatch(line)[1]
		case strings.HasPrefix(line, "m=") && len(fields) >= 4:
			stream := streamDescription{mediaType: fields[0], formats: strings.Join(fields[2:], " "), addresses: common.addresses}
			if strings.Contains(fields[2], "RTP/") && !strings.Contains(fields[2], "TCP") && len(parsed.streams) < maxStreamCount {
				stream.ports = [componentCount]uint16{parsePort(fields[1]), parsePort(fields[1]) + 1}
			}
			parsed.streams = append(parsed.streams, stream)
			current = &parsed.streams[len(parsed.streams)-1]
		case strings.HasPrefix(line, "c=") && len(fields) == 3:
			current.addresses = [componentCount]netip.Addr{parseAddress(fields[2]), parseAddress(fields[2])}
		case strings.HasPrefix(line, "a=rtcp:"):
			current.ports[componentRTCP] = parsePort(strings.TrimPrefix(fields[0], "a=rtcp:"))
			if len(fields) == 4 {
				current.addresses[componentRTCP] = parseAddress(fields[3])
			}
		case attributePattern.MatchString(line):
			current.attributes = append(current.attributes, line)
		}
	}
	parsed.attributes = common.attributes
	return parsed
}

// parsePort returns 0 for a malformed port.
func parsePort(text string) uint16 {
	text, _, _ = strings.Cut(text, "/")
	if port, err := strconv.ParseUint(text, 10, 16); err == nil {
		return uint16(port)
	}
	return 0
}

func parseAddress(text string) netip.Addr {
	address, _ := netip.ParseAddr(text)
	return address.Unmap()
}

// isRelayed is false for a stream that is rejected, not RTP over UDP, or beyond maxStreamCount.
func (s *streamDescription) isRelayed() bool { return s.ports[componentRTP] != 0 }

// getEndpoint returns the zero value if the description has no such stream.
func (d *description) getEndpoint(streamIndex, component int) netip.AddrPort {
	if streamIndex >= len(d.streams) || !d.streams[streamIndex].isRelayed() {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(d.streams[streamIndex].addresses[component], d.streams[streamIndex].ports[component])
}

// formatDescription returns SDP in which each stream has the endpoints that getEndpoints returns.
func (d *description) formatDescription(getEndpoints func(streamIndex int) endpoints) []byte {
	sessionAddress := netip.IPv4Unspecified()
	var streamLines []string
	for index, stream := range d.streams {
		var replacement endpoints
		if stream.isRelayed() {
			replacement = getEndpoints(index)
		}
		address := replacement[componentRTP].Addr()
		streamLines = append(streamLines, fmt.Sprintf("%s %d %s", stream.mediaType, replacement[componentRTP].Port(), stream.formats))
		if !address.IsValid() {
			continue
		}
		rtcpLine := fmt.Sprint("a=rtcp:", replacement[componentRTCP].Port())
		if rtcpAddress := replacement[componentRTCP].Addr(); rtcpAddress != address {
			rtcpLine += " " + formatAddress(rtcpAddress)
		}
		if stream.addresses[componentRTP].IsUnspecified() { // The hold of RFC 2543.
			address = netip.IPv4Unspecified()
		} else {
			sessionAddress = address
		}
		streamLines = slices.Concat(streamLines, []string{"c=" + formatAddress(address)}, stream.attributes, []string{rtcpLine})
	}
	bandwidthCount := 0
	for bandwidthCount < len(d.attributes) && d.attributes[bandwidthCount][0] == 'b' {
		bandwidthCount++
	}
	header := []string{"v=0", "o=- " + d.session + " IN IP4 0.0.0.0", "s=-", "c=" + formatAddress(sessionAddress)}
	lines := slices.Concat(header, d.attributes[:bandwidthCount], []string{"t=0 0"}, d.attributes[bandwidthCount:], streamLines)
	return []byte(strings.Join(lines, "\r\n") + "\r\n")
}

func formatAddress(address netip.Addr) string {
	if address.Is4() {
		return "IN IP4 " + address.String()
	}
	return "IN IP6 " + address.WithZone("").String()
}

// GetRTPAddress returns the address of the first stream of text. It is invalid if there is none.
func GetRTPAddress(text []byte) netip.AddrPort {
	parsed := parseDescription(text)
	return parsed.getEndpoint(0, componentRTP)
}

// IsWebRTC reports whether text, which may be inside JSON, is a description of a WebRTC stack. Such a peer sends
// no media before an ICE check has succeeded, and a Relay carries none.
func IsWebRTC(text []byte) bool {
	return HasICE(text) && bytes.Contains(text, []byte("a=fingerprint:")) && bytes.Contains(text, []byte("a=group:BUNDLE"))
}

// HasICE reports whether the author of text takes part in ICE.
func HasICE(text []byte) bool { return bytes.Contains(text, []byte("a=ice-ufrag:")) }
