package identity

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddressIsFoundAmongOtherWords(t *testing.T) {
	for _, expected := range []Address{{ID: memberKey.GetID()}, {memberKey.GetID(), 12}, {memberKey.GetID(), 65535}} {
		text := expected.String()
		for _, format := range []string{"My address: %s", "%s.", "(%s) is mine", "Call https://example.org/#address=%s&name=A_B.", "%[1]s, again %[1]s"} {
			actual, err := FindAddress(fmt.Sprintf(format, text))
			require.NoError(t, err, format)
			require.Equal(t, expected, actual)
		}
		actual, err := FindAddress("> " + text[:30] + "\n> " + text[30:])
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		other := Address{ID: ID{1}}.String()
		for _, message := range []string{text + " or " + other, text + " or " + other[:40], "Mine: " + text[:len(text)-1] + " thanks", "no address"} {
			_, err := FindAddress(message)
			require.Error(t, err, message)
		}
	}
}
