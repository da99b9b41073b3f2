package sipgateway

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

var (
	mediaLinePattern = regexp.MustCompile(`(?m)^m=`)
	portPattern      = regexp.MustCompile(`^(m=\S+ )(\S+)`)
	// Each of these patterns captures one value of a section.
	anyDirectionPattern = regexp.MustCompile(`(?m)^a=(sendrecv|sendonly|recvonly|inactive)\b`)
	setupPattern        = regexp.MustCompile(`(?m)^a=setup:(\w+)`)
	cryptoLinePattern   = regexp.MustCompile(`(?m)^a=crypto:(\d+) .*\n?`)
	multiplexPattern    = regexp.MustCompile(`(?m)^a=rtcp-mux\r?(?:\n|$)`)
)

// directions is indexed by a bit for sending, and the next for receiving.
var directions = []string{"inactive", "sendonly", "recvonly", "sendrecv"}

// deriveAnswer returns the answer to a session refresh. description is the peer's, and offer the softphone's.
// If description was itself an offer, it loses the choices that the softphone did not take (RFC 3264, 6.1 and
// 8.2; RFC 4568, 5.1.2; RFC 4145, 4.1; RFC 5761, 5.1.1). A valid answer is unchanged.
func deriveAnswer(description, offer []byte) []byte {
	sections, offered := splitSections(string(description)), splitSections(string(offer))
	for index := 1; index < min(len(sections), len(offered)); index++ {
		sections[index] = deriveStream(sections[0], sections[index], offered[0], offered[index])
	}
	return []byte(strings.Join(sections, ""))
}

// splitSections returns the session section, and then that of each stream.
func splitSections(description string) (sections []string) {
	start := 0
	for _, match := range mediaLinePattern.FindAllStringIndex(description, -1) {
		sections, start = append(sections, description[start:match[0]]), match[0]
	}
	return append(sections, description[start:])
}

func deriveStream(sessionSection, stream, offeredSession, offeredStream string) string {
	if match := portPattern.FindStringSubmatch(offeredStream); match != nil && match[2] == "0" {
		return portPattern.ReplaceAllString(stream, "${1}0")
	}
	if tags := cryptoLinePattern.FindAllStringSubmatch(offeredStream, -1); len(cryptoLinePattern.FindAllString(stream, 2)) > 1 {
		stream = cryptoLinePattern.ReplaceAllStringFunc(stream, func(line string) string {
			if len(tags) > 0 && findValue(cryptoLinePattern, line) == tags[0][1] {
				return line
			}
			return ""
		})
	}
	if !multiplexPattern.MatchString(offeredStream) {
		stream = multiplexPattern.ReplaceAllLiteralString(stream, "")
	}
	if findValue(setupPattern, stream, sessionSection) == "actpass" {
		role := "active"
		if findValue(setupPattern, offeredStream, offeredSession) == "active" {
			role = "passive"
		}
		stream = setLine(stream, setupPattern, "a=setup:"+role)
	}
	own, other := getDirectionBits(stream, sessionSection), getDirectionBits(offeredStream, offeredSession)
	if permitted := own & (other>>1 | other<<1); permitted != own {
		stream = setLine(stream, anyDirectionPattern, "a="+directions[permitted])
	}
	return stream
}

func getDirectionBits(sections ...string) int {
	return slices.Index(directions, cmp.Or(findValue(anyDirectionPattern, sections...), "sendrecv"))
}

// findValue returns what pattern captures in the first section that it matches.
func findValue(pattern *regexp.Regexp, sections ...string) string {
	for _, section := range sections {
		if match := pattern.FindStringSubmatch(section); match != nil {
			return match[1]
		}
	}
	return ""
}

// setLine replaces the match of pattern in section with line, or appends line.
func setLine(section string, pattern *regexp.Regexp, line string) string {
	if pattern.MatchString(section) {
		return pattern.ReplaceAllLiteralString(section, line)
	}
	return strings.TrimRight(section, "\r\n") + "\r\n" + line + "\r\n"
}
