// Package sdpfilter keeps a phone's address out of the session descriptions and ICE candidates that it
// sends. It understands SDP (RFC 8866) and single candidates (RFC 8839), as text or inside JSON strings.
// It refuses them in any other form that it recognizes. Other data is opaque, and passes unchanged.
package sdpfilter

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
)

const (
	byteOrderMark = "\uFEFF"
	// escapedLineBreak matches CR or LF in a string literal, in XML and in a URL.
	escapedLineBreak = `(?i:\\+[rn]|\\+u000[ad]|&#0*1[03];|&#x0*[ad];|%0[ad])`
)

var (
	// candidatePattern and sdpPattern also match inside an unknown encoding.
	candidatePattern = compileLazily(`(?i)\S+\s+\d+\s+typ\s+(host|srflx|prflx|relay)`)
	sdpPattern       = compileLazily(`(?i)[aco]=(?:[^\r\n]*\s)?IN\s+IP[46]\s|candidate:\S+\s+\d+\s`)
	// fragmentPattern recognizes a part of a description that has no address line.
	fragmentPattern = compileLazily(`(?:^|[\r\n]|` + escapedLineBreak + `)\s*(?:v=0(?:[\r\n]|` + escapedLineBreak + `)+[a-z]=|o=\S+ \d+ \d+ |` +
		`m=(?:audio|video|application|text|image|message) \d+|a=(?:ssrc|ice-\w+|rtcp|mid|msid|fingerprint|rtpmap|fmtp|remote-candidates|source-filter|tool):)`)
	// escapedLinesPattern matches where several SDP lines would be filtered as one.
	escapedLinesPattern = compileLazily(escapedLineBreak + `[a-z]=`)
	// candidateStartPattern captures the address if the candidate is a well-formed relayed one.
	candidateStartPattern = compileLazily(`(?i)candidate:(?:\S+ \d+ \w+ \d+ (\S+) \d+ typ relay)?`)

	jsonStringPattern = compileLazily(`"(?:[^"\\]|\\.)*"`)
	plainStartPattern = compileLazily(`(?i)^\s*(?:[a-z]=|candidate:)`)
	linePattern       = compileLazily(`([^\r\n]+)([\r\n]*)`)
)

// Filter permits the addresses of a network's TURN servers. It belongs to one call.
type Filter struct {
	RelayAddresses []netip.Addr

	announced map[component]announcement
	// history outlasts an ICE restart, because the peer may reject the restart.
	history map[generation]announcement
	// usernameFragment is that of the last description, for the trickled candidates that state none.
	usernameFragment string
	// describedFragments holds those of all descriptions. While isGenerationUnknown, such a candidate counts for each.
	describedFragments  []string
	isGenerationUnknown bool
}

// Clone returns a copy that shares no state with f.
func (f *Filter) Clone() Filter {
	return Filter{
		slices.Clone(f.RelayAddresses), maps.Clone(f.announced), maps.Clone(f.history),
		f.usernameFragment, slices.Clone(f.describedFragments), f.isGenerationUnknown,
	}
}

// RecordFailedUpdate reports that a description which the peer may have seen is not in effect. Until the next description, a
// candidate without a username fragment passes only if the peer has none for its component.
func (f *Filter) RecordFailedUpdate() { f.isGenerationUnknown = true }

// HasCandidate reports whether data holds an ICE candidate or another part of a description.
func HasCandidate(data []byte) (isFound bool) {
	_, _ = rewriteSDP(data, func(text []byte) ([]byte, error) {
		isFound = true
		return text, nil
	})
	return isFound
}

// FilterOutgoing removes the addresses and names that media does not need: the origin, the contact lines,
// the related addresses of relayed candidates, and further candidates of a component.
// It fails if any other address is not a relay's, or if it cannot rewrite the SDP.
func (f *Filter) FilterOutgoing(data []byte) ([]byte, error) {
	return rewriteSDP(data, func(text []byte) ([]byte, error) {
		if !isPlainText(text) {
			return nil, errors.New("SDP and candidates can be filtered only as UTF-8 or 8-bit text, alone or in a JSON string")
		}
		return rewriteLines(f.selectCandidates(text), f.filterLine)
	})
}

// FilterIncoming removes the peer's candidates that are not on a relay. An ICE agent would resolve their
// names, and might send its checks to them from the phone's own address. Data from which they cannot be removed
// becomes empty.
func (f *Filter) FilterIncoming(data []byte) []byte {
	filtered, _ := rewriteSDP(data, func(text []byte) ([]byte, error) {
		if !isPlainText(text) {
			if ascii := removeZeroBytes(text); f.hasDirectCandidate(string(ascii)) || slices.ContainsFunc(listStructuredCandidates(ascii), f.isDirect) {
				return nil, nil
			}
			return text, nil
		}
		return rewriteLines(text, func(line string) (string, error) {
			if f.hasDirectCandidate(line) {
				return "", nil
			}
			return line, nil
		})
	})
	return filtered
}

// HasUnlistedRelay reports whether data has a relay candidate at an IP address that RelayAddresses lacks.
func (f *Filter) HasUnlistedRelay(data []byte) bool {
	return slices.ContainsFunc(candidateStartPattern().FindAllSubmatch(data, -1), func(match [][]byte) bool {
		_, err := netip.ParseAddr(string(match[1]))
		return err == nil && !f.isRelay(string(match[1]))
	})
}

// hasDirectCandidate also reports a candidate whose address or type it cannot find.
func (f *Filter) hasDirectCandidate(text string) bool {
	if slices.ContainsFunc(candidateStartPattern().FindAllStringSubmatch(text, -1), func(match []string) bool { return !f.isRelay(match[1]) }) {
		return true
	}
	return slices.ContainsFunc(candidatePattern().FindAllStringSubmatch(text, -1), func(match []string) bool {
		return !strings.EqualFold(match[1], "relay") || !f.isRelay(strings.Fields(match[0])[0])
	})
}

// isPlainText accepts any 8-bit character set, as RFC 8866, 6.10 does.
func isPlainText(data []byte) bool {
	return plainStartPattern().Match(data) && !escapedLinesPattern().Match(data)
}

// removeZeroBytes makes the ASCII characters of UTF-16 and UTF-32 text match the patterns.
func removeZeroBytes(data []byte) []byte { return bytes.ReplaceAll(data, []byte{0}, nil) }

// rewriteSDP applies rewrite to data, or to each string of a JSON document, if it holds SDP.
func rewriteSDP(data []byte, rewrite func([]byte) ([]byte, error)) ([]byte, error) {
	if text := bytes.TrimLeft(data, byteOrderMark); len(text) < len(data) {
		rewritten, err := rewriteSDP(text, rewrite)
		if bytes.Equal(rewritten, text) {
			return data, err
		}
		return rewritten, err
	}
	if !json.Valid(data) {
		if text := removeZeroBytes(data); sdpPattern().Match(text) || candidatePattern().Match(text) || fragmentPattern().Match(text) ||
			len(listStructuredCandidates(text)) > 0 {
			return rewrite(data)
		}
		return data, nil
	}
	var firstErr error
	result := jsonStringPattern().ReplaceAllFunc(data, func(literal []byte) []byte {
		var text string
		_ = json.Unmarshal(literal, &text) // It is a string of a valid document.
		rewritten, err := rewriteSDP([]byte(text), rewrite)
		firstErr = cmp.Or(firstErr, err)
		if string(rewritten) == text {
			return literal
		}
		encoded, _ := json.Marshal(string(rewritten)) // A string never fails.
		return encoded
	})
	if firstErr != nil {
		return nil, firstErr
	}
	if len(listStructuredCandidates(result)) > 0 {
		return rewrite(result)
	}
	return result, nil
}

// rewriteLines keeps the line endings, and removes a line that rewrite makes empty.
func rewriteLines(text []byte, rewrite func(string) (string, error)) ([]byte, error) {
	var output bytes.Buffer
	for index, match := range linePattern().FindAllSubmatch(text, -1) {
		line, err := rewrite(string(match[1]))
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		if line != "" {
			output.WriteString(line)
			output.Write(match[2])
		}
	}
	return output.Bytes(), nil
}
