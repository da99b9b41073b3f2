package architecture_test

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A local variable on the heap outlasts its frame until the next garbage collection. Those of a lighthouse hold call IDs beside
// handles and routes, and the audit finds them only if no collection precedes its dump.
func TestNoLocalVariableOfALighthousesCallPathMovesToTheHeap(t *testing.T) {
	t.Parallel()
	const corePath = "github.com/vanterra/mist/internal/core/lighthouse"
	output, err := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-m", corePath, corePath+"/calls", corePath+"/downlink").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "does not escape")
	require.Empty(t, regexp.MustCompile(`.*moved to heap: \w.*`).FindAllString(string(output), -1))
}
