package authority_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

var stages = []authority.Stage{authority.StageAdd, authority.StageActivate, authority.StageRetire}

func loadBundle(t *testing.T, router *cluster.Router) *bundle.Bundle {
	t.Helper()
	loaded, err := bundle.Load(router.GetConfigPath(), time.Now())
	require.NoError(t, err)
	require.NoError(t, loaded.RefusedUpdate)
	return loaded
}

func readAuthority(t *testing.T, network *cluster.Manifest) *authority.Authority {
	t.Helper()
	signer, err := network.ReadAuthority()
	require.NoError(t, err)
	return signer
}

// canOpen reports whether opener opens what sealer seals.
func canOpen(t *testing.T, opener, sealer *bundle.Bundle) bool {
	t.Helper()
	var keyring handle.Keyring
	sealed := make([]byte, handle.Overhead)
	require.NoError(t, sealer.LoadKeyring(&keyring, time.Now()))
	keyring.Seal(sealed, handle.KindSpine, nil)
	require.NoError(t, opener.LoadKeyring(&keyring, time.Now()))
	_, isOpened := keyring.Open(nil, handle.KindSpine, sealed)
	return isOpened
}

func rotateGroup(router *cluster.Router, stage authority.Stage) authoritytest.Change {
	return func(signer *authority.Authority, publication *authority.Publication) error {
		return signer.RotateGroupKeys(router.Level.String()+"/"+router.GroupName, stage, publication.Now)
	}
}

func revokeRouter(router *cluster.Router) authoritytest.Change {
	return func(signer *authority.Authority, publication *authority.Publication) error {
		_, err := signer.RevokeRouter(router.Name, publication.Now)
		return err
	}
}

func TestBundleHoldsOnlyItsOwnSecrets(t *testing.T) {
	network := authoritytest.Generate(t)
	authoritySeed := readAuthority(t, network).GetIssuingKey().Seed()
	for _, router := range network.Routers {
		loaded := loadBundle(t, router)
		rest, err := os.ReadFile(filepath.Join(router.Directory, bundle.InstalledFile))
		require.NoError(t, err)
		var decoded []byte
		for block, rest := pem.Decode(rest); block != nil; block, rest = pem.Decode(rest) {
			decoded = append(decoded, block.Bytes...)
		}
		require.False(t, bytes.Contains(decoded, authoritySeed))
		for _, other := range network.Routers {
			isNeighbor := slices.ContainsFunc(loaded.View.Neighbors, func(neighbor topology.Router) bool { return neighbor.ID == other.ID })
			require.Equal(t, isNeighbor || other == router, bytes.Contains(decoded, []byte(other.Name)))
			if router.Level != topology.Portal && other.Level != topology.Portal {
				require.Equal(t, router.Level == other.Level, canOpen(t, loaded, loadBundle(t, other)))
			}
		}
	}
}

func TestEachKeyStageIsCompatibleWithThePrevious(t *testing.T) {
	network := authoritytest.Generate(t)
	spine := network.ListRouters(topology.Spine)[0]
	original := loadBundle(t, spine)
	previous := original
	for index, stage := range stages {
		authoritytest.Publish(t, network, rotateGroup(spine, stage))
		next := loadBundle(t, spine)
		require.True(t, canOpen(t, next, previous) && canOpen(t, previous, next), stage)
		directory, _, err := network.ReadDirectory()
		require.NoError(t, err)
		require.EqualValues(t, []int{1, 2, 2}[index], directory.Spines[0].Generation, stage)
		require.EqualValues(t, []int{1, 3, 3}[index], directory.Version, stage)
		previous = next
	}
	require.False(t, canOpen(t, previous, original) || canOpen(t, original, previous))
}

func TestStagesMustBePublishedInOrder(t *testing.T) {
	signer := readAuthority(t, authoritytest.Generate(t))
	require.ErrorContains(t, signer.RotateAuthorityKey(authority.StageRetire), "the next stage is add, not retire")
	require.ErrorContains(t, signer.RotateAuthorityKey("begin"), "is not add, activate or retire")
	require.NoError(t, signer.RotateAuthorityKey(authority.StageAdd))
	require.ErrorContains(t, signer.RotateAuthorityKey(authority.StageRetire), "the next stage is activate")
	require.ErrorContains(t, signer.RotateAuthorityKey(authority.StageActivate), "run `mist authority sign`")
	require.ErrorContains(t, signer.RotateGroupKeys("spine/none", authority.StageAdd, time.Now()), "which has: lighthouse/")
}

func TestSeizedKeysOpenNothingNew(t *testing.T) {
	network := authoritytest.Generate(t)
	revoked, other := network.Routers[0], network.Routers[1]
	// The router is seized in the middle of a routine rotation, so it also holds the next generation.
	authoritytest.Publish(t, network, rotateGroup(revoked, authority.StageAdd))
	seized := loadBundle(t, revoked)
	authoritytest.Publish(t, network)
	authoritytest.Publish(t, network, revokeRouter(revoked))
	require.NoFileExists(t, filepath.Join(revoked.Directory, bundle.UpdateFile))
	for _, neighbor := range loadBundle(t, other).View.Neighbors {
		require.NotEqual(t, seized.View.Self.PublicKey, neighbor.PublicKey)
	}
	authoritytest.Publish(t, network, rotateGroup(revoked, authority.StageActivate))
	require.False(t, canOpen(t, seized, loadBundle(t, other)))

	require.ErrorContains(t, authoritytest.Enroll(revoked)(readAuthority(t, network), nil), "its key is revoked")
	require.NoError(t, os.Remove(filepath.Join(revoked.Directory, bundle.KeyFile)))
	require.NoError(t, os.Remove(filepath.Join(revoked.Directory, bundle.InstalledFile)))
	authoritytest.Publish(t, network, authoritytest.Enroll(revoked))
	replacement := loadBundle(t, revoked)
	require.Equal(t, revoked.ID, replacement.View.Self.ID)
	require.True(t, canOpen(t, replacement, loadBundle(t, other)))
}

func TestRevokedPortalLeavesTheDirectory(t *testing.T) {
	network := authoritytest.Generate(t)
	portals := network.ListRouters(topology.Portal)
	authoritytest.Publish(t, network, revokeRouter(portals[0]))
	directory, _, err := network.ReadDirectory()
	require.NoError(t, err)
	require.Len(t, directory.Regions[0].Portals, 1)
	require.Equal(t, portals[1].ID, directory.Regions[0].Portals[0].ID)
}

func TestEnrolledKeyIsNotReplacedSilently(t *testing.T) {
	network := authoritytest.Generate(t)
	signer, router := readAuthority(t, network), network.Routers[0]
	require.NoError(t, authoritytest.Enroll(router)(signer, nil))
	require.ErrorContains(t, authoritytest.Enroll(&cluster.Router{Name: router.Name, Directory: t.TempDir()})(signer, nil), "enrolled with another key")
	require.ErrorContains(t, authoritytest.Enroll(&cluster.Router{Name: "copy", Directory: router.Directory})(signer, nil), "already enrolled as")
	_, err := authority.Create(network.GetAuthorityPath())
	require.ErrorContains(t, err, "already holds an authority")
}

func TestAuthorityRotation(t *testing.T) {
	network := authoritytest.Generate(t)
	online, offline := network.Routers[0], network.Routers[1]
	original := loadBundle(t, offline).View.Authorities
	oldKey := readAuthority(t, network).GetIssuingKey()
	for range 2 {
		for _, stage := range stages {
			previous := loadBundle(t, online)
			authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error {
				return signer.RotateAuthorityKey(stage)
			})
			for _, pair := range [][2]*bundle.Bundle{{previous, loadBundle(t, online)}, {loadBundle(t, online), previous}} {
				leaf, err := x509.ParseCertificate(pair[0].Credentials.GetEncodedCertificate())
				require.NoError(t, err)
				require.True(t, slices.ContainsFunc(pair[1].View.Authorities, func(key ed25519.PublicKey) bool {
					return ed25519.Verify(key, leaf.RawTBSCertificate, leaf.Signature)
				}), stage)
			}
		}
	}
	current := loadBundle(t, offline).View.Authorities
	require.Len(t, current, 1)
	require.NotEqual(t, original, current)
	_, signed, err := network.ReadDirectory()
	require.NoError(t, err)
	_, err = topology.ParseDirectoryCache(signed, original)
	require.NoError(t, err, "a phone that missed both rotations follows the history")
	state, err := os.ReadFile(filepath.Join(network.GetAuthorityPath(), authority.StateFile))
	require.NoError(t, err)
	require.NotContains(t, string(state), base64.StdEncoding.EncodeToString(oldKey))
}

func TestRevokedMember(t *testing.T) {
	network, id := authoritytest.Generate(t), identity.ID{1}
	authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error {
		return signer.RevokeMembers(id)
	})
	require.Equal(t, [][32]byte{id.Hash()}, loadBundle(t, network.Routers[0]).View.RevokedMembers)
	_, err := readAuthority(t, network).IssueMembership(id, "name", time.Now())
	require.ErrorContains(t, err, "is revoked")
}

func FuzzState(f *testing.F) {
	directory := authoritytest.Generate(f).GetAuthorityPath()
	path := filepath.Join(directory, authority.StateFile)
	seed, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, contents []byte) {
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		if signer, err := authority.Read(directory); err == nil {
			require.Len(t, signer.GetIssuingKey(), ed25519.PrivateKeySize)
			require.Contains(t, signer.FormatSummary(), "authority: ")
		}
	})
}

func TestBootstrapFileAdmitsOnlyDirectoriesThatMayStillBeServed(t *testing.T) {
	network, now := authoritytest.Generate(t), time.Now()
	for _, step := range []struct {
		elapsed  time.Duration
		expected uint64
	}{{0, 1}, {time.Hour, 1}, {2 * day, 3}, {2*day + time.Hour, 3}} {
		authoritytest.Publish(t, network, rotateGroup(network.ListRouters(topology.Spine)[0], authority.StageAdd), func(_ *authority.Authority, publication *authority.Publication) error {
			publication.Now, publication.IsDistributed = now.Add(step.elapsed), true
			return nil
		})
		contents, err := os.ReadFile(network.GetBootstrapPath())
		require.NoError(t, err)
		bootstrap, err := pki.ParseBootstrap(contents)
		require.NoError(t, err)
		require.Equal(t, step.expected, bootstrap.OldestVersion)
	}
}
