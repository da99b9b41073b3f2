package client

import (
	"errors"
	"io"
	"log/slog"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/shorttest"
)

var errInjected = errors.New("injected storage error")

// faultyStorage fails failureCount consecutive operations from firstFailureIndex on. If appliesFailedWrites is set, a failed
// write has replaced its record, like one whose final sync fails.
type faultyStorage struct {
	crashingStorage
	operationCount, firstFailureIndex, failureCount int
	appliesFailedWrites                             bool
}

func (s *faultyStorage) startOperation() error {
	s.operationCount++
	if offset := s.operationCount - 1 - s.firstFailureIndex; offset >= 0 && offset < s.failureCount {
		return errInjected
	}
	return nil
}

func (s *faultyStorage) Read(name string) ([]byte, error) {
	if err := s.startOperation(); err != nil {
		return nil, err
	}
	return s.crashingStorage.Read(name)
}

func (s *faultyStorage) Write(name string, contents []byte) error {
	err := s.startOperation()
	if err == nil || s.appliesFailedWrites {
		s.records[name] = contents
	}
	return err
}

// runEncrypt does what `mist phone encrypt` does, and returns the secrets with which the result permits the profile to open.
func runEncrypt(storage Storage, current, next Secret) []Secret {
	profile, err := OpenProfileWith(ProfileOptions{Storage: storage, Secret: current})
	if err == nil {
		err = profile.Encrypt(next)
	}
	switch {
	case err == nil:
		return []Secret{next}
	case errors.Is(err, ErrEncryptionIncomplete):
		return []Secret{next, current}
	default:
		return []Secret{current}
	}
}

// requireOpenOnFullStorage returns the first of secrets that opens records while every write fails. The profile must be whole.
func requireOpenOnFullStorage(t *testing.T, records, expected map[string][]byte, secrets []Secret) Secret {
	t.Helper()
	var err error
	for _, secret := range secrets {
		var profile *Profile
		if profile, err = OpenProfileWith(ProfileOptions{Storage: &crashingStorage{records, 0}, Secret: secret}); err == nil {
			requireRecords(t, profile, expected)
			return secret
		}
	}
	require.NoError(t, err)
	return Secret{}
}

func TestRetryOfAnInterruptedEncryptionSurvivesEachStorageError(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	t.Parallel()
	expected := buildPlaintextRecords(t)
	for name, initialSecret := range map[string]Secret{"first encryption": {}, "change of the secret": generateSecret(t)} {
		initial := &crashingStorage{maps.Clone(expected), -1}
		if !initialSecret.IsZero() {
			require.Len(t, runEncrypt(initial, Secret{}, initialSecret), 1)
		}
		// The crash precedes the key file, follows it, or follows some or all records.
		for _, changeCount := range []int{1, 2, 5, len(dataRecordNames) + 2} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				crashed := &crashingStorage{maps.Clone(initial.records), changeCount}
				secret := requireOpenOnFullStorage(t, crashed.records, expected, runEncrypt(crashed, initialSecret, generateSecret(t)))
				for _, fault := range []faultyStorage{{failureCount: 1}, {failureCount: 1, appliesFailedWrites: true}, {failureCount: 2, appliesFailedWrites: true}} {
					for hasFailed := true; hasFailed; fault.firstFailureIndex++ {
						storage := fault
						storage.crashingStorage = crashingStorage{maps.Clone(crashed.records), -1}
						finalSecret := requireOpenOnFullStorage(t, storage.records, expected, runEncrypt(&storage, secret, generateSecret(t)))
						hasFailed = storage.operationCount > fault.firstFailureIndex
						if !finalSecret.IsZero() {
							profile, err := OpenProfileWith(ProfileOptions{Storage: &storage.crashingStorage, Secret: finalSecret})
							require.NoError(t, err)
							requireRecords(t, profile, expected)
							delete(storage.records, pendingFileName) // One that no key file has followed stays.
							requireOnlyCiphertext(t, storage.records)
						}
					}
				}
			})
		}
	}
}

type lockedStorage struct{ Storage }

func (lockedStorage) Lock() (io.Closer, error) { return nil, ErrProfileInUse }

func TestIncompleteEncryptionWarnsAndPermitsOtherProcesses(t *testing.T) {
	records := readFiles(t, "testdata/v1/profile")
	storage := &crashingStorage{maps.Clone(records), 2}
	require.Len(t, runEncrypt(storage, Secret{}, fixtureSecret), 2)
	profile, err := OpenProfileWith(ProfileOptions{Storage: storage, Secret: fixtureSecret})
	require.NoError(t, err)
	storage.remainingChanges = -1
	other, err := OpenProfileWith(ProfileOptions{Storage: lockedStorage{storage}, Secret: fixtureSecret})
	require.NoError(t, err)
	require.NoError(t, other.GetStorage().Write(ContactsRecord, []byte("contacts")))

	var log strings.Builder
	phone, err := Start(profile, Options{Logger: slog.New(slog.NewTextHandler(&log, nil))})
	require.NoError(t, err)
	require.NoError(t, phone.Close())
	require.Contains(t, log.String(), "not yet encrypted")
}
