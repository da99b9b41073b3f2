package handle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

func TestDecapsulationIsReusedOnlyForTheSameRequestAndKey(t *testing.T) {
	var keyring Keyring
	require.NoError(t, keyring.Load([]Secret{{ExchangeSeed: crypt.Key{1}}}, 0, 1))
	request := KeyRequest{Encapsulation: crypt.NewPrivateKey(crypt.Key{2}).Public, Label: "test"}
	var earlier Decapsulation
	marker := crypt.LayerKey{0xAA}
	isReused := func(request KeyRequest) bool {
		expected, expectedValidity := keyring.Decapsulate(request.Generation, request.Encapsulation, request.Label)
		key, isValid := keyring.DecapsulateOrReuse(request, &earlier)
		require.True(t, key == marker || key == expected && isValid == expectedValidity)
		return key == marker
	}
	require.False(t, keyring.PrepareDecapsulation(&earlier, KeyRequest{Generation: 1}))
	require.True(t, keyring.PrepareDecapsulation(&earlier, request))
	require.False(t, isReused(request), "before Run")

	expected, _ := keyring.Decapsulate(request.Generation, request.Encapsulation, request.Label)
	key, isValid := earlier.Run()
	require.True(t, isValid)
	require.Equal(t, expected, key)
	earlier.key = marker
	require.True(t, isReused(request))
	require.False(t, isReused(KeyRequest{Encapsulation: request.Encapsulation, Label: "other"}))
	require.False(t, isReused(KeyRequest{Encapsulation: crypt.Encapsulation{9}, Label: request.Label}))

	require.NoError(t, keyring.Load([]Secret{{ExchangeSeed: crypt.Key{3}}}, 0, 1))
	require.False(t, isReused(request), "the generation has another key")
	require.NoError(t, keyring.Load([]Secret{{Generation: 1, ExchangeSeed: crypt.Key{1}}}, 1, 1))
	require.False(t, isReused(request), "the generation is retired")
}
