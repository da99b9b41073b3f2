// Package timing holds every protocol timer. timing_test.go states the ordering constraints between
// them.
package timing

import "time"

// Timers that the promises depend on.
const (
	// FrameLifetime bounds the time from an invite's transmission to its delivery, beyond its age.
	FrameLifetime = 6500 * time.Millisecond
	// MaxFrameLifetime is the most that a phone on a slow link may give a frame. It then adds the excess
	// over FrameLifetime to an invite's age. Portals and links clamp deadlines to it.
	MaxFrameLifetime = 9500 * time.Millisecond
	// CoreLifetime is what every frame has left when a spine passes it up, or a lighthouse originates it.
	// A spine drops a frame that has less, so that no remainder shows a phone's distance.
	CoreLifetime = 4500 * time.Millisecond
	// CoreTransitStep is the unit to which a spine rounds up the time that a downward frame has spent above
	// the relays, so that no remainder shows which lighthouse groups it passed.
	CoreTransitStep = 500 * time.Millisecond
	// ReadLease is how long a leader may route invites after it requested a Raft read index.
	ReadLease = 3 * time.Second
	// MaxAttempt bounds a call attempt, and therefore an invite's age.
	MaxAttempt = 120 * time.Second
	// FenceMargin covers the drift of the caller's and callee's clocks over MaxAttempt.
	FenceMargin = 500 * time.Millisecond
)

// Attachments.
const (
	// KeepaliveInterval is the period of a phone's keepalives unless its NAT permits MaxKeepaliveInterval.
	KeepaliveInterval = 25 * time.Second
	// MaxKeepaliveInterval bounds the time in which a phone notices a dead portal.
	MaxKeepaliveInterval = 64 * time.Second
	// AttachmentSweepInterval is the resolution at which a portal ends the leases of attachments.
	AttachmentSweepInterval = time.Second
	// LeaseGracePeriod is the least by which a lease outlasts the phone's next keepalive.
	LeaseGracePeriod = 35 * time.Second
	// InitialLeaseDuration is how long a portal keeps an attachment after its handshake, unless the phone proves it by sending a lease.
	InitialLeaseDuration = 8 * time.Second
	// ProofDelay is how much of that lease has passed when the keepalive that proves the attachment arrives. A short wake ends before it.
	ProofDelay = 4 * time.Second
	// ProofInterval separates the further leases until the reply, so that a link with a long timeout can lose several.
	ProofInterval = time.Second
	// MinWithdrawnLeaseDuration, plus the access round trip, is the lease of a phone that is suspending. A lost detach leaves the rest of it.
	MinWithdrawnLeaseDuration = 4 * time.Second
	// MaxWithdrawalRoundTrip is the longest access round trip at which a phone shortens its leases. A wake's detach follows the call by up to
	// six round trips, and a portal must not show the short lease 10 s after that call.
	MaxWithdrawalRoundTrip = 1500 * time.Millisecond
	// WithdrawnLeaseMargin is what remains of that lease when the phone starts to repeat it.
	WithdrawnLeaseMargin = 3 * ProofInterval
	// NeighborRequestDelay is how long after its start a wake asks for the attachments that a killed process has left. The ring precedes that.
	NeighborRequestDelay = 2 * time.Second
	// AwaitedDeliveryInterval is the least time, and half the longest, for which a portal expects the handshake that a registration has named.
	AwaitedDeliveryInterval = 5 * time.Second
	// MaxLeaseDuration is LeaseGracePeriod plus the sum of KeepaliveIntervals.
	MaxLeaseDuration = 164 * time.Second
	// CookieLifetime is the period of a portal's handshake cookies.
	CookieLifetime = 30 * time.Second
)

// Loss repair on the access link.
const (
	// RepairTick is the unit of a repair timeout, and the resolution of a portal's repair timers.
	RepairTick = 20 * time.Millisecond
	// RepairPolicyLifetime is how long a portal holds the repair policy in a frame or its acknowledgment, for the frames that follow.
	RepairPolicyLifetime = 3 * time.Second
	// AccessAckDelay is how long an acknowledgment waits for a packet to travel with.
	AccessAckDelay = 50 * time.Millisecond
	// MinRepairTimeout covers both of them and a portal's batching.
	MinRepairTimeout = 160 * time.Millisecond
	// DefaultRepairTimeout applies while a portal has no policy. A mobile link acknowledges within it, and on a satellite link the
	// first three transmissions still ring in time.
	DefaultRepairTimeout = 200 * time.Millisecond
	// RepeatedInviteInterval separates a caller's retransmissions at a portal that is repeating an invite itself. Every second one
	// passes, and so falls between the portal's own.
	RepeatedInviteInterval = 3 * DefaultRepairTimeout
	// MaxUnduplicatedTimeout is the longest repair timeout of which a call can afford two and still ring
	// in time. On a longer link, packets are duplicated in advance.
	MaxUnduplicatedTimeout = 400 * time.Millisecond
	// MaxUsefulTimeout is the longest of which it can afford one.
	MaxUsefulTimeout = 650 * time.Millisecond
	// CopyInterval separates those copies, so that one burst of losses does not take them all.
	CopyInterval = 100 * time.Millisecond
	// HedgeProbeDelay separates an invite from the keepalive that tests its portal. The invite's acknowledgment has
	// then left in another packet, and the keepalive's reply still precedes the first timeout.
	HedgeProbeDelay = AccessAckDelay + RepairTick
	// ThinPacketTime is how long a full packet occupies a link of 20 kbit/s.
	ThinPacketTime = 500 * time.Millisecond
	// ThinKeepaliveTime is the same for a keepalive and its reply. A link with a shorter round trip is not thin.
	ThinKeepaliveTime = 70 * time.Millisecond
	// SlowRoundTrip is the access round trip above which a phone gives its invites MaxFrameLifetime.
	SlowRoundTrip = time.Second
	// MaxRoundTrip is the access round trip, of a full packet, above which calls may fail.
	MaxRoundTrip = 3500 * time.Millisecond
	// RoundTripTolerance is how far a round trip may exceed twice the neighboring sample, and still be the link's.
	RoundTripTolerance = 50 * time.Millisecond
	// RoundTripRetestDelay is how soon a phone repeats a measurement by which its link has become slow.
	RoundTripRetestDelay = time.Second
	// SocketErrorDelay separates a failed read of a phone's UDP socket from the next read.
	SocketErrorDelay = 50 * time.Millisecond
	// MappingRetestInterval is roughly the time between a phone's searches for the NAT's timeout.
	MappingRetestInterval = 30 * time.Minute
)

// MappingRefreshIntervals lists the intervals at which a phone can refresh its NAT mappings.
var MappingRefreshIntervals = [...]time.Duration{8400 * time.Millisecond, 16 * time.Second, KeepaliveInterval, 40 * time.Second, MaxKeepaliveInterval}

// KeepaliveIntervals lists those of them at which a phone can send keepalives.
var KeepaliveIntervals = MappingRefreshIntervals[2:]

// RoundTripClasses lists the values to which a phone rounds up the access round trip in the repair policy that
// it states to its portals. Two of them are the longest with a timeout within MaxUnduplicatedTimeout and MaxUsefulTimeout.
var RoundTripClasses = [...]time.Duration{
	70 * time.Millisecond, 130 * time.Millisecond, 200 * time.Millisecond, 260 * time.Millisecond, 360 * time.Millisecond, 460 * time.Millisecond,
	700 * time.Millisecond, time.Second, 1500 * time.Millisecond, 2200 * time.Millisecond, 3200 * time.Millisecond, 4 * time.Second,
}

// PathTimeouts lists the shortest waits for the other phone's response. A phone uses the first that
// covers its round trips, so its retransmissions reveal no more than that class.
var PathTimeouts = [...]time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second, 6 * time.Second}

// Router links.
const (
	// LinkTick is the resolution of the timers for acknowledgments, retransmissions and health.
	LinkTick = 20 * time.Millisecond
	// LinkAckDelay is how long, plus at most one LinkTick, an acknowledgment waits for a frame to
	// travel with.
	LinkAckDelay = 30 * time.Millisecond
	// LinkFlushPeriod is the period at which a link sends its frames if it is paced or has at least
	// LinkLongRoundTrip.
	LinkFlushPeriod   = 10 * time.Millisecond
	LinkLongRoundTrip = 10 * LinkFlushPeriod
	// LinkDeferralPeriod is how long after such a link's latest packet a frame for which no ring waits may start the next one. With a
	// LinkFlushPeriod it equals the longest wait of an acknowledgment, which takes the frame along.
	LinkDeferralPeriod = LinkAckDelay + LinkTick - LinkFlushPeriod
	// LinkInitialRoundTrip stands in for a link's round trip until its first measurement.
	LinkInitialRoundTrip = 300 * time.Millisecond
	// LinkMaxEchoRoundTrip bounds the round trip that the listener of an idle link derives from one echo, which a
	// pause of either router inflates. It exceeds two hops by satellite.
	LinkMaxEchoRoundTrip = 1500 * time.Millisecond
	// LinkJitterAllowance is the excess of a round trip that counts as neither congestion nor loss.
	LinkJitterAllowance = 10 * time.Millisecond
	// LinkTargetQueueDelay is the queue that a congested link drains. It is the mean wait behind the burst of one
	// flush period.
	LinkTargetQueueDelay = LinkFlushPeriod / 2
	// LinkProbeDelay is how long a congested link must see no queue before its rate grows faster.
	LinkProbeDelay = 3 * time.Second
	// LinkCongestionMemory is how long after its last reduction a link keeps a rate limit that it does not reach.
	LinkCongestionMemory = 10 * time.Second
	// LinkLimitReviewPeriod is how long a limited link's round trip must be steady to show that it has no queue.
	LinkLimitReviewPeriod = 3 * LinkOverloadTime
	// LinkMaxQueueDelay is the queue whose further growth shows an overload without any loss.
	LinkMaxQueueDelay = 250 * time.Millisecond
	// LinkOverloadTime is how long a path must deliver less than a link sends before the link limits its rate. It
	// exceeds the overflow at the end of another flow's slow start, which lasts up to four round trips.
	LinkOverloadTime = 1800 * time.Millisecond
	// LinkOverloadRoundTrips, each without a queue, replace it on a path on which they take longer, such as one by satellite.
	LinkOverloadRoundTrips = 7
	// LinkMinRound is the shortest time between two changes of a link's rate, so that one late sample
	// does not count as congestion.
	LinkMinRound = 100 * time.Millisecond
	// LinkSaturationTime is how long a backlog must last for a link to count as saturated.
	LinkSaturationTime = 500 * time.Millisecond
	// LinkMaxInviteWait is how long an invite may wait for a saturated link, so that those that pass still
	// ring in time. LinkMaxWait is the same for other signaling.
	LinkMaxInviteWait = 100 * time.Millisecond
	LinkMaxWait       = time.Second
	// LinkClockInterval is the period at which a link in use states the sender's clock.
	LinkClockInterval = 500 * time.Millisecond
	// LinkCorrectionInterval is how soon a router tells its neighbors that a delay has fallen.
	LinkCorrectionInterval = 2 * LinkTick
	// LinkStallThreshold is the shortest time for which unread input counts as a stall of the router.
	LinkStallThreshold = 2 * MaxBatchPeriod
	// LinkSlownessTolerance is the delay, beyond twice the best member's, at which a member is avoided.
	LinkSlownessTolerance = 10 * time.Millisecond
	// LinkSuspectTimeout is how long, beyond the round-trip time and both routers' queueing delays,
	// output may be unacknowledged before the link is unhealthy. One LinkTick may pass in addition.
	LinkSuspectTimeout = 250 * time.Millisecond
	// LinkRetentionTime is how long after sending a frame a router redirects it if the neighbor crashes, although that has
	// acknowledged it. It covers the neighbor's flush period and one way across an uplink.
	LinkRetentionTime = 250 * time.Millisecond
	// LinkCloseTimeout is like LinkSuspectTimeout, but for closing the link.
	LinkCloseTimeout = 3 * time.Second
	// LinkRefreshInterval is the period at which a router probes its links, advances their keys and erases
	// their history. Nothing of a frame outlives three intervals.
	LinkRefreshInterval = 3 * time.Second
	// LinkSearchInterval is the shortest period at which retransmissions make it probe silent links.
	LinkSearchInterval = 350 * time.Millisecond
	// LinkSelectionHold is how long a router keeps its choice of a group's member.
	LinkSelectionHold = 20 * time.Millisecond
	// LinkDetourTolerance is the cost, as a round trip, that a detour through a sibling must save.
	LinkDetourTolerance = 100 * time.Millisecond
	// LinkDistanceTolerance exceeds what distance adds to one member's round trip over another's. A path that
	// costs more than that is degraded, and every policy avoids it.
	LinkDistanceTolerance = 250 * time.Millisecond
	// LinkCostInterval is the shortest period at which a router compares its costs with those that it has
	// advertised, unless a link fails. It is also the period at which it probes a lossy link.
	LinkCostInterval = 100 * time.Millisecond
	// LinkRedialInterval is the longest pause between attempts to connect to a neighbor.
	LinkRedialInterval = 250 * time.Millisecond
	// LinkKeepaliveInterval keeps a link's idle TCP connection in the tables of firewalls.
	LinkKeepaliveInterval = time.Minute
	// LinkLookupTimeout bounds the lookup of a neighbor's host name. It covers two attempts at three servers.
	LinkLookupTimeout = 30 * time.Second
	// LinkConnectTimeout bounds the TCP handshake. The kernel repeats a SYN after 1 s, so a dialer still sends one each second.
	LinkConnectTimeout = 2 * time.Second
	// LinkHandshakeTimeout bounds the Noise handshake.
	LinkHandshakeTimeout = 5 * time.Second
	// QueueDelayWindow is the period over which a router averages its queueing delay.
	QueueDelayWindow = 20 * time.Millisecond
	// DeliverySlice is how long a router handles one kind of input before it polls its sockets again.
	DeliverySlice = 2 * time.Millisecond
	// MaxBatchPeriod is the longest time for which a router collects input to save CPU time, unless logins wait.
	MaxBatchPeriod = 24 * time.Millisecond
	// MinPortalBatchPeriod applies even with spare CPUs, because nothing else batches the packets of phones. It halves
	// a portal's CPU time, and a ring crosses only four to six portals (journal/batching.md).
	MinPortalBatchPeriod = MaxBatchPeriod / 4
	// StormBatchPeriod replaces MaxBatchPeriod on full CPUs while logins wait at any portal. The wake-ups that it saves
	// leave CPU time to that portal, if it shares the host.
	StormBatchPeriod = 2 * MaxBatchPeriod
	// MaxTimerDeferral is how late a router that collects input lets a timer run. It is below LinkSlownessTolerance,
	// above which lateness counts as a stall.
	MaxTimerDeferral = MaxBatchPeriod / 4
	// UtilizationInterval is the period at which a busy router samples the load on its CPUs.
	UtilizationInterval = 250 * time.Millisecond
	// WebSocketSetupTimeout bounds a phone's TLS handshake.
	WebSocketSetupTimeout = 10 * time.Second
	// SYNCookieKeyInterval is the period of the key of a portal's SYN cookies. The portal keeps SYNCookieKeyCount keys, so
	// a cookie is valid for 4 to 6 s, and then nothing can recompute it.
	SYNCookieKeyInterval = 2 * time.Second
	SYNCookieKeyCount    = 3
	// MaxTLSHandshakeCost is the most CPU time that one is charged. More means that the process was paused.
	MaxTLSHandshakeCost = 50 * time.Millisecond
	// WallClockCheckInterval is how soon a router notices a step of its wall clock.
	WallClockCheckInterval = 15 * time.Second
	// CertificateWarningInterval is the period of warnings about a router's own certificate.
	CertificateWarningInterval = time.Hour
	// DrainQuietPeriod is how long a draining router must receive no phone traffic before it exits.
	DrainQuietPeriod = 500 * time.Millisecond
	// DrainTimeout bounds a graceful drain.
	DrainTimeout = 10 * time.Second
)

// Replication.
const (
	// LeaseRenewalInterval is the age at which a replica renews its read lease.
	LeaseRenewalInterval = time.Second
	// ReplicationRetryInterval is the retransmission interval of hellos, lease requests, pre-votes and
	// heartbeats. Nothing is sent at this rate unless a reply is outstanding.
	ReplicationRetryInterval = 250 * time.Millisecond
	// ProposalInterval separates the times at which a leader may propose. A request's wait then depends on no other request or
	// change, and so does not show whether a call has created a record. See journal/registry-group-commit.md.
	ProposalInterval = 25 * time.Millisecond
	// BatchPeriodsPerProposal separate the proposals of a leader whose CPU time is scarce. At MaxBatchPeriod that is about MaxProposalDelay.
	BatchPeriodsPerProposal = 4
	MaxProposalDelay        = 100 * time.Millisecond
	// CommitNoticeDelay is how long a committed registration may await its fence without a reply.
	CommitNoticeDelay = 150 * time.Millisecond
	// AcknowledgmentSpread is the period over which a new leader sends the acknowledgments that have waited for a failed member.
	AcknowledgmentSpread = 5 * time.Second
	// LeaderProbeInterval is the silence after which a follower in an active group probes its leader.
	LeaderProbeInterval = 150 * time.Millisecond
	// GroupActivityWindow is how long a group counts as active after a registration.
	GroupActivityWindow = 30 * time.Second
	// UnhealthyLeaderTimeout is how long a probe may stay unanswered if the link is unhealthy.
	UnhealthyLeaderTimeout = 200 * time.Millisecond
	// LeaderTimeout is how long a probe may stay unanswered if the link is healthy.
	LeaderTimeout = 1500 * time.Millisecond
	// MaxLeaderTimeoutExtension bounds what recent signs of overload add to both timeouts.
	MaxLeaderTimeoutExtension = 2 * time.Second
	// MinElectionTimeout is the time allowed for an election. It doubles after each one that fails.
	MinElectionTimeout = 600 * time.Millisecond
	// MaxElectionTimeout bounds that doubling.
	MaxElectionTimeout = 5 * time.Second
	// DiskStallTimeout is how long a write may stay unsynced before a replica gives up leadership, beyond
	// the time that the group's commits need.
	DiskStallTimeout = 2 * time.Second
	// HandoverRetryInterval is how long a leader serves after a failed attempt to hand over its role.
	HandoverRetryInterval = time.Second
	// TransferRetryInterval is the first retransmission timeout of snapshot chunks.
	TransferRetryInterval = time.Second
	// RejoinTimeout is how long a replica waits for all its peers before it logs the recovery command,
	// or applies it.
	RejoinTimeout = 5 * time.Second
	// RejoinWarningInterval is the interval at which that log message repeats.
	RejoinWarningInterval = 30 * time.Second
	// DemotionDelay is how long a member must be absent before the other two demote it. It exceeds a
	// restart, because a demoted member returns only with the consent of both.
	DemotionDelay = 4 * time.Second
	// SpineLossTimeout is how long a leader may reach fewer spine groups than a follower before it hands over.
	SpineLossTimeout = 1500 * time.Millisecond
	// RowErasureDelay, plus RowErasureDelayPerChunk for every 512 bindings, is the longest time from a registration
	// to the checkpoint that erases the binding that it replaced.
	RowErasureDelay         = 30 * time.Second
	RowErasureDelayPerChunk = time.Second
)

// Schedule lists the waits after the first, second and later transmissions of one message. The last
// element repeats. journal/phone-retransmission.md explains the values.
type Schedule []time.Duration

// The retransmission schedules of a phone.
var (
	// HandshakeSchedule holds the timeouts of successive portal handshakes of a login.
	HandshakeSchedule = Schedule{time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second, 16 * time.Second}
	// RoamHandshakeSchedule replaces it for a registered phone, which may be missing calls.
	RoamHandshakeSchedule = Schedule{400 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second, 4 * time.Second, 8 * time.Second, 16 * time.Second}
	// KeepaliveSchedule does not repeat: the portal is replaced at its end.
	KeepaliveSchedule = Schedule{500 * time.Millisecond, 700 * time.Millisecond, time.Second, 1800 * time.Millisecond, 3 * time.Second}
	// SilentPortalSchedule continues it for the last attachment of a binding.
	SilentPortalSchedule = Schedule{8 * time.Second}
	// PortalSearchSchedule separates the probes of a phone whose portals reach no spine.
	PortalSearchSchedule = Schedule{500 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second, 12 * time.Second, 12 * time.Second, 24 * time.Second}
	// DownloadSchedule does not repeat: the directory download is abandoned at its end.
	DownloadSchedule = Schedule{500 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second}

	// RegistrationSchedule is for a login, a logout, and a phone that is still reachable.
	RegistrationSchedule = Schedule{time.Second, time.Second, 2 * time.Second, 2 * time.Second, 4 * time.Second, 4 * time.Second, 8 * time.Second}
	// RoamSchedule is for a registered phone that is unreachable. It stays dense through an election.
	RoamSchedule = Schedule{
		400 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, 400 * time.Millisecond,
		500 * time.Millisecond, 500 * time.Millisecond, 500 * time.Millisecond, time.Second, time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second,
	}
	// FenceSchedule is for a committed registration whose acknowledgment may have been lost. Most fences end within its first wait.
	FenceSchedule = Schedule{4 * time.Second, 2 * time.Second}

	// InviteSchedule makes six transmissions in the first 1.65 s.
	InviteSchedule = Schedule{
		350 * time.Millisecond, 350 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, 350 * time.Millisecond,
		1500 * time.Millisecond, MaxRefreshInterval,
	}
	// RedialBackoffSchedule holds the times for which a phone ends its attempts as busy, after successive refusals of its wake.
	RedialBackoffSchedule = Schedule{time.Second, 2 * time.Second, 3 * time.Second}
	// InCallSchedule is for ANSWER, REJECT, CANCEL, HANGUP and description offers.
	InCallSchedule = Schedule{700 * time.Millisecond, 700 * time.Millisecond, time.Second, time.Second, 2 * time.Second, 2 * time.Second, 4 * time.Second}
)

// Backoff of a phone.
const (
	// MinJitteredInterval is the shortest element of a Schedule that varies by 25% either way.
	MinJitteredInterval = time.Second
	// ThrottledBackoffFactor stretches every Schedule while a portal reports overload.
	ThrottledBackoffFactor = 2
)

// Attachments and registration of a phone.
const (
	// KeepaliveJitter is the most by which a phone shortens KeepaliveInterval.
	KeepaliveJitter = time.Second
	// MaxClockUncertainty is the wait within a handshake above which a phone samples the portal's clock again.
	MaxClockUncertainty = 500 * time.Millisecond
	// MaxUplinkRoundTrip is the most that a phone assumes between its portal and its lighthouse. The rest
	// of a registration's duration is the commit.
	MaxUplinkRoundTrip = 250 * time.Millisecond
	// IsolationTimeout is how long a phone keeps a portal, or a region, that reaches no spine.
	IsolationTimeout = 10 * time.Second
	// A phone that has lost one portal replaces it within ReplacementDelayPerPortal for each spare portal of its region,
	// and within MaxReplacementDelay of its last packet. The uplink then carries no burst of that portal's phones, and
	// the risk of losing the other portal meanwhile is the same in a region of any size.
	ReplacementDelayPerPortal = 3 * time.Second
	MaxReplacementDelay       = 75 * time.Second
	// PortalReturnTimeout is how long a phone waits for the restart of a portal that it cannot replace without a registration.
	PortalReturnTimeout = 3 * DrainTimeout
	// RedirectLifetime is the least time for which a relay keeps a redirect. Phones repeat theirs with each binding refresh.
	RedirectLifetime = 10 * time.Minute
	// ReplacementJitter spreads the handshakes of the phones that leave one portal.
	ReplacementJitter = time.Second
	// LoginPortalWait is how long a login with one attachment waits for the second.
	LoginPortalWait = 2500 * time.Millisecond
	// MaxLoginDeferral bounds a login's wait for a second portal that keeps deferring the handshake.
	MaxLoginDeferral = 2 * time.Minute
	// RoamPortalWait, plus half the first handshake's round trip, is how long a roam waits for it.
	RoamPortalWait = 50 * time.Millisecond
	// KeyRefreshWindow spreads the registrations that follow a new key generation.
	KeyRefreshWindow = 30 * time.Second
	// DisplacementNoticeInterval separates a lighthouse's notices to a displaced device, for DisplacementNoticePeriod.
	// A longer outage includes a whole keepalive exchange, after which the phone registers again.
	DisplacementNoticeInterval = 5 * time.Second
	DisplacementNoticePeriod   = MaxKeepaliveInterval + 26*time.Second
	// BindingRefreshInterval, plus at most one keepalive interval, separates a phone's refreshes of its binding.
	BindingRefreshInterval = 385 * time.Second
	// BindingRecoveryTime is the time in which those refreshes restore a group that has lost all its data,
	// even if one of each phone's is lost.
	BindingRecoveryTime = 15 * time.Minute
)

// Health of the path to the lighthouses.
const (
	// HealthInterval is the period at which a spine or relay reports faults to the level below.
	HealthInterval = time.Second
	// HealthLifetime is how long such a report counts.
	HealthLifetime = 4 * HealthInterval
	// HealthDelay is how long a fault must last before it is reported. It exceeds a router's restart.
	HealthDelay = 4 * time.Second
	// DirectoryPollInterval is the period at which a portal asks one of its relays for a newer directory.
	DirectoryPollInterval = 10 * time.Second
)

// Calls.
const (
	// UrgentAgeStart and UrgentAgeEnd bound the ages at which an invite and its response are duplicated.
	UrgentAgeStart = 650 * time.Millisecond
	UrgentAgeEnd   = 2 * time.Second
	// AgeStep is the multiple to which the age of an invite is rounded up, unless it leaves on schedule.
	AgeStep = time.Second
	// RefusalRetryDelay precedes the one repetition of a refused invite.
	RefusalRetryDelay = 200 * time.Millisecond
	// RefusalGrace is how long a caller waits for an earlier invite after a router refused a later one. It covers the
	// round trip to the callee's leader on full CPUs, and leaves a refusal within 2 s of the tap.
	RefusalGrace = 1200 * time.Millisecond
	// SessionRefusalGrace is RefusalGrace after the first receipt or response. It covers two refreshes.
	SessionRefusalGrace = 2 * MaxRoundTrip
	// DuplicateWindow is the time within which the two copies of a retransmission draw one response.
	DuplicateWindow = 100 * time.Millisecond
	// FragmentAckDelay is the pause in a message's fragments after which they are acknowledged. A burst on a
	// fast link is complete sooner, and needs no acknowledgment.
	FragmentAckDelay = 50 * time.Millisecond
	// FragmentAckInterval separates the acknowledgments of fragments that arrive one by one.
	FragmentAckInterval = 800 * time.Millisecond
	// MinFragmentTimeout is the shortest timeout of a long message. It exceeds the time that a
	// fragment takes at 10 kbit/s, since the sender cannot measure the peer's link.
	MinFragmentTimeout = time.Second
	// CrossingTimeout is how long a phone defers an invite in favor of its own attempt to the same peer.
	CrossingTimeout = FrameLifetime
	// SilenceTimeout is how long a call's requests go unanswered before its peer is reported as silent.
	SilenceTimeout = 20 * time.Second
	// SilentProbeInterval is the period at which they are repeated after that.
	SilentProbeInterval = 10 * time.Second
	// UpdateTimeout is how long a phone repeats a description offer.
	UpdateTimeout = 30 * time.Second
	// HangupTimeout is how long a phone repeats the end of a call without a receipt.
	HangupTimeout = 60 * time.Second
	// CallProbeInterval is the period of the probe in a ringing or connected call.
	CallProbeInterval = 50 * time.Second
	// RingbackCheckInterval is how soon a caller learns that a ringing callee has restarted or was displaced.
	RingbackCheckInterval = 10 * time.Second
	// CallLinger is how long an ended call keeps its keys, to respond to the peer's retransmissions.
	CallLinger = SilenceTimeout + MaxFrameLifetime
	// GoneNoticePeriod is how long after a phone's last message its peer can learn that its tenure has ended.
	GoneNoticePeriod = 15 * time.Minute
	// CallIDRetention outlasts every invite of an attempt whose stated age is at most MaxAttempt.
	CallIDRetention = MaxAttempt + FrameLifetime + FenceMargin
)

// Admission.
const (
	// AdmissionTolerance is the standing delay, above a limiter's target, at which it starts. A ring passes
	// each level four times, so this costs a tenth of its 2 s.
	AdmissionTolerance = 50 * time.Millisecond
	// AdmissionTarget is the queueing delay, summed over the four levels, at which an overloaded portal
	// holds it: one scheduler tick per level. The sum takes the best member of each level, and if even that
	// one always waits longer, the level is saturated (journal/admission.md).
	AdmissionTarget = 4 * 4 * time.Millisecond
	// InteriorAdmissionTarget applies where a refusal costs more than at a portal, and so comes second.
	InteriorAdmissionTarget = AdmissionTarget + AdmissionTolerance
	// UplinkAdmissionTarget is the backlog that keeps an uplink full between two flushes.
	UplinkAdmissionTarget = 2 * LinkFlushPeriod
	// MaxStormDelay is what a limiter adds to its target while logins wait. The sum stays below
	// InteriorAdmissionTarget, so that portals still refuse first (journal/admission.md).
	MaxStormDelay = 2 * AdmissionTarget
	// MaxSocketWait is the longest that a phone's datagram may wait for a portal whose socket has not been empty
	// for SocketBacklogTimeout. The reply then still precedes the repetition of a keepalive.
	MaxSocketWait        = 400 * time.Millisecond
	SocketBacklogTimeout = time.Second
	// AdmissionInterval is the period at which a limiter adjusts its rate.
	AdmissionInterval = 50 * time.Millisecond
	// AdmissionHold is how long a limiter keeps its rate after the last refusal.
	AdmissionHold = 2 * time.Second
	// QuotaWindow is the period of per-attachment and per-identity quotas.
	QuotaWindow = 3 * time.Second
	// A phone responds to one invite that does not ring per RejectionInterval, and may run RejectionBurst ahead.
	RejectionInterval = 20 * time.Millisecond
	RejectionBurst    = time.Second
	// RedeliveryWindow covers the time from the death of a phone's address to the commit of its roam, on a
	// satellite link. A later delivery could not ring in time.
	RedeliveryWindow = 1500 * time.Millisecond
	// ThrottleDuration is how long a phone follows a portal's status to throttle itself.
	ThrottleDuration = 4 * time.Second
	// MinRetryAfter and MaxOverloadRetryAfter bound the mean delay of a phone whose registration or handshake
	// is refused for overload.
	MinRetryAfter         = 300 * time.Millisecond
	MaxOverloadRetryAfter = 15 * time.Second
	// MaxQueueWait is the longest retry_after for overload. A phone counts it from its first refusal.
	MaxQueueWait = time.Minute
	// ClosedRetryAfter is the retry_after by which a draining or full portal sends phones elsewhere.
	ClosedRetryAfter = 2 * MaxQueueWait
	// InCallRetryAfter is the longest that an unreachable phone with a connected call obeys.
	InCallRetryAfter = time.Second
	// MaxRetryAfter is the mean delay of a phone that finds only such portals.
	MaxRetryAfter = 20 * time.Second
	// StartupGrace is how long a new router waits for all its links before it reports ready.
	StartupGrace = 2 * time.Second
	// A portal with a new status sends a batch of notices every NoticeInterval, and has told all its phones
	// after NoticePeriod.
	NoticeInterval = 50 * time.Millisecond
	NoticePeriod   = 7 * time.Second
)

// Erasure. Ten seconds after a frame, no router below the lighthouses may show that it passed.
const (
	// ErasureInterval is the period at which a busy event loop clears its stack, and at which a portal
	// replaces the TLS keys of the WebSockets that have carried traffic.
	ErasureInterval = time.Second
	// SweepBatchInterval separates the batches in which a portal does that work.
	SweepBatchInterval = 5 * time.Millisecond
	// CollectionInterval is the period at which a portal with WebSockets has the garbage collector
	// overwrite their discarded TLS keys.
	CollectionInterval = 4 * ErasureInterval
	// RouterCollectionInterval is the period at which every router has it overwrite old routes and keys.
	RouterCollectionInterval = time.Minute
	// ReplayGapLifetime is how long a portal waits for a missing packet. A spine would drop a later frame.
	ReplayGapLifetime = MaxFrameLifetime - CoreLifetime
	// MaxWebSocketLifetime is the age by which a phone replaces a WebSocket, whose bytes the portal's kernel counts.
	MaxWebSocketLifetime = 5 * time.Minute
	// KeyUpdateTimeout is the longest time for which the WebSocket of a silent phone keeps showing its traffic.
	KeyUpdateTimeout = 8 * time.Second
	// UnattachedWebSocketTimeout closes a silent WebSocket that no attachment uses. Like an unproven attachment, it shows a wake.
	UnattachedWebSocketTimeout = InitialLeaseDuration
	// MaxWebSocketExtension extends that timeout until the HTTP upgrade, and bounds its extension by a retry_after.
	MaxWebSocketExtension = MaxRetryAfter + 2*time.Second
	// AdmissionMemory is how long admission keeps its state without a request.
	AdmissionMemory = 2 * AdmissionHold
)

// Operations.
const (
	// CertificateBackdating lets a router whose wall clock is behind the authority's use a new certificate.
	CertificateBackdating = time.Hour
	// ExpiryWarningPeriod is how long before its expiry a router's certificate causes warnings.
	ExpiryWarningPeriod = 30 * 24 * time.Hour
	// MinHandleEpoch leaves phones time to register again within every handle epoch.
	MinHandleEpoch = 30 * time.Second
	// MaxClockSkew is the error of a router's wall clock above which `mist status` reports it.
	MaxClockSkew = 5 * time.Minute
)

// Clients.
const (
	// ProbeHeadStart is how long a phone probes only its previous region. A region whose round trip is
	// within it of the best one is kept.
	ProbeHeadStart = 50 * time.Millisecond
	// UDPProbeInterval and WebSocketProbeInterval separate the first rounds of a search for the nearest region.
	UDPProbeInterval       = 400 * time.Millisecond
	WebSocketProbeInterval = 2 * time.Second
	// WebSocketDelay is how long a search tries only UDP. It covers two rounds.
	WebSocketDelay = 700 * time.Millisecond
	// SearchTimeout ends a search that got no reply.
	SearchTimeout = 8 * time.Second
	// SlowSearchTimeout replaces it on a link that may be slow. It covers the opening of a WebSocket and a probe.
	SlowSearchTimeout = WebSocketDelay + WebSocketOpenTimeout + 4*time.Second
	// MaxUDPProbeInterval bounds the interval between the rounds of a search.
	MaxUDPProbeInterval = 3200 * time.Millisecond
	// SearchBackoff is added to the pause between searches for each that got no reply, up to MaxSearchBackoff.
	SearchBackoff    = 2 * time.Second
	MaxSearchBackoff = 30 * time.Second
	// RouteTrialPeriod is how long a phone tries to attach over a route before it searches for another.
	RouteTrialPeriod = 2500 * time.Millisecond
	// WebSocketDialTimeout bounds the TCP handshake.
	WebSocketDialTimeout = 10 * time.Second
	// WebSocketOpenTimeout bounds the handshakes of TCP, a proxy, TLS and HTTP together, on the slowest link.
	WebSocketOpenTimeout = 18 * time.Second
	// WebSocketRedialDelay, varied by half either way, follows a handshake that the portal closed.
	WebSocketRedialDelay = 4 * time.Second
	// SpareWebSocketTimeout follows the last use of a WebSocket to a portal without an attachment. It lets a detach leave.
	SpareWebSocketTimeout = 2 * time.Second
	// WebSocketIdleTimeout closes a connection on which nothing arrives: it is unused, or its path is dead.
	WebSocketIdleTimeout = 2*KeepaliveInterval + 10*time.Second
	// NAT64RetryInterval follows a lookup that found no NAT64 prefix, and NAT64RefreshInterval one that did.
	NAT64RetryInterval   = 2 * time.Second
	NAT64RefreshInterval = 10 * time.Minute
	// SourceAddressInterval is the period at which a phone checks whether its address changed.
	SourceAddressInterval = 2 * time.Second
	// A phone reads its clock every SuspendCheckInterval. A step of SuspendThreshold means that it was suspended.
	SuspendCheckInterval = time.Second
	SuspendThreshold     = 5 * time.Second
	// A phone on WebSocket tries UDP after MinUDPRetryInterval, and then at doubling intervals.
	MinUDPRetryInterval = 5 * time.Second
	MaxUDPRetryInterval = 5 * time.Minute
	// CloseTimeout bounds a closing phone's wait for the acknowledgments of its hang-ups.
	CloseTimeout = time.Second
	// WipeCheckInterval is how soon a running phone notices that its profile directory was wiped.
	WipeCheckInterval = time.Second
	// DialTimeout ends the unanswered attempts of `mist phone` and the SIP gateway.
	DialTimeout = 60 * time.Second
	// LogoutTimeout bounds the wait of `mist phone` for the acknowledgment of a logout.
	LogoutTimeout = 15 * time.Second
)
