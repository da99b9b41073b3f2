package webphone

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// Its segments are at the addresses 5, 1 and 8192. The last has the sign bit in its second byte.
	splitDataSection = "\x0b\x16\x03" + "\x00\x41\x05\x0b\x01c" + "\x00\x41\x01\x0b\x02ab" + "\x00\x41\x80\xc0\x00\x0b\x01d"
	// There is one import, and the functions a, b and c. The first has a local, and the last has another type than Go's.
	codeSections = "\x02\x01\x01" + "\x03\x04\x03\x00\x00\x01" + "\x07\x01\x00" + "\x0a\x0c\x03" + "\x04\x01\x01\x7f\x0b" + "\x02\x00\x0b" + "\x02\x00\x0b"
	nameSection  = "\x00\x11\x04name\x01\x0a\x03" + "\x01\x01a\x02\x01b\x03\x01c"
)

func TestMergeDataSegmentsFillsOnlyShortGaps(t *testing.T) {
	module, err := parseModule([]byte(moduleHeader + splitDataSection + nameSection))
	require.NoError(t, err)
	require.NoError(t, module.mergeDataSegments())
	const expectedSection = "\x0b\x13\x02" + "\x00\x41\x01\x0b\x05ab\x00\x00c" + "\x00\x41\x80\xc0\x00\x0b\x01d"
	require.Equal(t, moduleHeader+expectedSection, string(module.encode()))
}

func TestOtherModuleFormatsAreRefused(t *testing.T) {
	for name, section := range map[string]string{
		"truncated":   splitDataSection[:10],
		"passive":     "\x0b\x04\x01\x01\x01a",
		"overlapping": "\x0b\x0e\x02" + "\x00\x41\x01\x0b\x02ab" + "\x00\x41\x02\x0b\x01c",
	} {
		module, err := parseModule([]byte(moduleHeader + section))
		if err == nil {
			err = module.mergeDataSegments()
		}
		require.ErrorIs(t, err, errModuleFormat, name)
	}
}

func TestPrecompilersCallEachListedGoFunctionOnce(t *testing.T) {
	module, err := parseModule([]byte(moduleHeader + codeSections + nameSection))
	require.NoError(t, err)
	require.NoError(t, module.addPrecompilers([]string{"b", "removed", "a", "b", "c"}))
	var bodies []string
	input := module.readSection(codeSectionID)
	input.readEach(func() { bodies = append(bodies, string(input.readVector())) })
	require.Equal(t, []string{
		"\x01\x01\x7f" + returnIfNegative + "\x0b", "\x00" + returnIfNegative + "\x0b", "\x00\x0b",
		"\x00\x41\x7f\x10\x02\x1a\x41\x00\x0b", "\x00\x41\x7f\x10\x01\x1a\x41\x00\x0b", "\x00\x41\x00\x0b",
	}, bodies)
	require.Equal(t, "\x06\x00\x00\x01\x00\x00\x00", string(module.sections[functionSectionID]))
	require.Equal(t, "\x03\x0bprecompile0\x00\x04\x0bprecompile1\x00\x05\x0bprecompile2\x00\x06", string(module.sections[exportSectionID]))
}

func FuzzRewriteModule(f *testing.F) {
	f.Add([]byte(moduleHeader + codeSections + splitDataSection + nameSection))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		module, err := parseModule(encoded)
		if err != nil || module.mergeDataSegments() != nil || module.addPrecompilers([]string{"a", "b"}) != nil {
			return
		}
		reparsed, err := parseModule(module.encode())
		require.NoError(t, err)
		require.NoError(t, reparsed.mergeDataSegments())
		require.Equal(t, module.sections[dataSectionID], reparsed.sections[dataSectionID])
	})
}
