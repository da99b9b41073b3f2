package bundle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

// After a first start with an old bundle, or a long outage, a group seals at most 126 epochs after its oldest keys.
func TestPublicationAfterAnOldFirstBundleKeepsTheHandles(t *testing.T) {
	const age = 200 * day
	for _, isDistributed := range []bool{false, true} {
		network, signingTime := authoritytest.Generate(t), time.Now()
		spine := network.ListRouters(topology.Spine)[0]
		running, sealed := loadBundle(t, spine), make([]byte, handle.Overhead)
		var keyring handle.Keyring
		require.NoError(t, running.LoadKeyring(&keyring, signingTime))
		keyring.SetSealingEpoch(bundle.GetEpoch(signingTime.Add(126*day), running.View.HandleEpoch))
		keyring.Seal(sealed, handle.KindReply, nil)

		advanceClock := func(_ *authority.Authority, publication *authority.Publication) error {
			publication.Now = signingTime.Add(age)
			return nil
		}
		var err error
		if isDistributed {
			running, err = running.InstallUpdate(publishUpdate(t, network, running, advanceClock), signingTime.Add(age))
		} else {
			authoritytest.Publish(t, network, advanceClock)
			running, err = running.Reload(signingTime.Add(age))
		}
		require.NoError(t, err)
		require.EqualValues(t, 2, running.View.Version)
		canOpen := func() bool {
			require.NoError(t, running.LoadKeyring(&keyring, signingTime))
			_, isOpened := keyring.Open(nil, handle.KindReply, sealed)
			return isOpened
		}
		require.True(t, canOpen(), "the publication has erased the key of a current handle")
		require.NoError(t, running.EraseRetiredKeys(signingTime.Add(age)))
		require.False(t, canOpen())
	}
}
