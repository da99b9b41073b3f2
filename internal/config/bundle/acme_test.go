package bundle

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidACMESettingsAreRefused(t *testing.T) {
	const listen, authority = "[listen]\nwebsocket = '[::]:443'\n", "[websocket_acme]\ndirectory_url = 'https://ca.example.org/directory'\n"
	for contents, expected := range map[string]string{
		listen + "[websocket_acme]\nemail = 'operator@example.org'\n":                    "websocket_acme.directory_url",
		listen + "[websocket_acme]\ndirectory_url = 'http://ca.example.org/'\n":          "websocket_acme.directory_url",
		listen + authority + "[websocket_tls]\ncertificate_file = 'a'\nkey_file = 'b'\n": "set only one",
		authority: "listen.websocket",
	} {
		path := filepath.Join(t.TempDir(), ConfigFile)
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		_, err := ReadConfig(path)
		require.ErrorContains(t, err, expected)
	}
}
