package authority_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestHandlesOpenAfterPublicationsWithAClockAhead(t *testing.T) {
	network := authoritytest.Generate(t)
	before := loadBundle(t, network.ListRouters(topology.Spine)[0])
	for _, offset := range []time.Duration{3 * day, 3 * day, 0} {
		authoritytest.Publish(t, network, distributeAt(time.Now().Add(offset)))
	}
	encoded, err := os.ReadFile(filepath.Join(network.Path, document.GetFileName(topology.KindTopology)))
	require.NoError(t, err)
	update, err := document.Parse(encoded, before.View)
	require.NoError(t, err)
	installed, err := before.InstallUpdate(update, time.Now())
	require.NoError(t, err)
	require.True(t, canOpen(t, installed, before))
	require.NotEqual(t, before.View.KeyGeneration, installed.View.KeyGeneration, "phones must learn that their handles end")
}

func TestRevocationReturnsAfterPublicationsWithAClockAhead(t *testing.T) {
	network, revoked := authoritytest.Generate(t), identity.ID{1}
	authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error {
		return signer.RevokeMembers(revoked)
	})
	for _, offset := range []time.Duration{800 * day, 800 * day, 0} {
		authoritytest.Publish(t, network, distributeAt(time.Now().Add(offset)))
	}
	list, version := readRevocations(t, network)
	require.True(t, list.Contains(revoked.Hash()))
	require.False(t, readAuthority(t, network).GetNetwork().Revocations.OmitsOnlyExpired)
	require.Equal(t, version, readAuthority(t, network).GetNetwork().Revocations.ListVersion)
}

func TestRevocationWithAClockBehindDoesNotExpireEarly(t *testing.T) {
	network, revoked := authoritytest.Generate(t), identity.ID{1}
	past := distributeAt(time.Now().Add(-1000 * day))
	authoritytest.Publish(t, network, past)
	authoritytest.Publish(t, network, past, func(signer *authority.Authority, _ *authority.Publication) error {
		return signer.RevokeMembers(revoked)
	})
	for range 2 {
		authoritytest.Publish(t, network, distributeAt(time.Now()))
	}
	require.Contains(t, readAuthority(t, network).GetNetwork().RevokedMembers, revoked.Hash())
}

func TestFirstBundleFromAClockAheadIsWrittenAgain(t *testing.T) {
	network := authoritytest.Generate(t)
	portal := network.ListRouters(topology.Portal)[0]
	require.NoError(t, os.Remove(filepath.Join(portal.Directory, bundle.KeyFile)))
	authoritytest.Publish(t, network, revokeRouter(portal), authoritytest.Enroll(portal), distributeAt(time.Now().Add(3*day)))
	authoritytest.Publish(t, network, distributeAt(time.Now()))
	require.NoError(t, loadBundle(t, portal).Credentials.CheckValidity(time.Now()))
}

func TestFirstBundleFromAClockBehindIsWrittenAgain(t *testing.T) {
	network := authoritytest.Generate(t)
	portals, past := network.ListRouters(topology.Portal), time.Now().Add(-800*day)
	require.NoError(t, os.Remove(filepath.Join(portals[0].Directory, bundle.KeyFile)))
	authoritytest.Publish(t, network, revokeRouter(portals[0]), authoritytest.Enroll(portals[0]), distributeAt(past))
	require.NoError(t, os.Remove(filepath.Join(portals[0].Directory, bundle.UpdateFile)))
	authoritytest.Publish(t, network, distributeAt(past.Add(time.Minute)))
	authoritytest.Publish(t, network, distributeAt(time.Now()))
	require.NoError(t, loadBundle(t, portals[0]).Credentials.CheckValidity(time.Now()))
	authoritytest.Publish(t, network, distributeAt(time.Now()))
	require.NoFileExists(t, filepath.Join(portals[0].Directory, bundle.UpdateFile))
}

func TestServiceChangesFromAWrongClockAreListedAgain(t *testing.T) {
	for _, offset := range []time.Duration{3 * day, 800 * day, -800 * day} {
		network := authoritytest.Generate(t)
		for index, now := range []time.Time{time.Now().Add(offset), time.Now(), time.Now()} {
			authoritytest.Publish(t, network, distributeAt(now), func(signer *authority.Authority, publication *authority.Publication) error {
				publication.Spec.Issuer = &topologyfile.IssuerSpec{Address: netip.MustParseAddrPort("192.0.2.1:7000")}
				changes, err := signer.ListChanges(*publication)
				require.NoError(t, err)
				require.Equal(t, index < 2, slices.Contains(changes, "the issuer at 192.0.2.1:7000 needs the new issuer.json"), "offset %s, publication %d", offset, index)
				return nil
			})
		}
	}
}

func TestCorrectionOfAClockFarAheadRepeatsOnlyRefusedOutput(t *testing.T) {
	for _, firstOffset := range []time.Duration{0, -800 * day} {
		network := authoritytest.Generate(t)
		portal := network.ListRouters(topology.Portal)[0]
		addIssuer := func(_ *authority.Authority, publication *authority.Publication) error {
			publication.Spec.Issuer = &topologyfile.IssuerSpec{Address: netip.MustParseAddrPort("192.0.2.1:7000")}
			return nil
		}
		require.NoError(t, os.Remove(filepath.Join(portal.Directory, bundle.KeyFile)))
		authoritytest.Publish(t, network, revokeRouter(portal), authoritytest.Enroll(portal), addIssuer, distributeAt(time.Now().Add(firstOffset)))
		require.NoError(t, os.RemoveAll(filepath.Join(network.ListRouters(topology.Spine)[0].Directory, bundle.UpdateFile)))
		for range 2 {
			authoritytest.Publish(t, network, addIssuer, distributeAt(time.Now().Add(800*day)))
		}
		authoritytest.Publish(t, network, addIssuer, distributeAt(time.Now()), func(signer *authority.Authority, publication *authority.Publication) error {
			changes, err := signer.ListChanges(*publication)
			var expected []string
			if firstOffset != 0 {
				expected = []string{portal.Name + " needs its bundle installed by hand", "the issuer at 192.0.2.1:7000 needs the new issuer.json"}
			}
			require.ElementsMatch(t, expected, slices.DeleteFunc(changes, func(change string) bool { return !strings.Contains(change, " needs ") }))
			return err
		})
		require.NoFileExists(t, filepath.Join(network.ListRouters(topology.Spine)[0].Directory, bundle.UpdateFile))
	}
}

func TestPublicationWithAClockFarAheadListsNoRunningRouter(t *testing.T) {
	knownissue.ExpectFailure(t, "needs its bundle installed by hand", func(t *testing.T) {
		authoritytest.Publish(t, authoritytest.Generate(t), distributeAt(time.Now().Add(800*day)), func(signer *authority.Authority, publication *authority.Publication) error {
			changes, err := signer.ListChanges(*publication)
			require.NoError(t, err)
			require.Empty(t, changes)
			return nil
		})
	})
}
