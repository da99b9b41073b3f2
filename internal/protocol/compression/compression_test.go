package compression

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pion/webrtc/v4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/testutil/codectest"
	"github.com/vanterra/mist/internal/testutil/propertytest"
)

const maxSize = 16 << 10

// readSamples returns descriptions of Chromium 156 and Firefox 153 with two relay candidates per component.
// They come from other connections than the dictionary, with another bundle policy.
func readSamples(t testing.TB) map[string][]byte {
	paths, err := filepath.Glob("testdata/*.sdp")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	samples := map[string][]byte{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		samples[filepath.Base(path)] = bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))
	}
	return samples
}

// createPionOffer returns an offer of a program that contributed nothing to the dictionary.
func createPionOffer(t *testing.T) []byte {
	connection, err := webrtc.NewPeerConnection(webrtc.Configuration{})
	require.NoError(t, err)
	defer connection.Close()
	for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeVideo} {
		_, err := connection.AddTransceiverFromKind(kind)
		require.NoError(t, err)
	}
	offer, err := connection.CreateOffer(nil)
	require.NoError(t, err)
	return []byte(offer.SDP)
}

func TestRealDescriptionsShrink(t *testing.T) {
	samples := readSamples(t)
	samples["pion"] = createPionOffer(t)
	for name, text := range samples {
		wrapped, err := json.Marshal(map[string]string{"type": "offer", "sdp": string(text)})
		require.NoError(t, err)
		for _, description := range [][]byte{text, wrapped} {
			compressed := Compress(description)
			t.Logf("%s: %d bytes to %d", name, len(description), len(compressed))
			require.Less(t, len(compressed), len(description)/3, name)
			expanded, isValid := Expand(compressed, len(description))
			require.True(t, isValid)
			require.Equal(t, description, expanded)
		}
	}
}

func TestBrowserDescriptionsHaveLittleBesidesTheirValues(t *testing.T) {
	for name, text := range readSamples(t) {
		_, values := extractValues(string(text))
		require.Less(t, len(Compress(text)), min(len(values)+90, 280), name)
	}
}

func TestEveryTextIsRestored(t *testing.T) {
	fingerprint := strings.Repeat("0A:", maxValueSize-1) + "0A"
	words := []string{
		"$", " ", ":", "-", "\r\n", "é", "\xff", "0", "0123", "+123", "1234", "18446744073709551616", "192.0.2.1", "192.0.2.01", "7iiF", "7iiFa",
		"8b87dee9", "288f6305-02e4-458c-9036-476be677e2cb", "288f630502e4458c9036476be677e2cb", fingerprint, strings.ToLower(fingerprint),
	}
	propertytest.Check(t, func(t *rapid.T) {
		word := rapid.OneOf(rapid.SampledFrom(words), rapid.StringMatching(`[0-9a-f]{4} `))
		description := strings.Join(rapid.SliceOfN(word, 0, 400).Draw(t, "words"), "")
		template, values := extractValues(description)
		restored, isValid := insertValues(template, values, len(description))
		require.True(t, isValid)
		require.Equal(t, description, string(restored))
	})
}

func TestRandomBytesGrowByTheOverhead(t *testing.T) {
	for _, size := range []int{0, 1, minSize, maxSize} {
		description := make([]byte, size)
		crypt.NewSeededRandom([32]byte{}).Fill(description)
		require.Len(t, Compress(description), size+Overhead)
	}
}

func TestExpandRefusesOversizedAndDamagedInput(t *testing.T) {
	valid := Compress(make([]byte, maxSize))
	for name, compressed := range map[string][]byte{
		"one byte too long": Compress(make([]byte, maxSize+1)), "8 MiB of zeros": Compress(make([]byte, 8<<20)),
		"long without compression": make([]byte, Overhead+maxSize+1),
		"long by its values":       Compress(bytes.Repeat([]byte("1234567890 "), maxSize/10)),
		"values beyond the end":    {methodDeflate, 2, 0},
		"truncated":                valid[:len(valid)-1], "unknown method": {methodDeflate + 1}, "empty": nil,
	} {
		description, isValid := Expand(compressed, maxSize)
		require.False(t, isValid, name)
		require.LessOrEqual(t, len(description), maxSize+1, name)
	}
}

func TestDictionaryVector(t *testing.T) {
	digest := sha256.Sum256(getDictionary())
	codectest.RequireVector(t, "Dictionary", digest[:])
}

func FuzzExpand(f *testing.F) {
	for _, sample := range readSamples(f) {
		f.Add(Compress(sample))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expanded, _ := Expand(data, maxSize)
		require.LessOrEqual(t, len(expanded), max(maxSize+1, len(data)))
		for _, description := range [][]byte{data, expanded} {
			restored, isValid := Expand(Compress(description), len(description))
			require.True(t, isValid)
			require.Equal(t, string(description), string(restored))
		}
	})
}

func BenchmarkCompressAndExpand(b *testing.B) {
	for name, sample := range readSamples(b) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Expand(Compress(sample), maxSize)
			}
		})
	}
}
