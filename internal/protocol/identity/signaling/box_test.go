package signaling

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

func newGroup(t *testing.T, id topology.GroupID, generation uint8) (*handle.Keyring, topology.GroupKey) {
	t.Helper()
	keyring, secret := new(handle.Keyring), handle.Secret{Generation: generation, ExchangeSeed: crypt.Key{byte(id)}, Chain: crypt.Key{1, byte(id)}}
	require.NoError(t, keyring.Load([]handle.Secret{secret}, generation, 1))
	return keyring, topology.GroupKey{ID: id, Generation: generation, PublicKey: crypt.NewPrivateKey(secret.ExchangeSeed).Public}
}

func TestTransitBoxNamesOnlyTheNextGroup(t *testing.T) {
	transit, transitKey := newGroup(t, 3, 7)
	destination, destinationKey := newGroup(t, 0x1234, 9)
	box, err := SealTransitBox(transitKey, destinationKey, identity.ID{9}, crypt.NewSeededRandom([32]byte{}))
	require.NoError(t, err)
	codectest.RequireVector(t, "Box for a transit group", box[:])
	for _, keyring := range []*handle.Keyring{transit, destination} {
		_, isOpened := openBox(box, keyring)
		require.False(t, isOpened)
	}

	key, hasKey := transit.DecapsulateOrReuse(box.GetKeyRequest(), nil)
	require.True(t, hasKey)
	group, inner := box.Unwrap(&key)
	require.Equal(t, destinationKey.ID, group)
	_, isOpened := inner.OpenCallee(&key)
	require.False(t, isOpened)
	callee, isOpened := openBox(inner, destination)
	require.True(t, isOpened)
	require.Equal(t, NewLocator(&identity.ID{9}), callee)

	// The sender's group must not be able to find the next group by steering the box to itself.
	for index := range 8 * len(crypt.Block{}) {
		modified := box
		modified.getBlock()[index/8] ^= 1 << (index % 8)
		_, steered := modified.Unwrap(&key)
		require.NotEqual(t, inner.getBlock()[:4], steered.getBlock()[:4], "bit %d", index)
	}
}

// A constant in the spare bytes of either kind of box would show a group which kind it has.
func TestBoxesHaveNoConstantBytes(t *testing.T) {
	transit, transitKey := newGroup(t, 3, 7)
	_, destinationKey := newGroup(t, 4, 7)
	random := crypt.NewSeededRandom([32]byte{})
	var values [3][len(Box{})]map[byte]bool
	for range 32 {
		direct, _ := SealBox(destinationKey, identity.ID{9}, random)
		outer, _ := SealTransitBox(transitKey, destinationKey, identity.ID{9}, random)
		key, _ := transit.DecapsulateOrReuse(outer.GetKeyRequest(), nil)
		_, inner := outer.Unwrap(&key)
		for kind, box := range []Box{direct, outer, inner} {
			for index, value := range box {
				if values[kind][index] == nil {
					values[kind][index] = map[byte]bool{}
				}
				values[kind][index][value] = true
			}
		}
	}
	for kind := range values {
		for index := 1; index < len(Box{}); index++ {
			require.Greater(t, len(values[kind][index]), 16, "byte %d of kind %d", index, kind)
		}
	}
}
