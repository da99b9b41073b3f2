package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestLimitOfTheUplinkOutlastsAPublication(t *testing.T) {
	load, spine := newUplinkLoad(t), healthy
	spine.SendDelay = time.Second
	load.run(time.Second, time.Millisecond, false, spine)
	load.relay.SetView(load.now, load.network.View)
	require.Greater(t, load.run(100*time.Millisecond, time.Millisecond, false, spine)[wire.ClassInvite], 90)
}
