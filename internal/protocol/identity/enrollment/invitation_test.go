package enrollment

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
