package webphone

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// Codes of the WebAssembly binary format.
const (
	moduleHeader = "\x00asm\x01\x00\x00\x00"

	customSectionID   = 0
	importSectionID   = 2
	functionSectionID = 3
	exportSectionID   = 7
	codeSectionID     = 10
	dataSectionID     = 11

	endOpcode = 0x0b
)

var errModuleFormat = errors.New("the linker's WebAssembly module has an unexpected format")

// wasmModule is the output of Go's linker, split into sections.
type wasmModule struct {
	// sections maps the ID of each standard section to its contents.
	sections map[byte][]byte
	order    []byte
	// functionNames maps the index of each function to its name. No custom section is encoded again.
	functionNames map[uint64]string
}

func parseModule(encoded []byte) (*wasmModule, error) {
	body, hasHeader := bytes.CutPrefix(encoded, []byte(moduleHeader))
	m, input := &wasmModule{sections: map[byte][]byte{}}, &wasmReader{rest: body, hasFailed: !hasHeader}
	for len(input.rest) > 0 && !input.hasFailed {
		id, section := input.readByte(), &wasmReader{rest: input.readVector()}
		if id != customSectionID {
			m.sections[id], m.order = section.rest, append(m.order, id)
		} else if string(section.readVector()) == "name" {
			m.functionNames = readFunctionNames(section)
		}
		input.hasFailed = input.hasFailed || section.hasFailed
	}
	return m, input.getError()
}

func readFunctionNames(section *wasmReader) map[uint64]string {
	const functionNamesID = 1
	names := map[uint64]string{}
	section.expectBytes(string(rune(functionNamesID)))
	section.readNumber() // The subsection's size.
	section.readEach(func() {
		index := section.readNumber()
		names[index] = string(section.readVector())
	})
	return names
}

func (m *wasmModule) encode() []byte {
	output := []byte(moduleHeader)
	for _, id := range m.order {
		output = appendVector(append(output, id), m.sections[id])
	}
	return output
}

// appendEntry adds one entry to a section that is a list.
func (m *wasmModule) appendEntry(id byte, entry []byte) {
	input := m.readSection(id)
	count := input.readNumber()
	m.sections[id] = append(append(binary.AppendUvarint(nil, count+1), input.rest...), entry...)
}

func (m *wasmModule) readSection(id byte) *wasmReader { return &wasmReader{rest: m.sections[id]} }

// wasmReader returns zero values after its first failure.
type wasmReader struct {
	rest      []byte
	hasFailed bool
}

func (r *wasmReader) getError() error {
	if r.hasFailed {
		return errModuleFormat
	}
	return nil
}

func (r *wasmReader) readBytes(size uint64) (contents []byte) {
	if r.hasFailed = r.hasFailed || size > uint64(len(r.rest)); !r.hasFailed {
		contents, r.rest = r.rest[:size:size], r.rest[size:]
	}
	return contents
}

func (r *wasmReader) readByte() byte { return append(r.readBytes(1), 0)[0] }

func (r *wasmReader) expectBytes(expected string) {
	if string(r.readBytes(uint64(len(expected)))) != expected {
		r.hasFailed = true
	}
}

// readNumber reads an unsigned LEB128, or a signed one that is not negative.
func (r *wasmReader) readNumber() uint64 {
	number, size := binary.Uvarint(r.rest)
	if r.hasFailed = r.hasFailed || size <= 0; r.hasFailed {
		return 0
	}
	r.rest = r.rest[size:]
	return number
}

func (r *wasmReader) readVector() []byte { return r.readBytes(r.readNumber()) }

// readEach calls readEntry for each entry of a list.
func (r *wasmReader) readEach(readEntry func()) {
	for count := r.readNumber(); count > 0 && !r.hasFailed; count-- {
		readEntry()
	}
}

func appendVector(output, contents []byte) []byte {
	return append(binary.AppendUvarint(output, uint64(len(contents))), contents...)
}
