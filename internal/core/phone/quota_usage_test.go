package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestAdmissionKeepsTheFramesForAFloodOfInvitesWithinTheQuota(t *testing.T) {
	const inviteInterval = 10 * time.Millisecond
	f, request := newRegisteredFixture(t)
	f.phone.config.MaxCalls = 1000
	decisionCount := 0
	f.phone.host.config.AdmitCall = func(_ Caller, _ []byte, hasSpareQuota bool) bool {
		decisionCount++
		return hasSpareQuota && decisionCount%2 == 0
	}
	for range 3 {
		f.frames, decisionCount = nil, 0
		for range timing.QuotaWindow / inviteInterval {
			invite, _, _ := f.newUnclaimedInvite()
			if decisionCount%2 == 1 { // An admitted call rings without a claim.
				invite, _, _ = f.newInvite()
			}
			f.deliver(request, invite)
			f.deliver(request, invite)
			f.run(inviteInterval)
		}
		require.Equal(t, int(timing.QuotaWindow/inviteInterval), decisionCount, "each invite is decided once")
		frames := f.takeFrames(wire.ClassInCall)
		require.LessOrEqual(t, len(frames), admission.SenderLimits[wire.ClassInCall])
		f.frames = frames
		require.NotEmpty(t, f.takeSubmissions(request, signaling.KindRejection))
	}
}

func TestRejectionsLeaveQuotaForAdmissions(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.phone.host.config.AdmitCall = func(Caller, []byte, bool) bool { return false }
	for range maxAdmissionFrameCount - 40 {
		f.phone.host.quotaUsage.recordFrame(f.now)
	}
	for range 40 {
		invite, _, _ := f.newUnclaimedInvite()
		f.deliver(request, invite)
	}
	require.NotEmpty(t, f.takeSubmissions(request, signaling.KindRejection))
	require.True(t, f.phone.host.hasSpareQuota(f.now))
}
