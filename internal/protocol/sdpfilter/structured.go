package sdpfilter

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
)

// structuredCandidate is a JSON object with a candidate's fields, such as WebRTC's RTCIceCandidate.
type structuredCandidate struct {
	addresses, types                    []string
	hasRelatedAddress, hasCandidateText bool
	hasFoundation                       bool
}

// listStructuredCandidates searches the sequence of JSON documents with which data starts.
func listStructuredCandidates(data []byte) (candidates []structuredCandidate) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	for {
		var document any
		if decoder.Decode(&document) != nil {
			return candidates
		}
		candidates = appendStructuredCandidates(candidates, document)
	}
}

func appendStructuredCandidates(candidates []structuredCandidate, value any) []structuredCandidate {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			candidates = appendStructuredCandidates(candidates, element)
		}
	case map[string]any:
		var c structuredCandidate
		for key, field := range value {
			candidates = appendStructuredCandidates(candidates, field)
			text, _ := field.(string)
			c.addField(strings.NewReplacer("_", "", "-", "").Replace(strings.ToLower(key)), strings.ToLower(text))
		}
		if (len(c.addresses) > 0 || c.hasRelatedAddress) && (len(c.types) > 0 || c.hasFoundation || c.hasCandidateText) {
			candidates = append(candidates, c)
		}
	}
	return candidates
}

func (c *structuredCandidate) addField(key, text string) {
	switch key {
	case "address", "ip", "ipaddress", "host":
		if text != "" {
			c.addresses = append(c.addresses, text)
		}
	case "relatedaddress", "raddr", "reladdr":
		c.hasRelatedAddress = c.hasRelatedAddress || text != ""
	case "type", "typ", "candidatetype":
		if slices.Contains([]string{"host", "srflx", "prflx", "relay"}, text) {
			c.types = append(c.types, text)
		}
	case "foundation":
		c.hasFoundation = true
	case "candidate":
		c.hasCandidateText = c.hasCandidateText || candidatePattern().MatchString(text)
	}
}

func (f *Filter) isDirect(c structuredCandidate) bool {
	return slices.ContainsFunc(c.types, func(name string) bool { return name != "relay" }) ||
		slices.ContainsFunc(c.addresses, func(address string) bool { return !f.isRelay(address) })
}
