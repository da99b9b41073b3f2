package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func (f *fixture) uploadTokenPart(memberNumber int, partIndex uint8) (isComplete bool) {
	id := identity.ID{byte(memberNumber), byte(memberNumber >> 8)}
	return f.tokenUploads.addPart(f.now, &id, &signaling.Registration{TokenPartIndex: partIndex}) != nil
}

func TestFullUploadTableKeepsTheRecentUploads(t *testing.T) {
	const uploadCount = maxTokenUploads + 1
	f := newFixture(t)
	for number := range uploadCount {
		require.False(t, f.uploadTokenPart(number, 0))
	}
	for number := maxTokenUploads / 2; number < uploadCount; number++ {
		require.True(t, f.uploadTokenPart(number, 1), "upload %d", number)
	}
	require.False(t, f.uploadTokenPart(0, 1))
	require.Equal(t, maxTokenUploads/2, f.Metrics.GetLossCount("token_uploads_full"))
}

func TestUploadExpiresByItsOwnAge(t *testing.T) {
	f := newFixture(t)
	f.uploadTokenPart(1, 0)
	f.run(timing.TokenUploadLifetime - time.Second)
	f.uploadTokenPart(2, 0)
	f.run(2 * time.Second)
	require.True(t, f.uploadTokenPart(2, 1))
	require.False(t, f.uploadTokenPart(1, 1))
	f.run(timing.TokenUploadLifetime + time.Second)
	require.Equal(t, clock.Never, f.tokenUploads.erase(f.now))
}

func TestOverloadedLeaderAdmitsBothPartsOfATokenOrNeither(t *testing.T) {
	f := newFixture(t)
	f.network.QueueDelay = time.Second
	phone := f.newPhone(1)
	requestCounts := map[int]int{} // By the number of refused parts.
	for range 1000 {
		envelope := signaling.Envelope{Kind: signaling.EnvelopeFull}
		f.Random.Fill(envelope.Encapsulation[:])
		refusalCount := f.Metrics.GetLossCount("lighthouse_overload")
		for range push.TokenPartCount {
			f.sendEnvelope(phone, wire.ClassRegister, &envelope, []byte{0})
		}
		requestCounts[f.Metrics.GetLossCount("lighthouse_overload")-refusalCount]++
		f.run(2 * time.Millisecond)
	}
	require.Positive(t, requestCounts[push.TokenPartCount])
	require.Zero(t, requestCounts[1])
}
