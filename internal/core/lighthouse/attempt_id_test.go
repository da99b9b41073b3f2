package lighthouse

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// deriveLegacyAttemptID returns the ID that release 569f4cb gives to forward for device 1.
func deriveLegacyAttemptID(forward *signaling.Forward) push.AttemptID {
	digest := sha256.Sum256(append([]byte{7: 1}, forward.Callee[:]...))
	return push.AttemptID(digest[:])
}

func TestAttemptIDMatchesALegacyMemberUntilItsUpgrade(t *testing.T) {
	f, forward := newFixture(t), &signaling.Forward{Tag: 7, Callee: signaling.Box{1, 2, 3}}
	sender, message := &f.view.Neighbors[0], inviteCopy{body: signaling.PadBody([]byte{1, 18: 1})}
	deliverCopy := func(payload []byte) {
		f.HandleFrame(f.now, node.Frame{From: sender, Class: node.ClassInvite, Deadline: f.now.Add(time.Second), Payload: payload})
	}
	deliverCopy(message.append(nil))
	require.Equal(t, deriveAttemptID(forward.Tag, 1), f.selectAttemptID(forward, 1))

	deliverCopy(codec.Append(nil, message.transcode))
	require.Equal(t, deriveLegacyAttemptID(forward), f.selectAttemptID(forward, 1))

	peer := f.network.Peers[sender.ID]
	peer.StartTime = f.now
	f.network.Peers[sender.ID] = peer
	require.Equal(t, deriveAttemptID(forward.Tag, 1), f.selectAttemptID(forward, 1))
}

// No member of the fixture has shown its release yet, so any may be of 569f4cb.
func TestFirstAttemptIDMatchesALegacyMember(t *testing.T) {
	knownissue.ExpectFailure(t, "the attempt IDs differ", func(t *testing.T) {
		t.Helper()
		forward := &signaling.Forward{Tag: 7, Callee: signaling.Box{1, 2, 3}}
		require.Equal(t, deriveLegacyAttemptID(forward), newFixture(t).selectAttemptID(forward, 1), "the attempt IDs differ")
	})
}
