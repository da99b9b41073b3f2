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

// Keyring holds the keys that a member of a group uses now. It is not safe for concurrent use.
type Keyring struct {
	// keys starts with the key that seals.
	keys        []epochKey
	privateKeys map[uint8]*crypt.PrivateKey
	generations Generations
}

type epochKey struct {
	header [headerSize]byte
	key    crypt.GroupKey
	// isUpcoming marks this epoch's key of a generation after the one that seals.
	isUpcoming bool
}

// Load replaces the keys. The keyring then seals under the given generation at epoch, and opens
// every generation in secrets, which is ordered from the oldest, from epoch - 1 to epoch + 1. That
// tolerates unequal wall clocks within the group. On an error the keyring is unchanged.
func (k *Keyring) Load(secrets []Secret, generation uint8, epoch uint64) error {
	// A slice that grew would leave copies of the keys in freed memory.
	loaded := Keyring{keys: make([]epochKey, 0, 3*len(secrets)), privateKeys: make(map[uint8]*crypt.PrivateKey, len(secrets))}
	for _, secret := range secrets {
		isUpcoming := loaded.privateKeys[generation] != nil
		loaded.privateKeys[secret.Generation] = crypt.NewPrivateKey(secret.ExchangeSeed)
		current := max(epoch, secret.Epoch)
		for secret.Ratchet(max(current, 1) - 1); secret.Epoch <= current+1; secret.Ratchet(secret.Epoch + 1) {
			handleKey := secret.DeriveHandleKey()
			header := [headerSize]byte{secret.Generation, byte(secret.Epoch)}
			loaded.keys = append(loaded.keys, epochKey{header, crypt.NewGroupKey(&handleKey), isUpcoming && secret.Epoch == current})
			if secret.Generation == generation && secret.Epoch == current {
				loaded.keys[0], loaded.keys[len(loaded.keys)-1] = loaded.keys[len(loaded.keys)-1], loaded.keys[0]
			}
		}
	}
	if loaded.privateKeys[generation] == nil {
		clear(loaded.keys)
		return fmt.Errorf("no group secret has key generation %d", generation)
	}
	loaded.generations = Generations{secrets[0].Generation, generation, secrets[len(secrets)-1].Generation}
	k.Replace(&loaded)
	return nil
}

// Replace takes over the keys of next, and overwrites its own. The garbage collector overwrites their
// AES key schedules, within timing.RouterCollectionInterval.
func (k *Keyring) Replace(next *Keyring) {
	clear(k.keys)
	for _, privateKey := range k.privateKeys {
		*privateKey = crypt.PrivateKey{}
	}
	*k, *next = *next, Keyring{}
}

// Seal overwrites handle, whose length must be len(contents) + Overhead.
func (k *Keyring) Seal(handle []byte, kind Kind, contents []byte) {
	k.keys[0].seal(handle, kind, contents)
}

// SealForGeneration is Seal for a phone whose directory names generation. Portals may announce a
// generation before this router is told to use it. The phone then replaces its handles for the last
// time, so they must not be sealed under the key that is about to be retired.
func (k *Keyring) SealForGeneration(generation uint8, handle []byte, kind Kind, contents []byte) {
	index := slices.IndexFunc(k.keys, func(key epochKey) bool { return key.isUpcoming && key.header[0] == generation })
	k.keys[max(index, 0)].seal(handle, kind, contents)
}

// SealAtEpochOf is Seal at the epoch of original, so that handle expires with it. It fails if that epoch has no key.
func (k *Keyring) SealAtEpochOf(original, handle []byte, kind Kind, contents []byte) bool {
	header := [headerSize]byte{k.keys[0].header[0], original[1]}
	for index := range k.keys {
		if key := &k.keys[index]; key.header == header {
			key.seal(handle, kind, contents)
			return true
		}
	}
	return false
}

// GetGeneration returns the generation under which handle is sealed.
func GetGeneration(handle []byte) uint8 { return handle[0] }

// IsEpochOutOfRange reports whether the keyring that has just sealed current cannot open stored, of the same generation, for its epoch.
func IsEpochOutOfRange(stored, current []byte) bool {
	difference := int8(stored[1] - current[1])
	return GetGeneration(stored) == GetGeneration(current) && (difference < -1 || difference > 1)
}

func (key *epochKey) seal(handle []byte, kind Kind, contents []byte) {
	copy(handle, key.header[:])
	key.key.Seal(handle[:headerSize], uint8(kind), contents)
}

// Open appends the contents of handle to destination. It fails if the handle is forged, of another
// kind, or sealed under a retired key.
func (k *Keyring) Open(destination []byte, kind Kind, handle []byte) ([]byte, bool) {
	for index := range k.keys {
		if key := &k.keys[index]; key.header == [headerSize]byte(handle) {
			return key.key.Open(destination, uint8(kind), handle[headerSize:])
		}
	}
	return nil, false
}

// ListHeaders returns the leading bytes of the handles that the keyring may open.
func (k *Keyring) ListHeaders() (headers [][]byte) {
	for index := range k.keys {
		headers = append(headers, k.keys[index].header[:])
	}
	return headers
}

// HasCurrentGeneration reports whether handle names the generation that seals now.
func (k *Keyring) HasCurrentGeneration(handle []byte) bool { return handle[0] == k.keys[0].header[0] }

// Decapsulate opens an HPKE encapsulation that a phone made for a generation of the group's key.
func (k *Keyring) Decapsulate(generation uint8, encapsulation crypt.Encapsulation, label string) (crypt.LayerKey, bool) {
	privateKey := k.privateKeys[generation]
	if privateKey == nil {
		return crypt.LayerKey{}, false
	}
	return privateKey.Decapsulate(encapsulation, label)
}
