package portal

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
)

func TestOutdatedPhoneIsLoggedOnce(t *testing.T) {
	f := newFixture(t)
	var output strings.Builder
	f.Logger = slog.New(slog.NewTextHandler(&output, nil))
	probe := (&access.Packet{Kind: access.PacketProbe, ID: 1}).Append(nil)
	require.Equal(t, access.PacketProbeReply, f.exchange(access.Endpoint{}, probe).Kind)
	require.Empty(t, output.String())

	probe[0] = access.FirstStableVersion - 1
	for range 3 {
		require.Zero(t, f.exchange(access.Endpoint{}, probe).Kind)
	}
	require.Equal(t, 1, strings.Count(output.String(), "must be upgraded"))
}
