package handle

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

var (
	firstSecret  = Secret{Generation: 1, ExchangeSeed: crypt.Key{1}, Chain: crypt.Key{2}, Epoch: 100}
	secondSecret = Secret{Generation: 2, ExchangeSeed: crypt.Key{3}, Chain: crypt.Key{4}, Epoch: 100}
)

func loadKeyring(t testing.TB, generation uint8, epoch uint64, secrets ...Secret) *Keyring {
	t.Helper()
	keyring := new(Keyring)
	require.NoError(t, keyring.Load(secrets, generation, epoch))
	return keyring
}

func sealRoute(keyring *Keyring) []byte {
	sealed := make([]byte, Overhead+len("route"))
	keyring.Seal(sealed, KindSpine, []byte("route"))
	return sealed
}

func canOpen(keyring *Keyring, kind Kind, sealed []byte) bool {
	contents, opened := keyring.Open(nil, kind, sealed)
	return opened && string(contents) == "route"
}

// canOpenWithAnyKey tries every key of keyring, as someone who has seized it would. Open alone refuses
// an unknown header before it uses a key.
func canOpenWithAnyKey(keyring *Keyring, sealed []byte) bool {
	return slices.ContainsFunc(keyring.ListHeaders(), func(header []byte) bool {
		return canOpen(keyring, KindSpine, slices.Concat(header, sealed[headerSize:]))
	})
}

func TestHandleVector(t *testing.T) {
	codectest.RequireVector(t, "Handle", sealRoute(loadKeyring(t, 1, 101, firstSecret)))
}

func TestHandleOpensUntilTheEndOfTheNextEpoch(t *testing.T) {
	sealed := sealRoute(loadKeyring(t, 1, 105, firstSecret))
	for epoch, expected := range map[uint64]bool{0: true, 103: true, 104: true, 105: true, 106: true, 107: false, 105 + 256: false} {
		require.Equal(t, expected, canOpen(loadKeyring(t, 1, epoch, firstSecret), KindSpine, sealed), "epoch %d", epoch)
	}
}

func TestHandleSealedAtTheEpochOfAnotherExpiresWithIt(t *testing.T) {
	original := sealRoute(loadKeyring(t, 1, 105, firstSecret))
	renewed := make([]byte, len(original))
	require.True(t, loadKeyring(t, 2, 106, firstSecret, secondSecret).SealAtEpochOf(original, renewed, KindSpine, []byte("route")))
	require.True(t, canOpen(loadKeyring(t, 2, 106, secondSecret), KindSpine, renewed))
	require.False(t, canOpen(loadKeyring(t, 2, 107, secondSecret), KindSpine, renewed))
	require.False(t, loadKeyring(t, 2, 107, secondSecret).SealAtEpochOf(original, renewed, KindSpine, []byte("route")))
	laterSecret := secondSecret
	laterSecret.Ratchet(106)
	require.False(t, loadKeyring(t, 2, 106, firstSecret, laterSecret).SealAtEpochOf(original, renewed, KindSpine, []byte("route")))
}

func TestKeyringOpensWhatItSealsAtAnyEpoch(t *testing.T) {
	keyring := loadKeyring(t, 1, 105, firstSecret)
	for requested, expected := range map[uint64]uint64{0: 104, 104: 104, 300: 300, 359: 359, 360: 359} {
		keyring.SetSealingEpoch(requested)
		require.Equal(t, sealRoute(loadKeyring(t, 1, expected, firstSecret)), sealRoute(keyring), "epoch %d", requested)
		require.True(t, canOpen(keyring, KindSpine, sealRoute(keyring)), "epoch %d", requested)
	}
}

func TestRatchetErasesEarlierEpochs(t *testing.T) {
	sealed := sealRoute(loadKeyring(t, 1, 100, firstSecret))
	ratcheted := firstSecret
	ratcheted.Ratchet(101)
	require.True(t, canOpenWithAnyKey(loadKeyring(t, 1, 100, firstSecret), sealed))
	require.False(t, canOpenWithAnyKey(loadKeyring(t, 1, 100, ratcheted), sealed))
}

func TestHandleIsBoundToItsKindAndBytes(t *testing.T) {
	keyring := loadKeyring(t, 1, 100, firstSecret)
	sealed := sealRoute(keyring)
	require.False(t, canOpen(keyring, KindUplink, sealed))
	for index := range sealed {
		sealed[index] ^= 1
		require.False(t, canOpen(keyring, KindSpine, sealed), "byte %d", index)
		sealed[index] ^= 1
	}
	require.True(t, canOpen(keyring, KindSpine, sealed))
}

func TestNewGenerationLocksOutTheOldSecret(t *testing.T) {
	seized, replaced := loadKeyring(t, 1, 100, firstSecret), loadKeyring(t, 2, 100, firstSecret, secondSecret)
	require.True(t, canOpen(replaced, KindSpine, sealRoute(seized)))
	require.False(t, replaced.HasCurrentGeneration(sealRoute(seized)))
	require.False(t, canOpenWithAnyKey(seized, sealRoute(replaced)))
}

func TestOnlyAMissedStageIsBehind(t *testing.T) {
	stages := []Generations{{254, 254, 254}, {254, 254, 255}, {254, 255, 255}, {255, 255, 255}, {255, 255, 0}, {255, 0, 0}}
	for index, stage := range stages {
		for _, other := range stages[:min(index+2, len(stages))] {
			require.False(t, stage.IsBehind(other), "%v against %v", stage, other)
		}
		require.False(t, stage.IsBehind(Generations{}))
	}
	for _, index := range []int{0, 1, 3} {
		require.True(t, stages[index].IsBehind(stages[index+2]), "%v", stages[index])
	}
}

func TestFailedLoadKeepsTheKeys(t *testing.T) {
	keyring := loadKeyring(t, 1, 100, firstSecret)
	sealed := sealRoute(keyring)
	require.ErrorContains(t, keyring.Load([]Secret{secondSecret}, 3, 100), "generation 3")
	require.True(t, canOpen(keyring, KindSpine, sealed))
}

func TestLoadOverwritesTheRetiredKeys(t *testing.T) {
	keyring := loadKeyring(t, 1, 105, firstSecret, secondSecret)
	retired := keyring.keys
	require.NoError(t, keyring.Load([]Secret{secondSecret}, 2, 110))
	require.Equal(t, make([]generationKeys, 2), retired)
}

func BenchmarkLoad(b *testing.B) {
	for b.Loop() {
		loadKeyring(b, 1, 100, firstSecret)
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	keyring := loadKeyring(b, 1, 100, firstSecret)
	sealed, contents := make([]byte, SpineSize), make([]byte, SpineSize-Overhead)
	for b.Loop() {
		keyring.Seal(sealed, KindSpine, contents)
		keyring.Open(contents[:0], KindSpine, sealed)
	}
}
