package webphone

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

// Codes of the WebAssembly binary format.
const (
	moduleHeaderSize = 8
	dataSectionID    = 11
	// segmentPrefix starts an active segment of memory 0 whose address is an i32.const, and endOpcode follows that address.
	segmentPrefix = "\x00\x41"
	endOpcode     = 0x0b
)

// maxSegmentGap is the longest run of zeros that a merged segment holds.
const maxSegmentGap = 1024

var errModuleFormat = errors.New("the linker's WebAssembly module has an unexpected format")

type dataSegment struct {
	address  uint64
	contents []byte
}

// mergeDataSegments returns a module with the same initial memory. Go's linker omits runs of zeros by writing 100,000 data
// segments. Their addresses compress worse than the zeros, and a browser decodes and copies each segment at every start.
func mergeDataSegments(module []byte) ([]byte, error) {
	input := bytes.NewBuffer(module)
	output := bytes.Clone(input.Next(moduleHeaderSize))
	for input.Len() > 0 {
		id := input.Next(1)[0]
		section, err := readVector(input)
		if err != nil {
			return nil, err
		}
		if id == dataSectionID {
			segments, readErr := readSegments(bytes.NewBuffer(section))
			merged, mergeErr := mergeSegments(segments)
			if err := cmp.Or(readErr, mergeErr); err != nil {
				return nil, err
			}
			section = encodeSegments(merged)
		}
		output = appendVector(append(output, id), section)
	}
	return output, nil
}

func readSegments(input *bytes.Buffer) (segments []dataSegment, _ error) {
	count, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, errModuleFormat
	}
	for range count {
		prefix := input.Next(len(segmentPrefix))
		address, addressErr := binary.ReadUvarint(input) // The encoding is signed, but no address is negative.
		opcode, _ := input.ReadByte()
		contents, contentsErr := readVector(input)
		if string(prefix) != segmentPrefix || addressErr != nil || opcode != endOpcode || contentsErr != nil {
			return nil, errModuleFormat
		}
		segments = append(segments, dataSegment{address, contents})
	}
	return segments, nil
}

// mergeSegments refuses segments that overlap, because their order would matter.
func mergeSegments(segments []dataSegment) (merged []dataSegment, _ error) {
	slices.SortFunc(segments, func(a, b dataSegment) int { return cmp.Compare(a.address, b.address) })
	var endAddress uint64
	for _, segment := range segments {
		if segment.address < endAddress {
			return nil, errModuleFormat
		}
		if len(merged) == 0 || segment.address-endAddress > maxSegmentGap {
			merged, endAddress = append(merged, dataSegment{address: segment.address}), segment.address
		}
		last := &merged[len(merged)-1]
		last.contents = append(append(last.contents, make([]byte, segment.address-endAddress)...), segment.contents...)
		endAddress = segment.address + uint64(len(segment.contents))
	}
	return merged, nil
}

func encodeSegments(segments []dataSegment) []byte {
	const signBit, continuationBit = 0x40, 0x80
	output := binary.AppendUvarint(nil, uint64(len(segments)))
	for _, segment := range segments {
		output = binary.AppendUvarint(append(output, segmentPrefix...), segment.address)
		if last := &output[len(output)-1]; *last&signBit != 0 {
			*last |= continuationBit
			output = append(output, 0)
		}
		output = appendVector(append(output, endOpcode), segment.contents)
	}
	return output
}

func readVector(input *bytes.Buffer) ([]byte, error) {
	size, err := binary.ReadUvarint(input)
	if err != nil || size > uint64(input.Len()) {
		return nil, errModuleFormat
	}
	return input.Next(int(size)), nil
}

func appendVector(output, contents []byte) []byte {
	return append(binary.AppendUvarint(output, uint64(len(contents))), contents...)
}
