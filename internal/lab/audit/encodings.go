package audit

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/compression"
)

// The audit decodes what it reads instead of encoding what it searches for: with every alignment, the
// encodings of one identity would be more than twenty patterns.

// minEncodedSize is the length of the shortest run that is decoded: an anchor in base64.
const minEncodedSize = (anchorSize*8 + 5) / 6

// decodedFunc receives bytes that were decoded from the text at offset. They are valid during the call.
type decodedFunc func(encoding string, decoded []byte, offset int)

// radix is an encoding with a fixed number of bits per character.
type radix struct {
	name string
	bits uint
	// alignments is the number of characters after which the bit offset within a byte repeats.
	alignments int
	values     [256]int8
}

// Elements of radix.values that are not digits.
const (
	notDigit  = -1
	separator = -2
)

func newRadix(name string, bits uint, alignments int, separators string, alphabets ...string) *radix {
	r := &radix{name: name, bits: bits, alignments: alignments}
	for character := range r.values {
		r.values[character] = notDigit
	}
	for _, character := range []byte(separators) {
		r.values[character] = separator
	}
	for _, alphabet := range alphabets {
		for value, character := range []byte(alphabet) {
			r.values[character] = int8(value)
		}
	}
	return r
}

const (
	hexAlphabet    = "0123456789abcdef"
	base32Alphabet = "abcdefghijklmnopqrstuvwxyz234567"
	base64Alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
)

var radixes = []*radix{
	newRadix("hex", 4, 2, " :", hexAlphabet, strings.ToUpper(hexAlphabet)),
	newRadix("base32", 5, 8, "", base32Alphabet, strings.ToUpper(base32Alphabet)),
	newRadix("base64", 6, 4, "\r\n", base64Alphabet+"+/", base64Alphabet+"-_"),
}

// findRuns calls found for each maximal run of at least minEncodedSize members in data. It tests only
// every minEncodedSize-th byte outside runs.
func findRuns(data []byte, isMember func(byte) bool, found func(run []byte, offset int)) {
	for probe := minEncodedSize - 1; probe < len(data); probe += minEncodedSize {
		if !isMember(data[probe]) {
			continue
		}
		start := probe
		for start > 0 && isMember(data[start-1]) {
			start--
		}
		for probe < len(data) && isMember(data[probe]) {
			probe++
		}
		if probe-start >= minEncodedSize {
			found(data[start:probe], start)
		}
	}
}

// decodeText calls found with every decoding of the text in data.
func decodeText(data []byte, found decodedFunc) {
	var decoded []byte
	// Escaped binary data keeps its valid UTF-8 sequences, so it is not confined to runs of ASCII.
	decodeEscapes(data, found)
	isText := func(character byte) bool { return character-' ' <= '~'-' ' || character == '\n' || character == '\r' }
	findRuns(data, isText, func(text []byte, textOffset int) {
		for _, radix := range radixes {
			findRuns(text, func(character byte) bool { return radix.values[character] != notDigit }, func(run []byte, offset int) {
				for alignment := range radix.alignments {
					decoded = radix.appendDecoded(decoded[:0], run, alignment)
					found(radix.name, decoded, textOffset+offset)
				}
			})
		}
		isInList := func(character byte) bool { return character-'0' <= 9 || character == ' ' || character == ',' }
		findRuns(text, isInList, func(run []byte, offset int) {
			decoded = appendDecimalList(decoded[:0], run)
			found("a decimal list", decoded, textOffset+offset)
		})
	})
}

// expandDescriptions calls found with as much as expands from each offset in data at which a compressed description
// may start. A fragment of one therefore yields the description's beginning.
func expandDescriptions(data []byte, found decodedFunc) {
	// The first byte names the method. Compressed bytes are rarely zero, and most other bytes beside such a byte are.
	const sampleSize, maxZeroCount = 24, 6
	method := compression.Compress(make([]byte, phone.MaxDescriptionSize))[0]
	for offset := 0; ; offset++ {
		distance := bytes.IndexByte(data[offset:], method)
		offset += distance
		if distance < 0 || offset+sampleSize > len(data) {
			return
		}
		valuesSize, headerSize := binary.Uvarint(data[offset+1:])
		if headerSize <= 0 || valuesSize >= uint64(min(len(data)-offset-1-headerSize, phone.MaxDescriptionSize)) {
			continue
		}
		// A DEFLATE block with fixed or dynamic codes has type 1 or 2.
		if blockType := data[offset+1+headerSize+int(valuesSize)] >> 1 & 3; blockType-1 < 2 && bytes.Count(data[offset:][:sampleSize], []byte{0}) <= maxZeroCount {
			expanded, _ := compression.Expand(data[offset:], phone.MaxDescriptionSize)
			found("a compressed description", expanded, offset)
		}
	}
}

// appendDecoded decodes run without its first skipCount digits.
func (r *radix) appendDecoded(decoded, run []byte, skipCount int) []byte {
	var accumulator, bitCount uint
	for _, character := range run {
		switch value := r.values[character]; {
		case value == separator:
		case skipCount > 0:
			skipCount--
		default:
			accumulator, bitCount = accumulator<<r.bits|uint(value), bitCount+r.bits
			if bitCount >= 8 {
				bitCount -= 8
				decoded = append(decoded, byte(accumulator>>bitCount))
			}
		}
	}
	return decoded
}

// appendDecimalList decodes a byte array as fmt and encoding/json print it.
func appendDecimalList(decoded, run []byte) []byte {
	for len(run) > 0 {
		if value, rest, isNumber := cutDecimalByte(run); isNumber {
			decoded, run = append(decoded, value), rest
		} else {
			run = run[1:]
		}
	}
	return decoded
}

// cutDecimalByte parses the longest number of at most 255 at the start of text.
func cutDecimalByte(text []byte) (value byte, rest []byte, isNumber bool) {
	number, length := 0, 0
	for ; length < min(len(text), 3) && text[length]-'0' <= 9 && number*10+int(text[length]-'0') <= 255; length++ {
		number = number*10 + int(text[length]-'0')
	}
	return byte(number), text[length:], length > 0
}

// decodeEscapes decodes the surroundings of each \x, which %q and log/slog write for binary data.
func decodeEscapes(data []byte, found decodedFunc) {
	const radius = 4 * maxPatternSize
	var decoded []byte
	for offset := 0; offset < len(data); offset += radius / 2 {
		distance := bytes.Index(data[offset:], []byte(`\x`))
		if distance < 0 {
			return
		}
		offset += distance
		decoded = decoded[:0]
		for text := string(data[max(offset-radius, 0):min(offset+radius, len(data))]); text != ""; {
			character, isMultibyte, rest, err := strconv.UnquoteChar(text, '"')
			switch {
			case text[0] != '\\' || err != nil:
				decoded, text = append(decoded, text[0]), text[1:]
			case isMultibyte:
				decoded, text = utf8.AppendRune(decoded, character), rest
			default:
				decoded, text = append(decoded, byte(character)), rest
			}
		}
		found("an escaped string", decoded, offset)
	}
}
