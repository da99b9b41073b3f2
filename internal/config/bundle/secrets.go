package bundle

import (
	"path/filepath"
	"time"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/handle"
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

// LoadKeyring gives keyring the group's keys from the epoch before keyTime's. It does no I/O, and nothing for a portal.
func (b *Bundle) LoadKeyring(keyring *handle.Keyring, keyTime time.Time) error {
	if b.View.Self.Level == topology.Portal {
		return nil
	}
	secrets := b.contents.ListSecrets()
	defer clear(secrets)
	return keyring.Load(secrets, b.KeyGeneration, GetEpoch(keyTime, b.View.HandleEpoch))
}

// EraseRetiredKeys ratchets the group's secrets in memory and in InstalledFile, so that a later seizure opens no handle from before
// the epoch that precedes keyTime's. That cannot be undone, so keyTime must not come from a wall clock. A later call repeats a failed write.
func (b *Bundle) EraseRetiredKeys(keyTime time.Time) error {
	for _, secrets := range [][]handle.Secret{b.contents.Secrets, b.contents.OutgoingSecrets} {
		b.hasUnsavedRatchet = RatchetSecrets(secrets, keyTime, b.View.HandleEpoch) || b.hasUnsavedRatchet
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
