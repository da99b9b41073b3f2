package webphone

import (
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	// segmentPrefix starts an active segment of memory 0 whose address is an i32.const.
	segmentPrefix = "\x00\x41"
	// maxSegmentGap is the longest run of zeros that a merged segment holds.
	maxSegmentGap = 1024
)

type dataSegment struct {
	address  uint64
	contents []byte
}

// mergeDataSegments keeps the module's initial memory. Go's linker omits runs of zeros by writing 100,000 data
// segments. Their addresses compress worse than the zeros, and a browser decodes and copies each segment at every start.
func (m *wasmModule) mergeDataSegments() error {
	var segments []dataSegment
	input := m.readSection(dataSectionID)
	input.readEach(func() {
		input.expectBytes(segmentPrefix)
		address := input.readNumber()
		input.expectBytes(string(rune(endOpcode)))
		segments = append(segments, dataSegment{address, input.readVector()})
	})
	merged, err := mergeSegments(segments)
	m.sections[dataSectionID] = encodeSegments(merged)
	return cmp.Or(input.getError(), err)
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
