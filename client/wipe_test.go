package client

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewIdentityAdoptsNothingAfterInterruptedWipe(t *testing.T) {
	for changeCount := 1; changeCount <= len(listRecordNames()); changeCount++ {
		storage := &crashingStorage{buildPlaintextRecords(t), changeCount}
		_ = WipeProfile(ProfileOptions{Storage: storage})
		storage.remainingChanges = -1
		_, err := CreateProfileWith(ProfileOptions{Storage: storage})
		require.NoError(t, err)
		require.Equal(t, []string{keyFileName}, slices.Collect(maps.Keys(storage.records)))
	}
}

func TestStateOfAnotherIdentityIsReplaced(t *testing.T) {
	previous := copyFixture(t)
	previousStore := openTestStore(t, previous)
	require.NoError(t, previousStore.writeRegistration(7))
	profile, err := CreateProfile(t.TempDir())
	require.NoError(t, err)
	for _, name := range []string{stateFileName, bootstrapFileName} {
		require.NoError(t, os.WriteFile(profile.getPath(name), readTestFile(t, previous.getPath(name)), 0o600))
	}
	state := openTestStore(t, profile).state
	require.NotEqual(t, previousStore.state.Device, state.Device)
	require.Zero(t, state.BindingVersion)
}

func TestWipeErasesTemporaryKeyOfKilledImport(t *testing.T) {
	profile := copyFixture(t)
	require.NoError(t, os.Rename(profile.getPath(keyFileName), profile.getPath(".identity.key123")))
	require.NoError(t, WipeProfile(ProfileOptions{Directory: profile.GetDirectory()}))
	require.Empty(t, readFiles(t, profile.GetDirectory()))
}

func TestFailedImportIsWipedOrReplaced(t *testing.T) {
	source := copyFixture(t)
	require.NoError(t, source.GetStorage().Write(ContactsRecord, []byte("contacts")))
	exported, err := source.ExportEncrypted(fixtureSecret)
	require.NoError(t, err)
	exported, err = DecryptExport(exported, fixtureSecret)
	require.NoError(t, err)
	// A directory at the path of one record stops the import, which writes the records in a random order.
	interruptImport := func() string {
		for {
			directory := t.TempDir()
			require.NoError(t, os.Mkdir(filepath.Join(directory, bootstrapFileName), 0o700))
			_, err := ImportProfile(directory, exported)
			require.Error(t, err)
			require.NoError(t, os.Remove(filepath.Join(directory, bootstrapFileName)))
			if readFiles(t, directory)[ContactsRecord] != nil {
				return directory
			}
		}
	}
	directory := interruptImport()
	require.NoError(t, WipeProfile(ProfileOptions{Directory: directory}))
	require.Empty(t, readFiles(t, directory))

	directory = interruptImport()
	_, err = CreateProfile(directory)
	require.NoError(t, err)
	require.Equal(t, []string{keyFileName}, slices.Collect(maps.Keys(readFiles(t, directory))))
}

func TestWipeLeavesNoRecordOfConcurrentWriters(t *testing.T) {
	for range 10 {
		profile := copyFixture(t)
		var writers, started sync.WaitGroup
		for range 4 {
			started.Add(1)
			writers.Go(func() {
				contents := make([]byte, 1<<20)
				err := profile.GetStorage().Write(ContactsRecord, contents)
				started.Done()
				for err == nil {
					err = profile.GetStorage().Write(ContactsRecord, contents)
				}
			})
		}
		started.Wait()
		require.NoError(t, WipeProfile(ProfileOptions{Directory: profile.GetDirectory()}))
		writers.Wait()
		require.Empty(t, slices.Collect(maps.Keys(readFiles(t, profile.GetDirectory()))))
	}
}

func TestWipeBetweenCheckAndWriteLeavesNoRecord(t *testing.T) {
	profile := copyFixture(t)
	wipeOnce := sync.OnceValue(func() error { return WipeProfile(ProfileOptions{Directory: profile.GetDirectory()}) })
	err := writeConditionally(profile.storage.backend, ContactsRecord, []byte("contacts"), func() error {
		return errors.Join(profile.storage.checkKeyFile(), wipeOnce())
	})
	require.ErrorIs(t, err, ErrProfileChanged)
	require.Empty(t, readFiles(t, profile.GetDirectory()))
}

func TestWipedRecordIsNotReportedAsMissing(t *testing.T) {
	profile := copyFixture(t)
	require.NoError(t, WipeProfile(ProfileOptions{Directory: profile.GetDirectory()}))
	_, err := profile.GetStorage().Read(ContactsRecord)
	require.ErrorIs(t, err, ErrProfileChanged)
}

func TestEncryptAndWipeFollowSymbolicLinks(t *testing.T) {
	profile, targetDirectory := copyFixture(t), t.TempDir()
	for _, name := range []string{keyFileName, stateFileName, bootstrapFileName} {
		require.NoError(t, os.Rename(profile.getPath(name), filepath.Join(targetDirectory, name)))
		require.NoError(t, os.Symlink(filepath.Join(targetDirectory, name), profile.getPath(name)))
	}
	sharedBootstrap := readTestFile(t, profile.getPath(bootstrapFileName))
	require.NoError(t, profile.Encrypt(fixtureSecret))
	targets := readFiles(t, targetDirectory)
	delete(targets, bootstrapFileName)
	requireOnlyCiphertext(t, targets)

	require.NoError(t, os.WriteFile(filepath.Join(targetDirectory, ".identity.key123"), []byte("key"), 0o600))
	options := ProfileOptions{Directory: profile.GetDirectory()}
	require.NoError(t, os.Rename(targetDirectory, targetDirectory+".unmounted"))
	require.ErrorContains(t, WipeProfile(options), "symbolic link")
	require.NoError(t, os.Rename(targetDirectory+".unmounted", targetDirectory))
	require.NoError(t, WipeProfile(options))
	require.Empty(t, readFiles(t, options.Directory))
	require.Equal(t, map[string][]byte{bootstrapFileName: sharedBootstrap}, readFiles(t, targetDirectory))
}

func TestDanglingLinkIsNotAMissingRecord(t *testing.T) {
	profile, volume := copyFixture(t), t.TempDir()
	require.NoError(t, profile.GetStorage().Write(ContactsRecord, []byte("contacts")))
	expected := readFiles(t, profile.GetDirectory())
	for _, name := range []string{ContactsRecord, keyFileName} {
		target := filepath.Join(volume, name)
		require.NoError(t, os.Rename(profile.getPath(name), target+".unmounted"))
		require.NoError(t, os.Symlink(target, profile.getPath(name)))
		_, err := profile.GetStorage().Read(ContactsRecord)
		require.ErrorContains(t, err, "symbolic link")
	}
	for range 2 {
		_, err := CreateProfile(profile.GetDirectory())
		require.ErrorContains(t, err, "symbolic link")
	}
	_, err := OpenProfile(profile.GetDirectory())
	require.NotErrorIs(t, err, ErrNoIdentity)
	for _, name := range []string{ContactsRecord, keyFileName} {
		require.NoError(t, os.Rename(filepath.Join(volume, name+".unmounted"), filepath.Join(volume, name)))
	}
	require.Equal(t, expected, readFiles(t, profile.GetDirectory()))
}
