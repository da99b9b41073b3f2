package compression

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/big"
	"net/netip"
	"strings"
)

// Most bytes of a deflated description are its random values, such as keys and ports, and the matches that they interrupt.
// A description is therefore split into a template, which the dictionary matches in long runs, and its values in binary.
//
// Each placeholder of the template has one header byte in the values. A header below repetitionCount is the index of an
// earlier new value. The others count maxValueSize lengths for each of formats, and that many bytes follow.
const (
	placeholder     = '$'
	repetitionCount = 64
	maxValueSize    = 32
	// A word shorter than minWordSize is no longer than its value.
	minWordSize     = 4
	fingerprintSize = len("00:")*maxValueSize - 1
)

// format converts between a word and its value. A format applies to a word if unpack restores it, so pack may return anything otherwise.
type format struct {
	pack   func(word string) []byte
	unpack func(value []byte) string
}

// formats starts with the densest.
var formats = [(256 - repetitionCount) / maxValueSize]format{
	{packDecimal, func(value []byte) string { return new(big.Int).SetBytes(value).String() }},
	{packAddress, unpackAddress},
	{packHex, unpackHex},
	{packHex, unpackFingerprint},
	{packBase64, base64.RawStdEncoding.EncodeToString},
	{packPlaceholder, func(value []byte) string { return string(value) }},
}

func packDecimal(word string) []byte {
	number, isValid := new(big.Int).SetString(word, 10)
	if !isValid {
		return nil
	}
	return number.Bytes()
}

func packAddress(word string) []byte {
	address, _ := netip.ParseAddr(word)
	return address.AsSlice()
}

func unpackAddress(value []byte) string {
	address, _ := netip.AddrFromSlice(value)
	return address.String()
}

var separatorRemover = strings.NewReplacer("-", "", ":", "")

func packHex(word string) []byte {
	value, _ := hex.DecodeString(separatorRemover.Replace(word))
	return value
}

// unpackHex writes a version 4 UUID with its hyphens.
func unpackHex(value []byte) string {
	if len(value) == 16 && value[6]>>4 == 4 && value[8]>>6 == 2 {
		return fmt.Sprintf("%x-%x-%x-%x-%x", value[:4], value[4:6], value[6:8], value[8:10], value[10:])
	}
	return hex.EncodeToString(value)
}

func unpackFingerprint(value []byte) string {
	return strings.ReplaceAll(fmt.Sprintf("% X", value), " ", ":")
}

func packBase64(word string) []byte {
	value, _ := base64.RawStdEncoding.DecodeString(word)
	return value
}

func packPlaceholder(word string) []byte {
	if word != string(placeholder) {
		return nil
	}
	return []byte(word)
}

func isSeparator(character rune) bool {
	isAlphanumeric := character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z'
	return !isAlphanumeric && !strings.ContainsRune("+/.-", character)
}

// dictionaryWords holds the words that stay in a template.
var dictionaryWords = func() map[string]bool {
	words := map[string]bool{}
	for word := range strings.FieldsFuncSeq(dictionaryLines, isSeparator) {
		words[word] = true
	}
	return words
}()

// getFirstWord returns the word or the single separator with which text starts.
func getFirstWord(text string) string {
	if len(text) >= fingerprintSize && text[2] == ':' && unpackFingerprint(packHex(text[:fingerprintSize])) == text[:fingerprintSize] {
		return text[:fingerprintSize]
	}
	if size := strings.IndexFunc(text, isSeparator); size >= 0 {
		return text[:max(size, 1)]
	}
	return text
}

// encodeValue returns the header and the value of word, or nil if the word stays in the template.
func encodeValue(word string) []byte {
	if word != string(placeholder) && (len(word) < minWordSize || len(word) > fingerprintSize || dictionaryWords[word]) {
		return nil
	}
	for index, f := range formats {
		if value := f.pack(word); len(value) > 0 && len(value) <= maxValueSize && f.unpack(value) == word {
			return append([]byte{byte(repetitionCount + index*maxValueSize + len(value) - 1)}, value...)
		}
	}
	return nil
}

func extractValues(description string) (template, values []byte) {
	indexes := map[string]byte{}
	for description != "" {
		word := getFirstWord(description)
		description = description[len(word):]
		if index, isRepeated := indexes[word]; isRepeated {
			template, values = append(template, placeholder), append(values, index)
			continue
		}
		encoded := encodeValue(word)
		if encoded == nil {
			template = append(template, word...)
			continue
		}
		template, values = append(template, placeholder), append(values, encoded...)
		if len(indexes) < repetitionCount {
			indexes[word] = byte(len(indexes))
		}
	}
	return template, values
}

// insertValues is the inverse of extractValues. After a failure it returns the text so far, of at most maxSize + 1 bytes.
func insertValues(template, values []byte, maxSize int) (description []byte, isValid bool) {
	var words []string
	for {
		text, rest, hasPlaceholder := bytes.Cut(template, []byte{placeholder})
		description, template = append(description, text...), rest
		switch {
		case len(description) > maxSize:
			return description[:maxSize+1], false
		case !hasPlaceholder || len(values) == 0:
			return description, !hasPlaceholder && len(values) == 0
		}
		header := int(values[0])
		index, size := header, 0
		if header >= repetitionCount {
			index, size = len(words), (header-repetitionCount)%maxValueSize+1
			if size < len(values) {
				words = append(words, formats[(header-repetitionCount)/maxValueSize].unpack(values[1:][:size]))
			}
		}
		if index >= len(words) {
			return description, false
		}
		description, values = append(description, words[index]...), values[1+size:]
	}
}
