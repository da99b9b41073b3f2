package client_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

var base64String = regexp.MustCompile(`"([A-Za-z0-9+/=]+)"`)

func TestStateFileHasNoIDOfAnEndedCall(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	var ids []client.CallID
	receiveCall := func() {
		outgoing, incoming := connectCall(t, f.caller, f.callee, 10)
		hangUp(t, outgoing, incoming)
		ids = append(ids, incoming.GetID())
	}
	requireNoCallID := func(phoneState string) {
		text := readStateFile(t, f.callee)
		contents := []byte(text)
		for _, match := range base64String.FindAllStringSubmatch(text, -1) {
			decoded, _ := base64.StdEncoding.DecodeString(match[1])
			contents = append(contents, decoded...)
		}
		for _, id := range ids {
			require.False(t, bytes.Contains(contents, id[:8]), phoneState)
			require.NotContains(t, text, hex.EncodeToString(id[:8]), phoneState)
		}
	}

	receiveCall()
	requireNoCallID("online")
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(localphonetest.NewContext(t), subscription))
	require.Contains(t, readStateFile(t, f.callee), `"record"`)
	requireNoCallID("suspended")
	require.NoError(t, f.callee.Resume(localphonetest.NewContext(t)))
	receiveCall()
	requireNoCallID("online with a subscription")
	require.NoError(t, f.callee.Close())
	requireNoCallID("closed")
}
