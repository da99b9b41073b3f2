package pushgateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestRepetitionReusesTheKeyExchangeOfItsOwnTokenForALimitedTime(t *testing.T) {
	bodies := make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- body
	}))
	defer server.Close()
	f := newFixture(t, server.URL)
	token := f.sealToken(server.URL)
	sendPush := func() (salt, senderKey []byte) {
		require.Empty(t, f.sendRequest(token))
		body := <-bodies
		return body[:saltSize], body[saltSize+5:][:len(messageSecret{}.senderPublicKey)]
	}
	firstSalt, firstKey := sendPush()
	f.now = f.now.Add(timing.PushSecretLifetime)
	salt, senderKey := sendPush()
	require.NotEqual(t, firstSalt, salt)
	require.Equal(t, firstKey, senderKey)

	f.now = f.now.Add(timing.PushSecretLifetime)
	_, secondKey := sendPush()
	require.NotEqual(t, firstKey, secondKey)
	token[len(token)-1]++
	require.Equal(t, resultInvalidToken, f.sendRequest(token))
	token = f.sealToken(server.URL)
	_, senderKey = sendPush()
	require.NotEqual(t, secondKey, senderKey)
}
