package handle

import (
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

// Secret is one generation of a group's key material. The authority issues a new generation after a
// seizure.
type Secret struct {
	Generation uint8
	// ExchangeSeed determines the group's HPKE key pair.
	ExchangeSeed crypt.Key
	// Chain is the handle key chain at Epoch. Earlier epochs cannot be derived from it.
	Chain crypt.Key
	// Epoch counts handle epochs since the Unix epoch.
	Epoch uint64
}

// Ratchet advances the chain to epoch, if that is later, and thereby erases the earlier keys.
func (s *Secret) Ratchet(epoch uint64) {
	for ; s.Epoch < epoch; s.Epoch++ {
		s.Chain = s.Chain.Derive("handle chain", nil)
	}
}

// DeriveHandleKey returns the key that seals handles at Epoch.
func (s *Secret) DeriveHandleKey() crypt.Key { return s.Chain.Derive("handle key", nil) }

// EpochCount is the number of consecutive epochs that a keyring opens. A handle names its epoch by one byte.
const EpochCount = 256

// Keyring holds the keys that a member of a group uses now. It is not safe for concurrent use.
type Keyring struct {
	// keys is ordered from the oldest generation.
	keys []generationKeys
	// activeIndex is the index in keys of the generation that seals.
	activeIndex  int
	sealingEpoch uint64
}

type generationKeys struct {
	generation  uint8
	privateKey  *crypt.PrivateKey
	oldestEpoch uint64
	// handleKeys is indexed by the low byte of the epoch.
	handleKeys [EpochCount]crypt.GroupKey
}

// Load replaces the keys. The keyring then seals under the given generation at epoch. It opens every generation in secrets,
// which is ordered from the oldest, at EpochCount epochs from epoch - 1. Whoever has one epoch's chain can derive the later ones, so
// holding them reveals nothing. On an error the keyring is unchanged.
func (k *Keyring) Load(secrets []Secret, generation uint8, epoch uint64) error {
	activeIndex := slices.IndexFunc(secrets, func(secret Secret) bool { return secret.Generation == generation })
	if activeIndex < 0 {
		return fmt.Errorf("no group secret has key generation %d", generation)
	}
	loaded := Keyring{make([]generationKeys, len(secrets)), activeIndex, epoch}
	for index, secret := range secrets {
		secret.Ratchet(max(epoch, 1) - 1)
		keys := &loaded.keys[index]
		keys.generation, keys.privateKey, keys.oldestEpoch = secret.Generation, crypt.NewPrivateKey(secret.ExchangeSeed), secret.Epoch
		for range EpochCount {
			handleKey := secret.DeriveHandleKey()
			keys.handleKeys[byte(secret.Epoch)] = crypt.NewGroupKey(&handleKey)
			secret.Ratchet(secret.Epoch + 1)
		}
	}
	k.Replace(&loaded)
	return nil
}

// Replace takes over the keys of next, and overwrites its own. The garbage collector overwrites their
// AES key schedules, within timing.RouterCollectionInterval.
func (k *Keyring) Replace(next *Keyring) {
	for index := range k.keys {
		*k.keys[index].privateKey = crypt.PrivateKey{}
	}
	clear(k.keys)
	*k, *next = *next, Keyring{}
}

// GetOldestEpoch returns the first epoch that the keyring opens, of the generation that seals.
func (k *Keyring) GetOldestEpoch() uint64 { return k.keys[k.activeIndex].oldestEpoch }

// SetSealingEpoch makes the keyring seal at epoch, or else at the closest one that it holds.
func (k *Keyring) SetSealingEpoch(epoch uint64) { k.sealingEpoch = epoch }

func (k *Keyring) getSealingEpoch(keys *generationKeys) uint64 {
	return min(max(k.sealingEpoch, keys.oldestEpoch), keys.oldestEpoch+EpochCount-1)
}

// findGeneration returns the index in k.keys of generation, or -1.
func (k *Keyring) findGeneration(generation uint8) int {
	for index := range k.keys {
		if k.keys[index].generation == generation {
			return index
		}
	}
	return -1
}

// Seal overwrites handle, whose length must be len(contents) + Overhead.
func (k *Keyring) Seal(handle []byte, kind Kind, contents []byte) {
	keys := &k.keys[k.activeIndex]
	keys.seal(k.getSealingEpoch(keys), handle, kind, contents)
}

// SealForGeneration is Seal for a phone whose directory names generation. Portals may announce a
// generation before this router is told to use it. The phone then replaces its handles for the last
// time, so they must not be sealed under the key that is about to be retired.
func (k *Keyring) SealForGeneration(generation uint8, handle []byte, kind Kind, contents []byte) {
	keys := &k.keys[max(k.findGeneration(generation), k.activeIndex)]
	keys.seal(k.getSealingEpoch(keys), handle, kind, contents)
}

// SealAtEpochOf is Seal at the epoch of original, so that handle expires with it. It fails if that epoch has no key.
func (k *Keyring) SealAtEpochOf(original, handle []byte, kind Kind, contents []byte) bool {
	index, keys := k.findGeneration(GetGeneration(original)), &k.keys[k.activeIndex]
	if index < 0 {
		return false
	}
	oldestEpoch := k.keys[index].oldestEpoch
	epoch := oldestEpoch + uint64(original[1]-byte(oldestEpoch))
	if epoch < keys.oldestEpoch || epoch >= keys.oldestEpoch+EpochCount {
		return false
	}
	keys.seal(epoch, handle, kind, contents)
	return true
}

// GetGeneration returns the generation under which handle is sealed.
func GetGeneration(handle []byte) uint8 { return handle[0] }

func (keys *generationKeys) seal(epoch uint64, handle []byte, kind Kind, contents []byte) {
	handle[0], handle[1] = keys.generation, byte(epoch)
	keys.handleKeys[byte(epoch)].Seal(handle[:headerSize], uint8(kind), contents)
}

// Open appends the contents of handle to destination. It fails if the handle is forged, of another
// kind, or sealed under a retired key.
func (k *Keyring) Open(destination []byte, kind Kind, handle []byte) ([]byte, bool) {
	index := k.findGeneration(GetGeneration(handle))
	if index < 0 {
		return nil, false
	}
	return k.keys[index].handleKeys[handle[1]].Open(destination, uint8(kind), handle[headerSize:])
}

// Complete restores a handle of which only the start is known. fill gets the decrypted contents, and writes their remainder. Only Open
// shows whether both parts are authentic. Complete fails for a retired generation.
func (k *Keyring) Complete(handle []byte, fill func(contents []byte)) bool {
	index := k.findGeneration(GetGeneration(handle))
	if index < 0 {
		return false
	}
	key := &k.keys[index].handleKeys[handle[1]]
	key.ApplyKeystream(handle[headerSize:])
	fill(handle[Overhead:])
	key.ApplyKeystream(handle[headerSize:])
	return true
}

// ListHeaders returns the leading bytes of the handles that the keyring opens, up to the epoch after the one that seals.
func (k *Keyring) ListHeaders() (headers [][]byte) {
	for index := range k.keys {
		keys := &k.keys[index]
		for epoch := keys.oldestEpoch; epoch <= k.getSealingEpoch(keys)+1; epoch++ {
			headers = append(headers, []byte{keys.generation, byte(epoch)})
		}
	}
	return headers
}

// HasCurrentGeneration reports whether handle names the generation that seals now.
func (k *Keyring) HasCurrentGeneration(handle []byte) bool {
	return GetGeneration(handle) == k.keys[k.activeIndex].generation
}

// Decapsulate opens an HPKE encapsulation that a phone made for a generation of the group's key.
func (k *Keyring) Decapsulate(generation uint8, encapsulation crypt.Encapsulation, label string) (crypt.LayerKey, bool) {
	index := k.findGeneration(generation)
	if index < 0 {
		return crypt.LayerKey{}, false
	}
	return k.keys[index].privateKey.Decapsulate(encapsulation, label)
}
