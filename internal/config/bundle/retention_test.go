package bundle

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecordRetentionIsAWholeNumberOfDays(t *testing.T) {
	readConfig := func(text string) (Config, error) {
		path := filepath.Join(t.TempDir(), ConfigFile)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return ReadConfig(path)
	}
	for text, expectedDays := range map[string]int{"": 7, "record_retention_days = 1": 1, "record_retention_days = 365": 365} {
		config, err := readConfig(text)
		require.NoError(t, err)
		require.Equal(t, time.Duration(expectedDays)*24*time.Hour, config.GetRecordRetention())
	}
	for _, value := range []string{"0", "-1", "366", "1.5", `"7d"`} {
		_, err := readConfig("record_retention_days = " + value)
		require.ErrorContains(t, err, "record_retention_days")
	}
}
