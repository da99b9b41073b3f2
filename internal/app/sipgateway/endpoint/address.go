package endpoint

import (
	"regexp"
	"strings"

	"github.com/emiago/sipgo/sip"
)

var (
	// addressPattern matches a value up to its header parameters.
	addressPattern = regexp.MustCompile(`^(?:` + quotedStringPattern + `|` + bracketPattern + `|[^;])*`)
	// parameterPattern matches one header parameter.
	parameterPattern = regexp.MustCompile(`(?:` + quotedStringPattern + `|[^;])+`)
	// firstContactPattern matches a Contact header up to the comma that ends its first value.
	firstContactPattern = regexp.MustCompile(`^(?:` + quotedStringPattern + `|` + bracketPattern + `|[^,])*`)
)

// ParseContact parses one value of a Contact header, such that the result's Value has the same parameters.
// It omits the display name.
func ParseContact(text string) (*sip.ContactHeader, error) {
	address, parameters := splitParameters(text)
	contact := &sip.ContactHeader{Params: parameters}
	_, err := sip.ParseAddressValue(address, &contact.Address, nil)
	return contact, err
}

// splitParameters replaces sipgo's parser of header parameters, which splits quoted strings.
func splitParameters(text string) (address string, parameters sip.HeaderParams) {
	address = addressPattern.FindString(text)
	for _, parameter := range parameterPattern.FindAllString(text[len(address):], -1) {
		name, value, _ := strings.Cut(parameter, "=")
		name, value = strings.TrimSpace(name), strings.TrimSpace(value)
		if strings.ContainsAny(value, " \t") { // sipgo writes quotes around such a value.
			value = unquoteValue(value)
		}
		if name != "" {
			parameters.Add(name, value)
		}
	}
	return strings.TrimSpace(address), parameters
}

// unquoteValue also removes the repeated quotes that earlier versions stored.
func unquoteValue(value string) string {
	for len(value) >= 2 && value[0] == '"' && value[len(value)-1] == '"' {
		value = value[1 : len(value)-1]
	}
	return value
}

// wrapContactParser uses parseHeader only for its private error, which reports the offset of the next value.
func wrapContactParser(parseHeader sip.HeaderParser) sip.HeaderParser {
	return func(name []byte, text string) (sip.Header, error) {
		const placeholder = "<*>"
		first := firstContactPattern.FindString(text)
		contact, err := ParseContact(first)
		if err != nil || len(first) == len(text) {
			return contact, err
		}
		if len(first) < len(placeholder) {
			return parseHeader(name, text)
		}
		_, err = parseHeader(name, strings.Repeat(" ", len(first)-len(placeholder))+placeholder+",")
		return contact, err
	}
}

// wrapPartyParser corrects parseHeader, which parses From or To.
func wrapPartyParser(parseHeader sip.HeaderParser) sip.HeaderParser {
	return func(name []byte, text string) (sip.Header, error) {
		address, parameters := splitParameters(normalizeHeader(text))
		header, err := parseHeader(name, address)
		switch header := header.(type) {
		case *sip.FromHeader:
			header.Params = parameters
		case *sip.ToHeader:
			header.Params = parameters
		}
		return header, err
	}
}
