package client

import (
	"context"
	"maps"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/shorttest"
)

func generateSecret(t *testing.T) Secret {
	t.Helper()
	key, err := GenerateKey()
	require.NoError(t, err)
	return Secret{Key: key}
}

func TestChangeOfSecretReplacesTheRecordKeyDespiteCrashes(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	expected, original := buildPlaintextRecords(t), readFiles(t, "testdata/v1/encrypted")
	secrets := []Secret{fixtureSecret, generateSecret(t), generateSecret(t)}
	_, originalKey, err := parseKeyFile(original[keyFileName], fixtureSecret)
	require.NoError(t, err)
	maps.DeleteFunc(expected, func(name string, _ []byte) bool { return name == keyFileName })
	for name, contents := range expected {
		original[name], err = encryptBytes(contents, originalKey.Recipient())
		require.NoError(t, err)
	}
	// The second change uses the Profile whose first change has failed.
	changeLimit := 2*len(dataRecordNames) + 5
	for firstCount := range changeLimit/2 + 2 {
		for secondCount := range changeLimit {
			storage := &crashingStorage{maps.Clone(original), firstCount}
			profile, err := OpenProfileWith(ProfileOptions{Storage: storage, Secret: secrets[0]})
			require.NoError(t, err)
			_ = profile.Encrypt(secrets[1])
			requireRecords(t, profile, expected)
			storage.remainingChanges = secondCount
			err = profile.Encrypt(secrets[2])
			require.True(t, err == nil || secondCount < changeLimit-1, err)

			storage.remainingChanges = -1
			openedCount := 0
			for index, secret := range secrets {
				if profile, err = OpenProfileWith(ProfileOptions{Storage: storage, Secret: secret}); err != nil {
					require.ErrorIs(t, err, ErrWrongSecret)
					continue
				}
				openedCount++
				requireRecords(t, profile, expected)
				for _, name := range dataRecordNames {
					_, err := decryptBytes(storage.records[name], originalKey)
					require.Equal(t, index == 0, err == nil, "decryption of %s with the original record key", name)
				}
			}
			require.Equal(t, 1, openedCount)
		}
	}
}

func TestChangeOfSecretBetweenCheckAndWriteLosesNoRecord(t *testing.T) {
	profile := copyFixture(t)
	require.NoError(t, profile.Encrypt(fixtureSecret))
	require.NoError(t, profile.GetStorage().Write(ContactsRecord, []byte("contacts")))
	stale, err := OpenProfileWith(ProfileOptions{Directory: profile.GetDirectory(), Secret: fixtureSecret})
	require.NoError(t, err)
	contents, err := os.ReadFile(profile.getPath(ContactsRecord))
	require.NoError(t, err)
	require.Error(t, writeConditionally(stale.storage.backend, ContactsRecord, contents, func() error {
		err := stale.storage.checkProfile()
		require.NoError(t, profile.Encrypt(generateSecret(t)))
		return err
	}))
	contents, err = profile.GetStorage().Read(ContactsRecord)
	require.NoError(t, err)
	require.Equal(t, "contacts", string(contents))
	_, err = stale.GetStorage().Read(ContactsRecord)
	require.ErrorIs(t, err, ErrProfileChanged)
}

func TestEndingConcurrentWritesNeverZeroesARecord(t *testing.T) {
	storage := directoryStorage(t.TempDir())
	require.NoError(t, storage.Write(ContactsRecord, []byte("contacts")))
	var eraser sync.WaitGroup
	defer eraser.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	eraser.Go(func() {
		for ctx.Err() == nil {
			_ = endConcurrentWrites(storage)
		}
	})
	for range 1000 {
		_ = storage.Write(ContactsRecord, []byte("contacts")) // It fails if its temporary file is erased.
		contents, err := storage.Read(ContactsRecord)
		require.NoError(t, err)
		require.Equal(t, "contacts", string(contents))
	}
}
