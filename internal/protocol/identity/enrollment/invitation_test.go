package enrollment

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestCodeIsFoundAmongOtherWords(t *testing.T) {
	withOffer := testCode
	withOffer.OfferedHome = 7
	for _, expected := range []Code{testCode, withOffer} {
		text := expected.Format()
		for _, form := range []string{text, strings.ToLower(text), strings.ReplaceAll(text, "-", " "), strings.ReplaceAll(text, "-", "")} {
			for _, format := range []string{"%s", "%s.", "Your code here %s keep this safe", "(https://example.org/#join=%s).", "رمزك:%s"} {
				actual, link, err := FindInvitation(fmt.Sprintf(format, form))
				require.NoError(t, err, format)
				require.Equal(t, expected, actual)
				require.Nil(t, link)
			}
		}
	}
	for _, message := range []string{testCode.Format() + " or " + withOffer.Format(), "Code: " + testCode.Format()[1:], "no code"} {
		_, _, err := FindInvitation(message)
		require.ErrorIs(t, err, ErrMalformedCode, message)
	}
}

func TestCodeThatStartsWithAValidCodeKeepsItsOffer(t *testing.T) {
	// The offer occupies the bytes that hold the checksum of a code without one.
	prefix, expected := testCode.Format(), testCode
	decoded, err := codeEncoding.DecodeString(normalizeCode(prefix))
	require.NoError(t, err)
	expected.OfferedHome = topology.Home(binary.BigEndian.Uint16(decoded[secretSize+tagSize:]))
	text := expected.Format()
	require.True(t, strings.HasPrefix(text, prefix+"-"))
	for _, message := range []string{text, "Your code: " + text + " have fun", text[:len(text)-2] + "\n" + text[len(text)-2:]} {
		actual, _, err := FindInvitation(message)
		require.NoError(t, err, message)
		require.Equal(t, expected, actual, message)
	}
}
