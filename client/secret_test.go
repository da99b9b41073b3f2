package client

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretStaysOutOfJSONLogs(t *testing.T) {
	var output strings.Builder
	secret := Secret{Passphrase: "confidential", Key: "confidential"}
	slog.New(slog.NewJSONHandler(&output, nil)).Info("open", "value", secret, "pointer", &secret, "options", ProfileOptions{Secret: secret})
	require.NotContains(t, output.String(), "confidential")
	require.Equal(t, 3, strings.Count(output.String(), "[secret]"))
}
