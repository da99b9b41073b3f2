package topology

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzProfileCache(f *testing.F) {
	signer := NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	bootstrap := &Bootstrap{Authorities: []ed25519.PublicKey{signer.GetPublicKey()}}
	keys := []GroupKey{{ID: 1}}
	directory := &Directory{Version: 2, Authorities: bootstrap.Authorities, HandleEpoch: 1, Regions: []Region{{ID: 1}}, Spines: keys, Lighthouses: keys}
	for range SlotCount {
		directory.Slots = append(directory.Slots, 1)
	}
	cache, err := signer.SignDirectory(directory, nil)
	require.NoError(f, err)
	f.Add(cache.EncodeForProfile(bootstrap, Fallback{1, 2, Revocations{1, []HomeRevocation{{Home: 1, Version: 2}}, []PortalKeyDigest{{1}}, 1, 1}, 0}))
	f.Add(cache.GetSigned())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		HasStoredCleartext(encoded) // It must not panic.
		isForeign := IsForeignCache(encoded, bootstrap, bootstrap.Authorities)
		if _, _, err := ParseProfileCache(encoded, bootstrap); err == nil {
			require.False(t, isForeign)
		}
	})
}
