// Package compression shortens session descriptions inside the end-to-end encryption. Each is compressed
// alone, so its length depends on no other secret.
package compression

import (
	"bytes"
	"compress/flate"
	_ "embed"
	"encoding/binary"
	"io"
	"strings"
	"sync"
)

// Overhead is the most that Compress adds to a description.
const Overhead = 1

// The first byte of a compressed description.
const (
	methodNone = iota
	// methodDeflate is the length of the values (a varint), the values, and the template in RFC 1951 with the preset dictionary.
	methodDeflate
)

// minSize is shorter than any SDP. Below it, the gain does not pay for loading the dictionary.
const minSize = 128

// dictionaryLines is one offer each of Firefox 153 and Chromium 156 with a placeholder for each random value, after
// attributes that other programs use. It is part of the protocol: a change needs a new method.
//
//go:embed dictionary.txt
var dictionaryLines string

// getDictionary returns the lines as they appear in a JSON string, and then as they appear in SDP.
var getDictionary = sync.OnceValue(func() []byte {
	lines := strings.ReplaceAll(dictionaryLines, "\r\n", "\n") // Git may have converted the file.
	return []byte(`{"type":"answer"}{"type":"offer","sdp":"` + strings.ReplaceAll(lines, "\n", `\r\n`) + strings.ReplaceAll(lines, "\n", "\r\n"))
})

// writers avoids about 1 MB of allocations for each description.
var writers = sync.Pool{New: func() any {
	writer, _ := flate.NewWriterDict(nil, flate.BestCompression, getDictionary()) // It fails only for an invalid level.
	return writer
}}

// Compress returns the encoding of description, in a new slice.
func Compress(description []byte) []byte {
	if len(description) >= minSize {
		template, values := extractValues(string(description))
		output := bytes.NewBuffer(append(binary.AppendUvarint([]byte{methodDeflate}, uint64(len(values))), values...))
		writer := writers.Get().(*flate.Writer)
		defer writers.Put(writer)
		writer.Reset(output)
		_, _ = writer.Write(template) // A bytes.Buffer never fails.
		_ = writer.Close()
		if output.Len() <= len(description) {
			return output.Bytes()
		}
	}
	return append([]byte{methodNone}, description...)
}

// Expand is the inverse of Compress. It fails as soon as the description exceeds maxSize. The result may
// alias compressed.
func Expand(compressed []byte, maxSize int) (description []byte, isValid bool) {
	if len(compressed) < Overhead {
		return nil, false
	}
	switch contents := compressed[Overhead:]; compressed[0] {
	case methodNone:
		return contents, len(contents) <= maxSize
	case methodDeflate:
		valuesSize, headerSize := binary.Uvarint(contents)
		if headerSize <= 0 || valuesSize > uint64(len(contents)-headerSize) {
			return nil, false
		}
		values, deflated := contents[headerSize:][:valuesSize], contents[headerSize:][valuesSize:]
		template, err := io.ReadAll(io.LimitReader(flate.NewReaderDict(bytes.NewReader(deflated), getDictionary()), int64(maxSize)+1))
		description, isValid := insertValues(template, values, maxSize)
		return description, isValid && err == nil && len(template) <= maxSize
	default:
		return nil, false
	}
}
