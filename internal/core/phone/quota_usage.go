package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Routers drop a phone's in-call frames beyond 300 per timing.QuotaWindow, whichever call they belong to. A phone with
// HostConfig.AdmitCall has many calls, so it counts those frames, and gives new attempts only what its calls leave.
const (
	// maxAdmissionFrameCount is the count from which the phone has no quota for a new call. The rest is for the variation of its calls.
	// A hotline with a full queue, a standby, 20 new callers and three operators' calls a second sends 277 frames.
	maxAdmissionFrameCount = 280
	// maxRejectionFrameCount is the count from which it sends no rejection. It is lower, so that rejections do not cause more rejections.
	maxRejectionFrameCount = 255
	// maxInboxFrameCount is the count from which its inbox requests are timing.LoadedInboxRequestInterval apart.
	maxInboxFrameCount = 200
)

// quotaUsage holds the send times of the in-call frames of the last timing.QuotaWindow, in order.
type quotaUsage []clock.Time

func (u quotaUsage) countFrames(now clock.Time) int {
	index, _ := slices.BinarySearch(u, now.Add(-timing.QuotaWindow))
	return len(u) - index
}

func (u *quotaUsage) recordFrame(now clock.Time) {
	*u = append((*u)[len(*u)-u.countFrames(now):], now)
}

func (h *Host) hasSpareQuota(now clock.Time) bool {
	return h.quotaUsage.countFrames(now) < maxAdmissionFrameCount
}

// admitCall applies HostConfig.AdmitCall to an invite that has passed its screening.
func (h *Host) admitCall(now clock.Time, invite *incomingInvite) bool {
	return h.config.AdmitCall == nil || invite.isAccepted || h.config.AdmitCall(invite.opened.caller, invite.opened.description, h.hasSpareQuota(now))
}
