package sdpfilter

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// versionLinePattern tells a description from a fragment (RFC 8840), which may also have media lines.
var versionLinePattern = compileLazily(`(?m)^\s*v=`)

// SelectInMessage removes each trickled candidate of a component for which the peer already has another, and
// reports whether anything remains to be sent. message is a result of FilterOutgoing.
func (f *Filter) SelectInMessage(message []byte) (selected []byte, isAdmitted bool) {
	return f.selectInValue(message, "")
}

// selectInValue selects in a JSON value or in text. envelope is what the enclosing objects state besides candidates.
func (f *Filter) selectInValue(data []byte, envelope string) (selected []byte, isAdmitted bool) {
	if !candidateFieldsPattern().Match(data) {
		return data, true
	}
	var text string
	var elements []json.RawMessage
	var fields map[string]json.RawMessage
	var result any
	isChanged := false
	selectInChild := func(child []byte, envelope string) ([]byte, bool) {
		selected, isAdmitted := f.selectInValue(child, envelope)
		isChanged = isChanged || !isAdmitted || !bytes.Equal(selected, child)
		return selected, isAdmitted
	}
	switch {
	case json.Unmarshal(data, &text) == nil:
		selected, isAdmitted = selectInChild([]byte(text), envelope)
		result = string(selected)
	case json.Unmarshal(data, &elements) == nil:
		var kept []json.RawMessage
		for _, element := range elements {
			if selected, isKept := selectInChild(element, envelope); isKept {
				kept = append(kept, selected)
			}
		}
		result, isAdmitted = kept, len(kept) > 0
	case json.Unmarshal(data, &fields) == nil:
		result, isAdmitted = fields, selectInFields(fields, envelope, selectInChild)
	default:
		return f.selectInLines(data, envelope)
	}
	if !isChanged {
		return data, true
	}
	selected, _ = json.Marshal(result) // Its parts are valid JSON.
	return selected, isAdmitted
}

// selectInFields reports whether a field with candidates remains.
func selectInFields(fields map[string]json.RawMessage, envelope string, selectInChild func([]byte, string) ([]byte, bool)) (hasCandidate bool) {
	var candidateKeys []string
	others := maps.Clone(fields)
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if candidateFieldsPattern().Match(fields[key]) {
			candidateKeys = append(candidateKeys, key)
			delete(others, key)
		}
	}
	encodedOthers, _ := json.Marshal(others) // Its values are valid JSON.
	for _, key := range candidateKeys {
		if selected, isKept := selectInChild(fields[key], string(encodedOthers)+key+envelope); isKept {
			fields[key], hasCandidate = selected, true
		} else {
			delete(fields, key)
		}
	}
	return hasCandidate
}

// selectInLines leaves a description alone, because FilterOutgoing has selected in it.
func (f *Filter) selectInLines(text []byte, envelope string) (selected []byte, isAdmitted bool) {
	if versionLinePattern().Match(text) {
		return text, true
	}
	if usernameFragment := findUsernameFragment(string(text) + envelope); usernameFragment != "" {
		f.usernameFragment = usernameFragment
	}
	mediaID, sectionCount := "", 0
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "m=") {
			mediaID, sectionCount = strconv.Itoa(sectionCount), sectionCount+1
		} else if value, isMediaID := strings.CutPrefix(line, "a=mid:"); isMediaID {
			mediaID = strings.TrimSpace(value)
		}
		if candidateFieldsPattern().MatchString(line) {
			if !f.admitCandidate(strings.TrimSpace(line) + "\n" + mediaID + envelope) {
				continue
			}
			isAdmitted = true
		}
		selected = append(selected, line...)
	}
	return selected, isAdmitted || bytes.Contains(text, []byte("a=end-of-candidates"))
}
