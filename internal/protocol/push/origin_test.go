package push

import (
	"crypto/ecdh"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServiceWithTheDefaultPortMatchesAnEndpointWithoutIt(t *testing.T) {
	key, err := ecdh.P256().GenerateKey(rand.Reader)
	require.NoError(t, err)
	var subscription Subscription
	copy(subscription.PublicKey[:], key.PublicKey().Bytes())
	for _, test := range []struct {
		service, origin string
		isListed        bool
	}{
		{"https://push.example.org:443", "https://push.example.org", true},
		{"https://push.example.org", "https://push.example.org:443", true},
		{"https://*.Example.org:0443", "https://push.example.org", true},
		{"https://push.example.org:08443", "https://push.example.org:8443", true},
		{"http://[::1]:80", "http://[::1]", true},
		{"https://push.example.org:443", "https://push.example.org:8443", false},
		{"https://*.example.org:443", "https://push.example.org:80", false},
		{"http://127.0.0.1", "http://127.0.0.1:443", false},
	} {
		subscription.Endpoint = test.origin + "/topic"
		_, err = subscription.FindService([]string{test.service})
		require.Equal(t, test.isListed, err == nil, "%+v: %v", test, err)
	}
}
