package contacts

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameWithADirectionMarkIsAccepted(t *testing.T) {
	first, second := parseAddresses(t)
	for _, name := range []string{"\u200fليلى", "\u202bليلى\u202c", "\u2067 ليلى\u2069 ", "لي\u061cلى"} {
		var book Book
		require.NoError(t, book.Add(name, first))
		require.Equal(t, "ليلى", book.FindName(first))
		require.ErrorContains(t, book.Add("ليلى", second), "another address")
		require.NoError(t, book.Remove(name))
	}
	require.ErrorContains(t, new(Book).Add("\u200f", first), "0 characters")
}

func TestNameLimitIsTheSameInEveryScript(t *testing.T) {
	first, _ := parseAddresses(t)
	require.NoError(t, new(Book).Add(strings.Repeat("李", maxNameLength), first))
	require.ErrorContains(t, new(Book).Add(strings.Repeat("李", maxNameLength+1), first), "97 characters")
}
