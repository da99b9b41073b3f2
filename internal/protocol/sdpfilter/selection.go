package sdpfilter

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// An ICE agent gathers one relay candidate for each local network and each transport that reaches the TURN
// server, and ranks them by both. Their number and their priorities would show whether the phone has IPv6, and
// whether its network blocks UDP. The peer therefore gets one candidate for each component, with a fixed
// priority. See journal/relayed-media.md.

// maxAnnouncedCount bounds Filter.history. A filter that reaches it forgets what it has passed.
const maxAnnouncedCount = 256

var (
	// candidateFieldsPattern captures the component, the priority, the address and the port.
	candidateFieldsPattern = compileLazily(`(?i)candidate:\S+ (\d+) \w+ (\d+) (\S+) (\d+) typ relay[^"\r\n\\]*`)
	mediaPortPattern       = compileLazily(`^m=\S+ (\d+)`)
	mediaIndexPattern      = compileLazily(`(?i)"sdpMLineIndex\\*"\s*:\s*(\d+)`)
	// usernameFragmentPattern matches in a description, in a candidate, and in the JSON around one.
	usernameFragmentPattern = compileLazily(`(?:a=ice-ufrag:| ufrag |"usernameFragment\\*"\s*:\s*\\*")([\w+/]+)`)
)

// component is what needs one candidate. Relays of different IP versions cannot replace each other.
type component struct {
	// stream is the index of the m= line, or else the text around a trickled candidate.
	stream, id string
	isIPv6     bool
}

type candidate struct {
	component
	priority      uint64
	address, port string
}

// generation is a component until an ICE restart changes usernameFragment.
type generation struct {
	component
	usernameFragment string
}

// announcement is the candidate that the peer has for a component.
type announcement struct{ address, port string }

func parseCandidate(stream string, match []string) candidate {
	priority, _ := strconv.ParseUint(match[2], 10, 64) // An overflow gives the highest priority.
	return candidate{component{stream, match[1], strings.Contains(match[3], ":")}, priority, match[3], match[4]}
}

func findUsernameFragment(text string) string {
	if match := usernameFragmentPattern().FindStringSubmatch(text); match != nil {
		return match[1]
	}
	return ""
}

// getFixedPriority applies RFC 8445, 5.1.2.1 to the only relay candidate of a host.
func getFixedPriority(componentID string) int {
	id, _ := strconv.ParseUint(componentID, 10, 8) // An overflow gives 255.
	return 1<<24 - int(id)
}

func (f *Filter) recordAnnouncement(c candidate, usernameFragment string) {
	if f.history == nil || len(f.history) == maxAnnouncedCount {
		f.announced, f.history = map[component]announcement{}, map[generation]announcement{}
	}
	f.announced[c.component] = announcement{c.address, c.port}
	f.history[generation{c.component, usernameFragment}] = f.announced[c.component]
}

func (f *Filter) setUsernameFragment(usernameFragment string) {
	f.usernameFragment, f.isGenerationUnknown = usernameFragment, false
	if !slices.Contains(f.describedFragments, usernameFragment) {
		f.describedFragments = append(f.describedFragments, usernameFragment)
	}
}

// selectCandidates removes all but one relay candidate of each component from a description. It prefers the one
// that the peer already has, then the default one, and then that of the highest priority.
func (f *Filter) selectCandidates(description []byte) []byte {
	if !versionLinePattern().Match(description) { // SelectInMessage decides what a fragment announces.
		f = new(f.Clone())
	}
	sections := [][]string{nil}
	for line := range strings.Lines(string(description)) {
		if strings.HasPrefix(line, "m=") {
			sections = append(sections, nil)
		}
		sections[len(sections)-1] = append(sections[len(sections)-1], line)
	}
	sessionText := strings.Join(sections[0], "")
	output := bytes.NewBufferString(sessionText)
	for index, lines := range sections[1:] {
		usernameFragment := findUsernameFragment(strings.Join(lines, "") + sessionText)
		if index == 0 {
			f.setUsernameFragment(usernameFragment)
		}
		output.WriteString(strings.Join(f.selectInStream(strconv.Itoa(index), usernameFragment, lines), ""))
	}
	return output.Bytes()
}

func (f *Filter) selectInStream(stream, usernameFragment string, lines []string) []string {
	defaultPort := mediaPortPattern().FindStringSubmatch(lines[0])
	getRank := func(c candidate) int {
		switch announced := f.announced[c.component]; {
		case f.history[generation{c.component, usernameFragment}] == announcement{c.address, c.port}:
			return 3
		case announced.address == c.address && announced.port == c.port:
			return 2
		case defaultPort != nil && defaultPort[1] == c.port:
			return 1
		default:
			return 0
		}
	}
	selected := map[component]candidate{}
	for _, line := range lines {
		if match := candidateFieldsPattern().FindStringSubmatch(line); match != nil {
			c := parseCandidate(stream, match)
			if best, exists := selected[c.component]; !exists || cmp.Or(cmp.Compare(getRank(c), getRank(best)), cmp.Compare(c.priority, best.priority)) > 0 {
				selected[c.component] = c
			}
		}
	}
	for _, c := range selected {
		f.recordAnnouncement(c, usernameFragment)
	}
	return slices.DeleteFunc(lines, func(line string) bool {
		match := candidateFieldsPattern().FindStringSubmatch(line)
		return match != nil && selected[parseCandidate(stream, match).component] != parseCandidate(stream, match)
	})
}

// admitCandidate reports false if the peer already has another candidate for the component of the one in text.
func (f *Filter) admitCandidate(text string) bool {
	fields := candidateFieldsPattern().FindStringSubmatch(text)
	stream := cmp.Or(strings.TrimSpace(strings.TrimPrefix(strings.Replace(text, fields[0], "", 1), "a=")), "0")
	if match := mediaIndexPattern().FindStringSubmatch(text); match != nil {
		stream = match[1]
	}
	c, usernameFragments := parseCandidate(stream, fields), []string{f.usernameFragment}
	if stated := findUsernameFragment(text); stated != "" {
		usernameFragments[0] = stated
	} else if f.isGenerationUnknown {
		if _, exists := f.announced[c.component]; exists {
			return false
		}
		usernameFragments = append(usernameFragments, f.describedFragments...)
	}
	if announced, exists := f.history[generation{c.component, usernameFragments[0]}]; exists {
		return announced.address == c.address && announced.port == c.port
	}
	for _, usernameFragment := range usernameFragments {
		f.recordAnnouncement(c, usernameFragment)
	}
	return true
}
