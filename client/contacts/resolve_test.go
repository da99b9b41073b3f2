package contacts

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// The terminal and the SIP gateway pass an unknown option or dial prefix to Resolve, as a part of the callee.
func TestDialedAddressWithOtherTextIsRefused(t *testing.T) {
	expected := identity.Address{ID: identity.ID{1}}.String()
	for _, format := range []string{"--withheld %s", "-withhold %s", "%s withhold", "\u2014withhold %s", "*67%s", "141%s", "+*67%s"} {
		text := fmt.Sprintf(format, expected)
		_, err := new(Book).Resolve(text)
		require.Error(t, err, format)
		_, err = client.ParseAddress(text)
		require.Error(t, err, format)
		require.Error(t, new(client.Address).UnmarshalText([]byte(text)), format)

		actual, err := client.FindAddress(text)
		require.NoError(t, err, format)
		require.Equal(t, expected, actual.String())
	}
}
