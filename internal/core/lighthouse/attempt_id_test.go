package lighthouse

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/testutil/registrytest"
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

// No member has sent a copy yet. A frame of the registry in the format of 569f4cb, without options, shows the release.
func TestFirstAttemptIDMatchesALegacyMember(t *testing.T) {
	f, forward := newFixture(t), &signaling.Forward{Tag: 7, Callee: signaling.Box{1, 2, 3}}
	require.Equal(t, deriveAttemptID(forward.Tag, 1), f.selectAttemptID(forward, 1))

	sender := &f.view.Neighbors[0]
	legacy := f.members[sender.ID]
	legacy.core.broadcastNotice(f.now, &notice{kind: noticeCancelled})
	_, err := legacy.core.Advance(f.now)
	require.NoError(t, err)
	for _, sent := range legacy.network.TakeSent() {
		if sent.To == f.view.Self.ID {
			f.HandleFrame(f.now, node.Frame{From: sender, Class: sent.Class, Payload: codec.SkipOptions(sent.Payload)})
		}
	}
	legacyID := deriveLegacyAttemptID(forward)
	require.Equal(t, legacyID, f.selectAttemptID(forward, 1))

	f.heldInvites.addFragment(f.now, &recentDelivery{attempt: legacyID}, signaling.PadBody([]byte{1, 18: 1}))
	f.run(2 * time.Second) // The member's next frames are in the current format.
	require.Equal(t, legacyID, f.selectAttemptID(forward, 1), "a held attempt has changed its ID at the upgrade")
	require.Equal(t, deriveAttemptID(8, 1), f.selectAttemptID(&signaling.Forward{Tag: 8, Callee: signaling.Box{4}}, 1))
}

// A restarted member has received no frame of the others yet, so any may be of 569f4cb.
func TestAttemptIDMatchesALegacyMemberBeforeItsFirstFrame(t *testing.T) {
	f, forward := newFixture(t), &signaling.Forward{Tag: 7, Callee: signaling.Box{1, 2, 3}}
	replica, err := registry.New(f.network.NewEnvironment(), f.network.View, new(registrytest.Storage))
	require.NoError(t, err)
	f.replica = replica
	require.Equal(t, deriveLegacyAttemptID(forward), f.selectAttemptID(forward, 1), "the attempt IDs differ")
}
