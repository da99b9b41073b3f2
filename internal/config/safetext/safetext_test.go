package safetext

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestEscapeKeepsEveryScript(t *testing.T) {
	for _, text := range []string{"Zoë", "李明", "می\u200cخواهم", "שָׁלוֹם", "नमस्ते", "👩\u200d🚒"} {
		require.Equal(t, text, Escape(text))
	}
}

func TestEscapeNeutralizesControls(t *testing.T) {
	for text, expected := range map[string]string{
		"\x1b[2J":     `\u001b[2J`,
		"a\r\nb":      `a\u000d\u000ab`,
		"\u009b31m":   `\u009b31m`,
		"\x9b31m":     "\ufffd31m",
		"a\u202eb":    `a\u202eb`,
		"a\u2028\x7f": `a\u2028\u007f`,
	} {
		require.Equal(t, expected, Escape(text))
	}
}

func FuzzQuote(f *testing.F) {
	f.Add("\"\\\x1b\u202e\xff")
	f.Fuzz(func(t *testing.T, text string) {
		quoted := Quote(text)
		require.True(t, utf8.ValidString(quoted))
		require.False(t, strings.ContainsFunc(quoted, IsUnsafe))
		var decoded string
		require.NoError(t, json.Unmarshal([]byte(quoted), &decoded))
		require.Equal(t, string([]rune(text)), decoded)
	})
}
