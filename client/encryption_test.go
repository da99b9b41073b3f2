package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"
	"github.com/stretchr/testify/require"
)

// fixtureSecret encrypts testdata/v1/encrypted.
var fixtureSecret = Secret{Key: "AGE-SECRET-KEY-1T32PDWLQVPRUVYJ4VCN0U9A23A627CEKJTS2XGSHHYGJNNRMPDQSU7432F"}

var errCrash = errors.New("simulated crash")

// crashingStorage fails every change after the first remainingChanges, unless that is negative.
type crashingStorage struct {
	records          map[string][]byte
	remainingChanges int
}

func (s *crashingStorage) Read(name string) ([]byte, error) {
	if contents, exists := s.records[name]; exists {
		return contents, nil
	}
	return nil, fs.ErrNotExist
}

func (s *crashingStorage) Write(name string, contents []byte) error {
	err := s.Remove(name)
	if err == nil {
		s.records[name] = contents
	}
	return err
}

func (s *crashingStorage) Remove(name string) error {
	if s.remainingChanges == 0 {
		return errCrash
	}
	s.remainingChanges--
	delete(s.records, name)
	return nil
}

func (*crashingStorage) Lock() (io.Closer, error) { return io.NopCloser(nil), nil }

func readFiles(t *testing.T, directory string) map[string][]byte {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, entry := range entries {
		files[entry.Name()] = readTestFile(t, filepath.Join(directory, entry.Name()))
	}
	return files
}

// buildPlaintextRecords returns the fixture, with a value for each record that it lacks.
func buildPlaintextRecords(t *testing.T) map[string][]byte {
	records := readFiles(t, "testdata/v1/profile")
	for _, name := range dataRecordNames {
		if records[name] == nil {
			records[name] = []byte("contents of " + name)
		}
	}
	return records
}

// requireRecords compares every data record with expected. Only those in absentNames must not exist.
func requireRecords(t *testing.T, profile *Profile, expected map[string][]byte, absentNames ...string) {
	t.Helper()
	require.Equal(t, fixtureAddress, profile.GetAddress().String())
	for _, name := range dataRecordNames {
		contents, err := profile.GetStorage().Read(name)
		if slices.Contains(absentNames, name) {
			require.ErrorIs(t, err, fs.ErrNotExist, name)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected[name], contents, name)
	}
}

func requireOnlyCiphertext(t *testing.T, files map[string][]byte) {
	t.Helper()
	require.NotContains(t, files, pendingFileName)
	for name, contents := range files {
		require.True(t, hasAgeHeader(contents) || bytes.HasPrefix(contents, []byte(armor.Header)), name)
	}
}

func TestOpensEncryptedVersion1(t *testing.T) {
	profile, err := OpenProfileWith(ProfileOptions{Directory: "testdata/v1/encrypted", Secret: fixtureSecret})
	require.NoError(t, err)
	requireRecords(t, profile, buildPlaintextRecords(t), SIPStateCopyRecord, portalLinksFileName) // Those records are newer than the fixture.
}

func TestEncryptionSurvivesCrashAtEveryWrite(t *testing.T) {
	expected := buildPlaintextRecords(t)
	for changeCount, isComplete := 0, false; !isComplete; changeCount++ {
		storage := &crashingStorage{maps.Clone(expected), changeCount}
		profile, err := OpenProfileWith(ProfileOptions{Storage: storage})
		require.NoError(t, err)
		if err := profile.Encrypt(fixtureSecret); err != nil {
			require.ErrorIs(t, err, errCrash)
		} else {
			require.Greater(t, changeCount, len(expected))
			isComplete = true
		}

		storage.remainingChanges = -1
		profile, err = OpenProfileWith(ProfileOptions{Storage: storage})
		if err == nil {
			requireRecords(t, profile, expected)
			require.NoError(t, profile.Encrypt(fixtureSecret))
		}
		profile, err = OpenProfileWith(ProfileOptions{Storage: storage, Secret: fixtureSecret})
		require.NoError(t, err)
		requireRecords(t, profile, expected)
		requireOnlyCiphertext(t, storage.records)
	}
}

func TestEncryptionLeavesNoPlaintextFile(t *testing.T) {
	profile := copyFixture(t)
	stale, err := OpenProfile(profile.GetDirectory())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(profile.getPath(".identity.key123"), []byte("left by a crash"), 0o600))
	phone, err := Start(profile, Options{})
	require.NoError(t, err)
	require.ErrorIs(t, profile.Encrypt(fixtureSecret), ErrProfileInUse)
	require.NoError(t, phone.Close())

	require.NoError(t, profile.Encrypt(fixtureSecret))
	require.NoError(t, openTestStore(t, profile).writeRegistration(7))
	require.ErrorIs(t, stale.GetStorage().Write(ContactsRecord, []byte("{}")), ErrProfileChanged)
	require.ErrorContains(t, profile.GetStorage().Write("notes", nil), "expected ApplicationRecord")
	requireOnlyCiphertext(t, readFiles(t, profile.GetDirectory()))
}

func TestOpenRequiresTheCurrentSecret(t *testing.T) {
	profile := copyFixture(t)
	open := func(secret Secret) error {
		_, err := OpenProfileWith(ProfileOptions{Directory: profile.GetDirectory(), Secret: secret})
		return err
	}
	for _, invalid := range []Secret{{}, {Key: "short"}, {Key: fixtureSecret.Key, Passphrase: "both"}} {
		require.Error(t, profile.Encrypt(invalid))
	}
	require.ErrorIs(t, open(fixtureSecret), ErrNotEncrypted)
	require.NoError(t, profile.Encrypt(fixtureSecret))
	require.NoError(t, profile.Encrypt(Secret{Passphrase: "Zo\u00eb"}))
	require.ErrorIs(t, open(Secret{}), ErrSecretRequired)
	require.ErrorIs(t, open(fixtureSecret), ErrWrongSecret)
	require.NoError(t, open(Secret{Passphrase: "Zoe\u0308"}))
	_, err := CreateProfile(profile.GetDirectory())
	require.ErrorIs(t, err, ErrIdentityExists)
	require.NotContains(t, fmt.Sprintf("%v %#[1]v", ProfileOptions{Secret: fixtureSecret}), fixtureSecret.Key)
}

func TestEncryptedProfileRefusesSubstitutedRecord(t *testing.T) {
	profile := copyFixture(t)
	require.NoError(t, profile.Encrypt(fixtureSecret))
	substitute := func(directory string) error {
		require.NoError(t, os.WriteFile(profile.getPath(bootstrapFileName), readFiles(t, directory)[bootstrapFileName], 0o600))
		require.NoError(t, os.WriteFile(profile.getPath(pendingFileName), nil, 0o600))
		reopened, err := OpenProfileWith(ProfileOptions{Directory: profile.GetDirectory(), Secret: fixtureSecret})
		require.NoError(t, err)
		_, err = Start(reopened, Options{})
		return err
	}
	require.ErrorContains(t, substitute("testdata/v1/encrypted"), "belongs to another profile")
	require.ErrorIs(t, substitute("testdata/v1/profile"), ErrUnencryptedRecord)
	require.NoError(t, profile.Encrypt(fixtureSecret))
	require.True(t, openTestStore(t, profile).isComplete())
}

func TestEncryptedExportIsAnAgeFileWithContacts(t *testing.T) {
	profile := copyFixture(t)
	require.NoError(t, profile.GetStorage().Write(ContactsRecord, []byte("contacts")))
	exported, err := profile.ExportEncrypted(fixtureSecret)
	require.NoError(t, err)
	key, err := age.ParseX25519Identity(fixtureSecret.Key)
	require.NoError(t, err)
	_, err = age.Decrypt(armor.NewReader(bytes.NewReader(exported)), key)
	require.NoError(t, err)

	options := ProfileOptions{Directory: t.TempDir(), Secret: fixtureSecret}
	_, err = ImportProfile(options.Directory, exported)
	require.ErrorIs(t, err, ErrSecretRequired)
	_, err = ImportProfileWith(options, exported[:len(exported)/2])
	require.ErrorIs(t, err, ErrWrongFile)
	imported, err := ImportProfileWith(options, append([]byte("> "), bytes.ReplaceAll(exported, []byte("\n"), []byte("\r\n> "))...))
	require.NoError(t, err)
	contacts, err := imported.GetStorage().Read(ContactsRecord)
	require.NoError(t, err)
	require.Equal(t, "contacts", string(contacts))
	requireOnlyCiphertext(t, readFiles(t, options.Directory))
}

func TestWipeRemovesOnlyRecordsWhileAPhoneRuns(t *testing.T) {
	profile := copyFixture(t)
	for _, name := range []string{".identity.key123", ".identity.key.swp", "contacts.json", "contacts.json.lock", "sip-password", "sip-state.json", "notes.txt"} {
		require.NoError(t, os.WriteFile(profile.getPath(name), []byte(name), 0o600))
	}
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Link(profile.getPath(keyFileName), link))
	phone, err := Start(profile, Options{})
	require.NoError(t, err)

	options := ProfileOptions{Directory: profile.GetDirectory()}
	require.ErrorIs(t, WipeProfile(options), ErrProfileInUse)
	require.ErrorIs(t, phone.store.writeRegistration(7), ErrProfileChanged)
	require.NoError(t, phone.Close())
	require.Equal(t, []string{".identity.key.swp", "notes.txt"}, slices.Sorted(maps.Keys(readFiles(t, options.Directory))))
	require.Empty(t, bytes.Trim(readTestFile(t, link), "\x00"))
	require.NoError(t, os.WriteFile(profile.getPath(stateFileName), nil, 0o600))
	require.ErrorIs(t, WipeProfile(options), ErrNoIdentity)
	require.FileExists(t, profile.getPath(stateFileName), "the directory is no longer a profile")
}

func FuzzParseKeyFile(f *testing.F) {
	f.Add(readTestFile(f, "testdata/v1/encrypted/identity.key"))
	f.Add(readTestFile(f, "testdata/v1/profile/identity.key"))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if _, recordKey, err := parseKeyFile(contents, fixtureSecret); err == nil {
			require.NotNil(t, recordKey)
		}
	})
}
