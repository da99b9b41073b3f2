package bundle

import (
	"path/filepath"
	"time"

	"github.com/vanterra/mist/internal/handle"
	"github.com/vanterra/mist/internal/textfile"
	"github.com/vanterra/mist/internal/topology"
)

// GetEpoch returns the number of handle epochs of the given length between the Unix epoch and now.
func GetEpoch(now time.Time, length time.Duration) uint64 {
	return uint64(max(now.UnixNano(), 0) / int64(length))
}

// RatchetSecrets erases the keys that no keyring opens at now, and reports whether there were any.
func RatchetSecrets(secrets []handle.Secret, now time.Time, epochLength time.Duration) bool {
	oldestEpoch, changed := max(GetEpoch(now, epochLength), 1)-1, false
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
	return keyring.Load(b.contents.Secrets, b.View.KeyGeneration, GetEpoch(now, b.View.HandleEpoch))
}

// EraseRetiredKeys ratchets the group's secrets in memory and in InstalledFile, so that a later
// seizure opens no handle from before the previous epoch. It erases nothing while the router's
// certificate is not valid at now: the clock may be wrong, and a ratchet cannot be undone.
func (b *Bundle) EraseRetiredKeys(now time.Time) error {
	isClockPlausible := b.Credentials.CheckValidity(now) == nil
	if !isClockPlausible || !RatchetSecrets(b.contents.Secrets, now, b.View.HandleEpoch) {
		return nil
	}
	return b.saveContents()
}

// EraseSecrets overwrites the group's secrets in memory, once a reload has replaced b.
func (b *Bundle) EraseSecrets() { clear(b.contents.Secrets) }

func (b *Bundle) saveContents() error {
	encoded := b.contents.Encode()
	defer clear(encoded)
	return textfile.WritePrivate(filepath.Join(b.Config.BundleDirectory, InstalledFile), encoded)
}
