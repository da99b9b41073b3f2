package client

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The files in testdata/v1 were written by format version 1. Every later version must open them as they are.
const fixtureAddress = "mist13heuykwbwa5zlur3zsntlwtdgzfg7g6mcv3gruczc7flmh33vcpjwdp4"

func copyFixture(t *testing.T) *Profile {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/v1/profile")))
	profile, err := OpenProfile(directory)
	require.NoError(t, err)
	return profile
}

func (p *Profile) getPath(name string) string { return filepath.Join(p.GetDirectory(), name) }

func readTestFile(tb testing.TB, path string) []byte {
	tb.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(tb, err)
	return contents
}

func openTestStore(t *testing.T, profile *Profile) *store {
	t.Helper()
	opened, err := openStore(profile, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, opened.close())
	return opened
}

// writeRegistration is saveRegistration without the saver.
func (s *store) writeRegistration(version uint64) error {
	s.state.BindingVersion = version
	return s.writer.writeState(s.state)
}

func TestOpensVersion1(t *testing.T) {
	profile := copyFixture(t)
	require.Equal(t, fixtureAddress, profile.GetAddress().String())
	installed, err := profile.ReadMembership()
	require.NoError(t, err)
	require.Equal(t, "Zoë K", installed.DisplayName)
	opened := openTestStore(t, profile)
	require.Equal(t, deviceState{Version: 1, Device: 14793296171365707499}, opened.state)
	require.True(t, opened.isComplete())
}

func TestImportCreatesPrivateFilesAndNewDevice(t *testing.T) {
	exported := readTestFile(t, "testdata/v1/export.pem")
	directory := filepath.Join(t.TempDir(), "new", "profile")
	profile, err := ImportProfile(directory, append([]byte("\ufeffSubject: my key\r\n"), bytes.ReplaceAll(exported, []byte("\n"), []byte("\r\n"))...))
	require.NoError(t, err)
	require.Equal(t, fixtureAddress, profile.GetAddress().String())
	require.NotEqual(t, openTestStore(t, copyFixture(t)).state.Device, openTestStore(t, profile).state.Device)
	again, err := profile.Export()
	require.NoError(t, err)
	require.Equal(t, exported, again)

	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 4)
	for _, path := range append(paths, directory) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
	}
}

func TestBadInputLosesNothing(t *testing.T) {
	profile := copyFixture(t)
	before, err := profile.Export()
	require.NoError(t, err)

	_, err = CreateProfile(profile.GetDirectory())
	require.ErrorIs(t, err, ErrIdentityExists)
	_, err = ImportProfile(profile.GetDirectory(), before)
	require.ErrorIs(t, err, ErrIdentityExists)
	issue := func(id identity.ID) []byte {
		certificate, err := identity.IssueCertificate(pki.GenerateKey(), id, "Mallory", time.Now().Add(time.Hour))
		require.NoError(t, err)
		return membership.EncodeCertificate(&certificate)
	}
	require.ErrorContains(t, profile.InstallMembership(issue(identity.ID{1})), "but this identity is "+fixtureAddress)
	require.ErrorContains(t, profile.InstallMembership(issue(profile.GetAddress().value.ID)), "not signed by this network's authority")
	bootstrap := readTestFile(t, profile.getPath(bootstrapFileName))
	require.ErrorIs(t, profile.InstallMembership(bootstrap), ErrWrongFile)
	require.ErrorIs(t, profile.InstallBootstrap(bootstrap[:len(bootstrap)/2]), ErrWrongFile)
	block, _ := pem.Decode(bootstrap)
	block.Bytes[len(block.Bytes)/2] ^= 1
	require.ErrorContains(t, profile.InstallBootstrap(pem.EncodeToMemory(block)), "corrupt")

	after, err := profile.Export()
	require.NoError(t, err)
	require.Equal(t, before, after)
}

// A hard link keeps the replaced file, and would show a write in place, which a crash can interrupt.
func TestProfileFilesAreReplacedAtomically(t *testing.T) {
	profile := copyFixture(t)
	opened := openTestStore(t, profile)
	for name, replace := range map[string]func(contents []byte) error{
		bootstrapFileName: profile.InstallBootstrap, membershipFileName: profile.InstallMembership, directoryFileName: opened.writer.writeDirectory,
		stateFileName: func([]byte) error { return opened.writeRegistration(99) },
	} {
		path, linkPath := profile.getPath(name), profile.getPath(name+".link")
		contents := readTestFile(t, path)
		require.NoError(t, os.Link(path, linkPath))
		require.NoError(t, replace(contents))
		require.Equal(t, contents, readTestFile(t, linkPath), name)
		require.NoError(t, os.Truncate(linkPath, 0))
		require.NotEmpty(t, readTestFile(t, path), name)
	}
}

func TestOnlyOnePhoneRunsOnProfile(t *testing.T) {
	profile := copyFixture(t)
	first, err := Start(profile, Options{})
	require.NoError(t, err)
	_, err = Start(profile, Options{})
	require.ErrorIs(t, err, ErrProfileInUse)
	require.NoError(t, first.Close())
	second, err := Start(profile, Options{})
	require.NoError(t, err)
	require.NoError(t, second.Close())
}

func TestBadStateIsReportedAndKept(t *testing.T) {
	for contents, expected := range map[string]string{`{"version":2,"device":[]}`: "version 2 is newer", `{"version":1`: "corrupt", `{"version":1}`: "corrupt"} {
		profile := copyFixture(t)
		require.NoError(t, os.WriteFile(profile.getPath(stateFileName), []byte(contents), 0o600))
		_, err := Start(profile, Options{})
		require.ErrorContains(t, err, expected)
		require.Equal(t, contents, string(readTestFile(t, profile.getPath(stateFileName))))
	}
}

func TestDirectoryNeverRollsBack(t *testing.T) {
	profile := copyFixture(t)
	template := *openTestStore(t, profile).directory
	first := topology.NewSigner(pki.GenerateKey())
	second := first.Endorse(pki.GenerateKey())
	getDirectory := func(signer topology.Signer, version uint64) *topology.Directory {
		directory := template
		directory.Version, directory.Authorities = version, []ed25519.PublicKey{signer.GetPublicKey()}
		return &directory
	}
	sign := func(signer topology.Signer, version uint64) []byte {
		cache, err := signer.SignDirectory(getDirectory(signer, version), nil)
		require.NoError(t, err)
		return cache.GetSigned()
	}
	acceptDirectory := func(opened *store, signed []byte) error {
		cache, err := (&phone.Event{Kind: phone.EventDirectoryFetched, Data: signed}).UpdateDirectory(0, opened.cache, opened.directory)
		if err == nil {
			opened.setCache(cache)
		}
		return err
	}
	bootstrap, err := first.SignBootstrap(getDirectory(first, 5).NewBootstrap([]topology.RouterID{template.Regions[0].Portals[0].ID}))
	require.NoError(t, err)
	require.NoError(t, profile.InstallBootstrap(bootstrap))

	opened := openTestStore(t, profile)
	require.False(t, opened.isComplete(), "the cache is of another network")
	require.ErrorContains(t, acceptDirectory(opened, sign(first, 4)), "older than version 5")
	require.ErrorIs(t, acceptDirectory(opened, sign(topology.NewSigner(pki.GenerateKey()), 9)), topology.ErrUntrusted)
	require.NoError(t, acceptDirectory(opened, sign(second, 7)))
	require.NoError(t, opened.writer.writeDirectory(sign(second, 7)))

	opened = openTestStore(t, profile)
	require.ErrorContains(t, acceptDirectory(opened, sign(second, 6)), "older than version 7")
	require.ErrorIs(t, acceptDirectory(opened, sign(first, 8)), topology.ErrUntrusted, "the first key is retired")
	require.EqualValues(t, 7, opened.directory.Version)

	require.NoError(t, opened.writer.writeDirectory([]byte("torn")))
	require.False(t, openTestStore(t, profile).isComplete())
}

func FuzzParseExport(f *testing.F) {
	f.Add(readTestFile(f, "testdata/v1/export.pem"))
	f.Fuzz(func(t *testing.T, exported []byte) {
		if key, files, err := parseExport(exported); err == nil {
			require.Len(t, key, ed25519.PrivateKeySize)
			require.NotContains(t, string(files[membershipFileName])+string(files[bootstrapFileName]), "BEGIN PRIVATE KEY")
		}
	})
}

func FuzzParseState(f *testing.F) {
	f.Add(readTestFile(f, "testdata/v1/profile/state.json"))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if state, err := parseState(contents); err == nil {
			require.NotZero(t, state.Device)
		}
	})
}
