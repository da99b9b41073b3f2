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
		var members []*bundle.Bundle
		var handles [][]byte
		spines := network.ListRouters(topology.Spine)
		for _, spine := range spines {
			if spine.GroupName != spines[0].GroupName {
				continue
			}
			member, sealed := loadBundle(t, spine), make([]byte, handle.Overhead)
			var keyring handle.Keyring
			require.NoError(t, member.LoadKeyring(&keyring, signingTime))
			keyring.SetSealingEpoch(bundle.GetEpoch(signingTime.Add(126*day), member.View.HandleEpoch))
			keyring.Seal(sealed, handle.KindReply, nil)
			members, handles = append(members, member), append(handles, sealed)
		}
		require.Greater(t, len(members), 1)
		countOpenings := func() (count int) {
			for _, member := range members {
				var keyring handle.Keyring
				require.NoError(t, member.LoadKeyring(&keyring, signingTime))
				for _, sealed := range handles {
					if _, isOpened := keyring.Open(nil, handle.KindReply, sealed); isOpened {
						count++
					}
				}
			}
			return count
		}

		advanceClock := func(_ *authority.Authority, publication *authority.Publication) error {
			publication.Now = signingTime.Add(age)
			return nil
		}
		install := func(member *bundle.Bundle) (*bundle.Bundle, error) { return member.Reload(signingTime.Add(age)) }
		if isDistributed {
			update := publishUpdate(t, network, members[0], advanceClock)
			install = func(member *bundle.Bundle) (*bundle.Bundle, error) {
				return member.InstallUpdate(update, signingTime.Add(age))
			}
		} else {
			authoritytest.Publish(t, network, advanceClock)
		}
		for index := range members {
			var err error
			members[index], err = install(members[index])
			require.NoError(t, err)
			require.EqualValues(t, 2, members[index].View.Version)
			require.Equal(t, len(members)*len(handles), countOpenings(), "the publication has erased the key of a current handle")
		}
		for _, member := range members {
			require.NoError(t, member.EraseRetiredKeys(signingTime.Add(age)))
		}
		require.Zero(t, countOpenings())
	}
}
