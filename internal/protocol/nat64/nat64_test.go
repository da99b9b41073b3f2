package nat64

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOtherAnswersHaveNoPrefix(t *testing.T) {
	_, found := findPrefix([]netip.Addr{netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("::ffff:192.0.0.170"), discoveryAddresses[0]})
	require.False(t, found)
}
