package linksetup

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestBootIDDependsOnTheTimeNamespace(t *testing.T) {
	procfs := fstest.MapFS{"sys/kernel/random/boot_id": {Data: []byte("kernel")}}
	require.NotZero(t, readBootID(procfs))
	readWithOffsets := func(offsets string) uint32 {
		procfs["self/timens_offsets"] = &fstest.MapFile{Data: []byte(offsets)}
		return readBootID(procfs)
	}
	bootID := readWithOffsets("boottime 0 0")
	require.NotEqual(t, bootID, readWithOffsets("boottime 60 0"))
	require.Equal(t, bootID, readWithOffsets("boottime 0 0"))
}
