package endpoint

import (
	"maps"
	"regexp"
	"strings"

	"github.com/emiago/sipgo/sip"
)

// An unterminated quote or bracket matches the rest of the text, which keeps repeated matching linear.
const (
	quotedStringPattern = `"(?:[^"\\]|\\.)*"?`
	bracketPattern      = `<[^>]*>?`
)

var (
	// syntaxPattern matches text to keep, the name of a parameter, or a separator with its white space.
	syntaxPattern = regexp.MustCompile(quotedStringPattern + `|` + bracketPattern + `|\s*;\s*[\w-]*|\s*[/:=]\s*|\s+`)
	// firstValuePattern matches a header up to the comma that ends its first value.
	firstValuePattern = regexp.MustCompile(`^(?:` + quotedStringPattern + `|[^,"])*`)
)

// newParser returns sipgo's parser, which by itself misreads the optional white space and quoted strings of RFC 3261, 25.1.
func newParser() *sip.Parser {
	parsers := maps.Clone(sip.DefaultHeadersParser())
	for _, name := range []string{"from", "f", "to", "t"} {
		parsers[name] = wrapPartyParser(parsers[name])
	}
	parsers["contact"] = wrapContactParser(parsers["contact"])
	parsers["m"] = parsers["contact"]
	parseSequence := parsers["cseq"]
	parsers["cseq"] = func(name []byte, text string) (sip.Header, error) { return parseSequence(name, normalizeHeader(text)) }
	parseVia := parsers["via"]
	parsers["via"] = func(name []byte, text string) (sip.Header, error) {
		// sipgo continues at the offset of the next comma, so the first value must keep its length.
		first := firstValuePattern.FindString(text)
		normalized := normalizeHeader(first)
		return parseVia(name, strings.Repeat(" ", max(len(first)-len(normalized), 0))+normalized+text[len(first):])
	}
	parsers["v"] = parsers["via"]
	return sip.NewParser(sip.WithHeadersParsers(parsers))
}

// normalizeHeader removes optional white space, and writes the names of parameters in lower case.
func normalizeHeader(text string) string {
	return syntaxPattern.ReplaceAllStringFunc(strings.TrimSpace(text), func(match string) string {
		switch {
		case match[0] == '"' || match[0] == '<':
			return match
		case strings.TrimSpace(match) == "":
			return " "
		default:
			return strings.ToLower(strings.Join(strings.Fields(match), ""))
		}
	})
}

// restoreMethod undoes sipgo's conversion of the method to upper case. Methods are case-sensitive (RFC 3261, 7.1).
func restoreMethod(request *sip.Request) {
	if sequence := request.CSeq(); sequence != nil && strings.EqualFold(string(sequence.MethodName), string(request.Method)) {
		request.Method = sequence.MethodName
	}
}
