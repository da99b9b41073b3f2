package push

import (
	"crypto/ecdh"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestServiceWithTheDefaultPortMatchesAnEndpointWithoutIt(t *testing.T) {
	knownissue.ExpectFailure(t, "it lists https://push.example.org:443", func(t *testing.T) {
		key, err := ecdh.P256().GenerateKey(rand.Reader)
		require.NoError(t, err)
		subscription := Subscription{Endpoint: "https://push.example.org/topic"}
		copy(subscription.PublicKey[:], key.PublicKey().Bytes())
		_, err = subscription.FindService([]string{"https://push.example.org:443"})
		require.NoError(t, err)
	})
}
