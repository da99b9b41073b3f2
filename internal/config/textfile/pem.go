package textfile

import (
	"bytes"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"unicode"
	"unicode/utf8"
)

// markerPattern also matches the dashes that an editor's autocorrection substitutes for hyphens.
var markerPattern = regexp.MustCompile(`\p{Pd}{1,5}(BEGIN|END)\p{Zs}([A-Z0-9][A-Z0-9\p{Zs}]*)\p{Pd}{1,5}`)

// colorPattern matches a terminal's color codes.
var colorPattern = regexp.MustCompile(`\x1b\[[0-9;]*m`)

// DecodeBlocks returns every PEM block of contents, and ignores the text between blocks. A block may
// be indented, quoted, prefixed by a chat client or joined into one line. Unlike pem.Decode, it never
// skips a malformed block.
func DecodeBlocks(contents []byte) ([]pem.Block, error) {
	contents = Normalize(contents)
	if colorPattern.Match(contents) {
		contents = colorPattern.ReplaceAll(contents, nil)
	}
	var blocks []pem.Block
	for markers := markerPattern.FindAllSubmatchIndex(contents, -1); len(markers) > 0; markers = markers[2:] {
		begin := parseMarker(contents, markers[0])
		if !begin.isBegin {
			return nil, fmt.Errorf("line %d: block %q has no BEGIN line", getLineNumber(contents, begin.start), begin.blockType)
		}
		end := parseMarker(contents, markers[min(1, len(markers)-1)])
		if end.isBegin || end.blockType != begin.blockType {
			return nil, fmt.Errorf("line %d: block %q is truncated or corrupt: it has no END line", getLineNumber(contents, begin.start), begin.blockType)
		}
		decoded, err := decodeBody(contents, begin, end)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, pem.Block{Type: begin.blockType, Bytes: decoded})
	}
	return blocks, nil
}

// MissingBlockError reports a file that has no block, or a block of FoundType, in place of the expected one.
type MissingBlockError struct{ ExpectedType, FoundType string }

// Error names both types.
func (e *MissingBlockError) Error() string {
	if e.FoundType != "" {
		return fmt.Sprintf("block has type %q, expected %q", e.FoundType, e.ExpectedType)
	}
	return fmt.Sprintf(`no complete block from "-----BEGIN %[1]s-----" to "-----END %[1]s-----"`, e.ExpectedType)
}

// IsBlockMissing reports whether err is or wraps a MissingBlockError.
func IsBlockMissing(err error) bool { return errors.As(err, new(*MissingBlockError)) }

// DecodePEM returns the bytes of the only block of type blockType. Identical copies count as one.
func DecodePEM(contents []byte, blockType string) ([]byte, error) {
	blocks, err := DecodeBlocks(contents)
	if err != nil {
		return nil, err
	}
	var bodies [][]byte
	missing := &MissingBlockError{ExpectedType: blockType}
	for _, block := range blocks {
		missing.FoundType = block.Type
		if block.Type == blockType {
			bodies = append(bodies, block.Bytes)
		}
	}
	if len(bodies) == 0 {
		return nil, missing
	}
	if len(slices.CompactFunc(bodies, bytes.Equal)) > 1 {
		return nil, fmt.Errorf("file has %d blocks of type %q, expected 1; put each in its own file", len(bodies), blockType)
	}
	return bodies[0], nil
}

// marker is the BEGIN or END delimiter of a block, at contents[start:end].
type marker struct {
	start, end int
	isBegin    bool
	blockType  string
}

func parseMarker(contents []byte, match []int) marker {
	words := bytes.Fields(contents[match[4]:match[5]])
	return marker{match[0], match[1], contents[match[2]] == 'B', string(bytes.Join(words, []byte(" ")))}
}

func getLineNumber(contents []byte, offset int) int {
	return 1 + bytes.Count(contents[:offset], []byte("\n"))
}

// maxPrefixSize bounds the search for the start of a BEGIN line, which keeps decoding linear.
const maxPrefixSize = 256

// decodeBody decodes the text between two markers. If the BEGIN line has a prefix, each other line may
// have the same one, or any that ends in punctuation, since the timestamps of a chat log differ.
func decodeBody(contents []byte, begin, end marker) ([]byte, error) {
	prefix := contents[max(begin.start-maxPrefixSize, 0):begin.start]
	prefix = prefix[bytes.LastIndexAny(prefix, "\r\n")+1:]
	hasPrefix := bytes.ContainsFunc(prefix, func(r rune) bool { return !isBlank(r) })
	// Quoted lines that were joined or wrapped again have their marks between parts of the body.
	isQuoteMarkBlank := !bytes.ContainsAny(contents[begin.end:end.start], "\r\n") ||
		hasPrefix && !bytes.ContainsFunc(prefix, func(r rune) bool { return !isBlank(r) && r != '>' })
	// The body may be a secret, so its buffer never grows and is erased.
	text := make([]byte, 0, end.start-begin.end)
	defer clear(text[:cap(text)])
	offset := begin.end
	for line := range bytes.Lines(contents[begin.end:end.start]) {
		lineStart := len(text)
		for rest := bytes.TrimPrefix(line, prefix); len(rest) > 0; {
			r, size := utf8.DecodeRune(rest)
			rest = rest[size:]
			switch {
			case isBase64(r):
				text = append(text, byte(r))
			case isBlank(r) || r == '>' && isQuoteMarkBlank:
			case hasPrefix || r == '>':
				text = text[:lineStart]
			default:
				return nil, fmt.Errorf("line %d: block %q is corrupt: %q is not a base64 character", getLineNumber(contents, offset), begin.blockType, r)
			}
		}
		offset += len(line)
	}
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return nil, fmt.Errorf("line %d: block %q is corrupt: its base64 text has missing or extra characters", getLineNumber(contents, begin.start), begin.blockType)
	}
	return decoded, nil
}

// isBlank includes invisible formatting characters, such as a zero-width space.
func isBlank(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

func isBase64(r rune) bool {
	return r <= unicode.MaxASCII && (unicode.IsLetter(r) || unicode.IsDigit(r)) || r == '+' || r == '/' || r == '='
}
