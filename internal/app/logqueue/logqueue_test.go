package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputDelaysNoWriteAndLearnsWhatWasDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer := New(output)
		for range 1 + maxQueuedWrites + 7 {
			_, err := io.WriteString(writer, "line\n")
			require.NoError(t, err)
			synctest.Wait()
		}
		writer.Close()
		go func() { <-writer.done; _ = output.Close() }()
		log, err := io.ReadAll(reader)
		require.NoError(t, err)
		report, hasLines := strings.CutPrefix(string(log), strings.Repeat("line\n", 1+maxQueuedWrites))
		require.True(t, hasLines)
		require.JSONEq(t, `{"level":"WARN","msg":"the log was blocked","dropped":7}`, report)
	})
}
