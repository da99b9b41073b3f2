package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// natTimeout is the shortest time for which a NAT is assumed to keep an idle mapping.
const natTimeout = 30 * time.Second

func sumIntervals(schedule Schedule) (total time.Duration) {
	for _, interval := range schedule {
		total += interval
	}
	return total
}

// The longest round trips that must work. A hop costs a frame its whole round trip: one way in transit, and
// the other in the translation of the deadline.
const (
	maxAccessRoundTrip = 3 * time.Second
	// maxUplinkRoundTrip is from a portal through a relay to a spine.
	maxUplinkRoundTrip = 400 * time.Millisecond
	// maxCoreRoundTrip is between a lighthouse and a spine or another lighthouse.
	maxCoreRoundTrip = 150 * time.Millisecond
)

func TestOrderingConstraints(t *testing.T) {
	for _, constraint := range []struct {
		reason          string
		shorter, longer time.Duration
	}{
		{"a draining portal's last phone leaves before the portal exits", NoticePeriod + 2*ReplacementJitter, DrainTimeout},
		{"a slow portal answers a keepalive before it is repeated", MaxSocketWait, KeepaliveSchedule[0]},
		{"the fence covers the drift of two phones over an attempt", clock.Stretch(MaxAttempt+FrameLifetime) - MaxAttempt - FrameLifetime, FenceMargin},
		{"no frame outlives the time after which a router must show no trace of it", clock.Stretch(MaxFrameLifetime), 10 * time.Second},
		{"a peer learns of a restart despite unequal wall clocks", CallProbeInterval + SilenceTimeout + 2*MaxClockSkew + time.Minute, GoneNoticePeriod},
		{"the slowest caller's frame passes the spine", maxAccessRoundTrip + maxUplinkRoundTrip, MaxFrameLifetime - CoreLifetime},
		{"a caller on a geostationary link needs no longer lifetime", time.Second + maxUplinkRoundTrip, FrameLifetime - CoreLifetime},
		{"every path through the lighthouses takes one step", 3 * maxCoreRoundTrip, CoreTransitStep},
		{"a frame reaches the slowest callee", maxUplinkRoundTrip + maxAccessRoundTrip, CoreLifetime - CoreTransitStep},
		{"the fence outlasts what a lighthouse sends", clock.Stretch(CoreLifetime), FrameLifetime},
		{"a group that lost a member acknowledges within 12 s", LeaderTimeout + clock.Stretch(ReadLease+FrameLifetime+FenceMargin), 12 * time.Second},
		{"a callee remembers an attempt while an invite of it can arrive", clock.Stretch(MaxAttempt + FrameLifetime), CallIDRetention},
		{"every repetition of a keepalive precedes the NAT's timeout", KeepaliveInterval + sumIntervals(KeepaliveSchedule[:len(KeepaliveSchedule)-1]), natTimeout},
		{"a phone gives a portal up before the portal gives it up", sumIntervals(KeepaliveSchedule), LeaseGracePeriod},
		{"a lease survives the loss of a keepalive that draws no reply", KeepaliveInterval + sumIntervals(KeepaliveSchedule), LeaseGracePeriod},
		{"a phone notices the loss of a portal that answers every other keepalive", 2 * KeepaliveInterval, MaxKeepaliveInterval},
		{"a portal grants every lease that a phone draws", LeaseGracePeriod + sumIntervals(KeepaliveIntervals), MaxLeaseDuration + time.Nanosecond},
		{"an unproven attachment is erased within the time for which a wake may show", InitialLeaseDuration + AttachmentSweepInterval, 10 * time.Second},
		{"a lost detach after an unanswered renewal is erased within that time", RenewalTimeout + MinWithdrawnLeaseDuration + AttachmentSweepInterval, 10 * time.Second},
		{"a policy is erased within the time for which its frame may show", CoreLifetime + RepairPolicyLifetime, 10 * time.Second},
		{"an attachment outlasts the replays of its initiation", 2 * InitiationWindow, InitialLeaseDuration + time.Nanosecond},
		{"four proofs precede the end of the first lease on the slowest link", max(ProofDelay, MaxRoundTrip) + 3*ProofInterval, InitialLeaseDuration},
		{"a portal forgets a departed phone within 3 minutes", MaxLeaseDuration + AttachmentSweepInterval + CollectionInterval + ErasureInterval, 3 * time.Minute},
		{"an isolated portal is replaced at the next keepalive", IsolationTimeout, KeepaliveInterval - KeepaliveJitter},
		{"a login waits for a second handshake", HandshakeSchedule[0] * 5 / 4, LoginPortalWait},
		{"a long invite draws a receipt before its caller gives up", FirstFragmentTimeout + MaxRefreshInterval*5/4, ReceiptTimeout},
		{"a caller learns within 15 s that a group is down", ReceiptTimeout + ReceiptGracePeriod, 15 * time.Second},
		{"a callee does not take a waiting caller for a silent one", MaxRefreshInterval * 5 / 4, CallerSilenceTimeout},
		{"a ring follows its ringback within 10 s", ClaimTimeout, 10 * time.Second},
		{"a callee remembers a ring while a delivery can show its claim", StaleGrantLifetime, CallIDRetention},
		{"the first retransmission of an invite is not urgent", InviteSchedule[0], UrgentAgeStart},
		{"the second retransmission of an invite is urgent", UrgentAgeStart, sumIntervals(InviteSchedule[:2])},
		{"the sixth transmission of an invite is urgent", sumIntervals(InviteSchedule[:5]), UrgentAgeEnd},
		{"two retransmissions are not mistaken for two copies of one", DuplicateWindow, InviteSchedule[1]},
		{"a link is suspect before the next retransmission", LinkSuspectTimeout, InviteSchedule[1]},
		{"a caller that gave up responds to an ANSWER before it counts as silent", SilenceTimeout, CallLinger},
		{"a held fragment acknowledgment precedes the sender's timeout", FragmentAckInterval, MinFragmentTimeout},
		{"a heartbeat notices an outage that has lost every closing message", HeartbeatInterval, ClosingPeriod},
		{"a probe finds a hang-up in time, although a late record has restarted its timer", CallProbeInterval + MaxFrameLifetime, HangupTimeout},
		{"a second refresh makes up for a lost one", 2 * (BindingRefreshInterval + MaxKeepaliveInterval), BindingRecoveryTime},
		{"only a closed portal gives the longest retry delay", MaxQueueWait, ClosedRetryAfter},
		{"a cookie outlives the longest wait for overload, with its jitter", MaxOverloadRetryAfter * 3 / 2, CookieLifetime},
		{"a batching neighbor acknowledges before its link is suspect", LinkAckDelay + LinkTick + 2*MaxBatchPeriod, LinkSuspectTimeout},
		{"a link can start over two hops by satellite", LinkMaxEchoRoundTrip, LinkConnectTimeout},
		{"a link's handshake takes two round trips", 2 * LinkConnectTimeout, LinkHandshakeTimeout},
		{"a link is suspect long before it is closed", 4 * LinkSuspectTimeout, LinkCloseTimeout},
		{"batching at 16 routers does not cause a retransmission", 16 * MaxBatchPeriod / 2, InviteSchedule[0]},
		{"a limiter sees a fresh delay in every interval", QueueDelayWindow, AdmissionInterval},
		{"a portal refuses before a spine, also in a storm", AdmissionTarget + MaxStormDelay, InteriorAdmissionTarget},
		{"a relay refuses invites before its link drops them", UplinkAdmissionTarget + AdmissionTolerance, LinkMaxInviteWait},
		{"a limiter acts before queueing makes a link suspect", 2*AdmissionInterval + 2*AdmissionTarget, LinkSuspectTimeout},
		{"a lease is renewed twice before it expires", 2 * LeaseRenewalInterval, ReadLease + 1},
	} {
		require.Less(t, constraint.shorter, constraint.longer, constraint.reason)
	}
}
