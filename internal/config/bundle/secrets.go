package bundle

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// GetEpoch returns the number of handle epochs of the given length between the Unix epoch and now.
func GetEpoch(now time.Time, length time.Duration) uint64 {
	return uint64(max(now.Sub(time.Unix(0, 0)), 0) / length)
}

// GetOldestEpoch returns the first epoch whose handles a keyring opens at now.
func GetOldestEpoch(now time.Time, length time.Duration) uint64 {
	return max(GetEpoch(now, length), 1) - 1
}

// RatchetSecrets erases the keys that no keyring opens at now, and reports whether there were any.
func RatchetSecrets(secrets []handle.Secret, now time.Time, epochLength time.Duration) bool {
	oldestEpoch, changed := GetOldestEpoch(now, epochLength), false
	for index := range secrets {
		changed = changed || secrets[index].Epoch < oldestEpoch
		secrets[index].Ratchet(oldestEpoch)
	}
	return changed
}

// GetNextEpochStart returns when to call LoadKeyring and EraseRetiredKeys again.
func (b *Bundle) GetNextEpochStart(now time.Time) time.Time {
	return time.Unix(0, int64(GetEpoch(now, b.View.HandleEpoch)+1)*int64(b.View.HandleEpoch))
}

// LoadKeyring gives keyring the group's keys for now. It does no I/O, and nothing for a portal.
func (b *Bundle) LoadKeyring(keyring *handle.Keyring, now time.Time) error {
	if b.View.Self.Level == topology.Portal {
		return nil
	}
	secrets := b.contents.ListSecrets()
	defer clear(secrets)
	return keyring.Load(secrets, b.KeyGeneration, GetEpoch(now, b.View.HandleEpoch))
}

// EraseRetiredKeys ratchets the group's secrets in memory and in InstalledFile, so that a later
// seizure opens no handle from before the previous epoch. Call it periodically.
//
// A ratchet cannot be undone, and one that followed a wrong clock would cut the router off from its
// group's handles. So it goes only as far as two readings agree that lie a settling time apart on the
// monotonic clock, and not at all while the router's certificate shows the clock to be wrong.
func (b *Bundle) EraseRetiredKeys(now time.Time) error {
	settlingTime := min(timing.ClockSettlingTime, b.View.HandleEpoch/4)
	if b.Credentials.CheckValidity(now) == nil && now.Sub(b.earlierReading).Abs() >= settlingTime {
		// Round drops the monotonic readings, so that the wall clock's are compared.
		agreedTime := slices.MinFunc([]time.Time{b.earlierReading.Round(0), now.Round(0)}, time.Time.Compare)
		for _, secrets := range [][]handle.Secret{b.contents.Secrets, b.contents.OutgoingSecrets} {
			b.hasUnsavedRatchet = RatchetSecrets(secrets, agreedTime, b.View.HandleEpoch) || b.hasUnsavedRatchet
		}
		b.earlierReading = now
	}
	if !b.hasUnsavedRatchet {
		return nil
	}
	err := b.saveContents()
	b.hasUnsavedRatchet = err != nil
	return err
}

// EraseSecrets overwrites the group's secrets in memory, once a reload has replaced b.
func (b *Bundle) EraseSecrets() { b.contents.eraseSecrets() }

func (b *Bundle) saveContents() error {
	encoded := b.contents.Encode()
	defer clear(encoded)
	return textfile.WritePrivate(filepath.Join(b.Config.BundleDirectory, InstalledFile), encoded)
}
