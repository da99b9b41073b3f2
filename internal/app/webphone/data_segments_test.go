package webphone

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	testModuleHeader = "\x00asm\x01\x00\x00\x00"
	customSection    = "\x00\x03\x01ab"
	// Its segments are at the addresses 1, 5 and 8192. The last has the sign bit in its second byte.
	splitDataSection = "\x0b\x16\x03" + "\x00\x41\x01\x0b\x02ab" + "\x00\x41\x05\x0b\x01c" + "\x00\x41\x80\xc0\x00\x0b\x01d"
)

func TestMergeDataSegmentsFillsOnlyShortGaps(t *testing.T) {
	merged, err := mergeDataSegments([]byte(testModuleHeader + splitDataSection + customSection))
	require.NoError(t, err)
	const expectedSection = "\x0b\x13\x02" + "\x00\x41\x01\x0b\x05ab\x00\x00c" + "\x00\x41\x80\xc0\x00\x0b\x01d"
	require.Equal(t, testModuleHeader+expectedSection+customSection, string(merged))
}

func TestMergeDataSegmentsRefusesOtherFormats(t *testing.T) {
	for name, section := range map[string]string{
		"truncated":   splitDataSection[:10],
		"passive":     "\x0b\x04\x01\x01\x01a",
		"overlapping": "\x0b\x0e\x02" + "\x00\x41\x01\x0b\x02ab" + "\x00\x41\x02\x0b\x01c",
	} {
		_, err := mergeDataSegments([]byte(testModuleHeader + section))
		require.ErrorIs(t, err, errModuleFormat, name)
	}
}

func FuzzMergeDataSegments(f *testing.F) {
	f.Add([]byte(testModuleHeader + splitDataSection + customSection))
	f.Fuzz(func(t *testing.T, module []byte) {
		merged, err := mergeDataSegments(module)
		if err != nil {
			return
		}
		mergedTwice, err := mergeDataSegments(merged)
		require.NoError(t, err)
		require.True(t, bytes.Equal(merged, mergedTwice))
	})
}
