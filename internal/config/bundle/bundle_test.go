package bundle_test

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

const day = 24 * time.Hour

func readFile(tb testing.TB, router *cluster.Router, name string) []byte {
	tb.Helper()
	contents, err := os.ReadFile(filepath.Join(router.Directory, name))
	require.NoError(tb, err)
	return contents
}

func writeFile(tb testing.TB, router *cluster.Router, name string, contents []byte) {
	tb.Helper()
	require.NoError(tb, os.WriteFile(filepath.Join(router.Directory, name), contents, 0o600))
}

func loadBundle(tb testing.TB, router *cluster.Router) *bundle.Bundle {
	tb.Helper()
	loaded, err := bundle.Load(router.GetConfigPath(), time.Now())
	require.NoError(tb, err)
	return loaded
}

func TestUpdateIsInstalledOnce(t *testing.T) {
	network := authoritytest.Generate(t)
	for _, router := range network.Routers {
		first := loadBundle(t, router)
		require.Equal(t, router.Name, first.View.Self.Name)
		require.Equal(t, router.Level <= topology.Relay, first.Directory != nil)
		authoritytest.Publish(t, network)
		checked, err := bundle.Check(router.GetConfigPath(), time.Now())
		require.NoError(t, err)
		require.FileExists(t, filepath.Join(router.Directory, bundle.UpdateFile))
		second, err := first.Reload(time.Now())
		require.NoError(t, err)
		require.Equal(t, first.View.Version+1, second.View.Version)
		require.Equal(t, checked.View, second.View)
		require.Equal(t, first.DirectoryVersion, second.DirectoryVersion, "phones need not fetch an unchanged directory")
		require.NoFileExists(t, filepath.Join(router.Directory, bundle.UpdateFile))
		_, err = second.Reload(time.Now())
		require.NoError(t, err)
	}
}

func TestOnlyOptionalBlocksAreSkipped(t *testing.T) {
	network := authoritytest.Generate(t)
	router := network.Routers[0]
	loadBundle(t, router)
	installed := readFile(t, router, bundle.InstalledFile)
	for blockType, isOptional := range map[string]bool{"MIST OPTIONAL KEY V1": true, "MIST REQUIRED KEY V1": false} {
		block := pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: []byte{1}})
		_, err := bundle.DecodeContents(slices.Concat(block, block, installed))
		require.Equal(t, isOptional, err == nil, err)
	}
}

func TestBadUpdateChangesNothing(t *testing.T) {
	network := authoritytest.Generate(t)
	router, other := network.Routers[0], network.Routers[1]
	issueUpdate := func(changes ...authoritytest.Change) []byte {
		authoritytest.Publish(t, network, changes...)
		return readFile(t, router, bundle.UpdateFile)
	}
	older := issueUpdate()
	issueUpdate()
	running, installed := loadBundle(t, router), readFile(t, router, bundle.InstalledFile)
	valid := issueUpdate()
	corruptSecret := bytes.Clone(valid)
	corruptSecret[60] = map[bool]byte{true: 'B', false: 'A'}[corruptSecret[60] == 'A']
	withoutSecrets, err := bundle.DecodeContents(valid)
	require.NoError(t, err)
	withoutSecrets.Secrets = nil
	updates := map[string][]byte{
		"rollback refused: bundle has topology version 2, and version 3 is installed": older,
		"another router's key":              readFile(t, other, bundle.UpdateFile),
		"truncated or corrupt":              valid[:len(valid)-40],
		"checksum of a group secret":        corruptSecret,
		"no group secret":                   withoutSecrets.Encode(),
		"expired at":                        issueUpdate(authoritytest.SetValidity(time.Now().Add(-2*day), time.Now().Add(-day))),
		"not yet valid":                     issueUpdate(authoritytest.SetValidity(time.Now().Add(day), time.Now().Add(2*day))),
		"not signed by a trusted authority": issueFromOtherAuthority(t, network, router),
	}
	for expected, update := range updates {
		writeFile(t, router, bundle.UpdateFile, update)
		_, err := running.Reload(time.Now())
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, bundle.UpdateFile)
		_, err = bundle.Check(router.GetConfigPath(), time.Now())
		require.ErrorContains(t, err, expected)
		restarted := loadBundle(t, router)
		require.ErrorContains(t, restarted.RefusedUpdate, expected)
		require.Equal(t, running.View, restarted.View)
		require.Equal(t, installed, readFile(t, router, bundle.InstalledFile))
	}

	require.NoError(t, os.Remove(filepath.Join(router.Directory, bundle.UpdateFile)))
	writeFile(t, router, bundle.InstalledFile, older)
	_, err = running.Reload(time.Now())
	require.ErrorContains(t, err, "rollback refused")
}

// issueFromOtherAuthority returns a bundle for router's key that a new authority signed.
func issueFromOtherAuthority(t *testing.T, network *cluster.Manifest, router *cluster.Router) []byte {
	t.Helper()
	require.NoError(t, os.RemoveAll(network.GetAuthorityPath()))
	_, err := authority.Create(network.GetAuthorityPath())
	require.NoError(t, err)
	authoritytest.Publish(t, network, authoritytest.Enroll(network.Routers...))
	return readFile(t, router, bundle.UpdateFile)
}

func TestConfigErrorsNameTheKey(t *testing.T) {
	network := authoritytest.Generate(t)
	spine, portal := network.ListRouters(topology.Spine)[0], network.ListRouters(topology.Portal)[0]
	for _, test := range []struct {
		router           *cluster.Router
		config, expected string
	}{
		{spine, "", "listen.link: a spine needs"},
		{spine, "[listen]\nlink = '0.0.0.0:1'\nudp = ['0.0.0.0:1']", "must never accept phones"},
		{spine, "[listen]\nlink = ':1'", "listen.link"},
		{spine, "log_level = 'loud'", "log_level"},
		{spine, "data_directory = ''", "data_directory: must not be empty"},
		{portal, "", "listen.udp: a portal needs"},
		{portal, "[websocket_tls]\nkey_file = 'a'", "needs both"},
	} {
		writeFile(t, test.router, bundle.ConfigFile, []byte(test.config))
		_, err := bundle.Load(test.router.GetConfigPath(), time.Now())
		require.ErrorContains(t, err, test.router.GetConfigPath())
		require.ErrorContains(t, err, test.expected)
	}
}

// canOpenOldHandle seals a handle now, calls EraseRetiredKeys at each offset from now, and reports
// whether the installed file can then still open the handle.
func canOpenOldHandle(t *testing.T, offsets ...time.Duration) bool {
	t.Helper()
	router, start := authoritytest.Generate(t).Routers[0], time.Now()
	loaded, sealed := loadBundle(t, router), make([]byte, handle.Overhead)
	var keyring handle.Keyring
	require.NoError(t, loaded.LoadKeyring(&keyring, start))
	keyring.Seal(sealed, handle.KindReply, nil)
	for _, offset := range offsets {
		require.NoError(t, loaded.EraseRetiredKeys(start.Add(offset)))
	}
	require.NoError(t, loadBundle(t, router).LoadKeyring(&keyring, start))
	_, isOpened := keyring.Open(nil, handle.KindReply, sealed)
	return isOpened
}

func TestRetiredKeysAreErased(t *testing.T) {
	const epoch = topologyfile.DefaultHandleEpoch
	require.True(t, canOpenOldHandle(t, 0, epoch), "a handle opens for a whole epoch")
	require.False(t, canOpenOldHandle(t, 0, 2*epoch, 0))
}

func FuzzLoad(f *testing.F) {
	router := authoritytest.Generate(f).Routers[0]
	f.Add(readFile(f, router, bundle.ConfigFile), readFile(f, router, bundle.UpdateFile))
	f.Fuzz(func(t *testing.T, config, update []byte) {
		writeFile(t, router, bundle.ConfigFile, config)
		writeFile(t, router, bundle.UpdateFile, update)
		if bytes.Contains(bytes.ToLower(config), []byte("bundle_directory")) {
			t.Skip("it could name any file")
		}
		if loaded, err := bundle.Check(router.GetConfigPath(), time.Now()); err == nil {
			require.Equal(t, router.Name, loaded.View.Self.Name)
		}
	})
}

func TestKeyGenerationsWrapAround(t *testing.T) {
	network := authoritytest.Generate(t)
	spine := network.ListRouters(topology.Spine)[0]
	path := filepath.Join(network.GetAuthorityPath(), authority.StateFile)
	state, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(state, []byte(`"Generation":1,`), []byte(`"Generation":255,`)), 0o600))
	for index, stage := range []authority.Stage{authority.StageAdd, authority.StageActivate, authority.StageRetire} {
		authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error {
			return signer.RotateGroupKeys("spine/"+spine.GroupName, stage, time.Now())
		})
		loaded := loadBundle(t, spine)
		require.NoError(t, loaded.RefusedUpdate)
		require.NoError(t, loadBundle(t, network.ListRouters(topology.Portal)[0]).RefusedUpdate)
		require.Equal(t, []uint8{255, 0, 0}[index], loaded.View.KeyGeneration)
	}
}

func FuzzAcceptedFile(f *testing.F) {
	router := authoritytest.Generate(f).Routers[0]
	expected := loadBundle(f, router).View
	f.Add(readFile(f, router, bundle.AcceptedFile))
	f.Fuzz(func(t *testing.T, contents []byte) {
		writeFile(t, router, bundle.AcceptedFile, contents)
		if loaded, err := bundle.Check(router.GetConfigPath(), time.Now()); err == nil {
			require.Equal(t, expected, loaded.View)
		} else {
			require.ErrorContains(t, err, router.Directory)
		}
	})
}
