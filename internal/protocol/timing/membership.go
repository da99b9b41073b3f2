package timing

import "time"

// Memberships.
const (
	// RevocationMargin keeps a revocation beyond the longest membership. It covers the time from signing a
	// list to its delivery, in which the member can still renew, and the handles that outlast a certificate.
	RevocationMargin = 30 * 24 * time.Hour

	// The lifetime of the issuer's certificates.
	DefaultMembershipLifetime = 365 * 24 * time.Hour
	MinMembershipLifetime     = 7 * 24 * time.Hour
	MaxMembershipLifetime     = 10 * DefaultMembershipLifetime
	// DefaultInvitationLifetime is how long an invitation code can be redeemed.
	DefaultInvitationLifetime = 30 * 24 * time.Hour
	// MaxInvitationLifetime is less than that of any revocation, so that a revoked identity cannot use its code again.
	MaxInvitationLifetime = DefaultMembershipLifetime

	// EnrollmentTimeout bounds one attempt to obtain a certificate, with the download of the directory.
	EnrollmentTimeout = 2 * time.Minute
	// RenewalTimeout ends the request for a renewal after a portal has acknowledged it, unless the path needs longer for one reply. A wake that a
	// call has caused can start it.
	RenewalTimeout = 4500 * time.Millisecond
	// RenewalRetryInterval is the longest mean time from a request without a result to the next.
	RenewalRetryInterval = 15 * time.Minute
	// SuspendRenewalTimeout is the longest time for which a renewal, or the return from unlisted portals, delays a suspension.
	SuspendRenewalTimeout = 20 * time.Second
	// IssuerReplyTimeout is how long a lighthouse accepts the reply to a request, and so its replays.
	IssuerReplyTimeout = CoreLifetime
	// MaxIssuerClockSkew bounds the part of RevocationMargin that a wrong clock at the issuer can use up.
	MaxIssuerClockSkew = 24 * time.Hour
	// IssuerLockTimeout bounds the wait for another process's transaction on the issuer's database.
	IssuerLockTimeout = time.Minute
)

// MembershipSchedule holds the periods that follow from the lifetime of certificates.
type MembershipSchedule struct {
	// A phone renews within RenewalPeriod of its expiry, and warns within WarningPeriod, which is shorter.
	RenewalPeriod, WarningPeriod time.Duration
	// CheckInterval is the mean time between its attempts.
	CheckInterval time.Duration
	// ExpiryStep rounds an expiry, so that it does not tell a callee when the phone renewed.
	ExpiryStep time.Duration
}

// GetMembershipSchedule returns the schedule for certificates of lifetime.
func GetMembershipSchedule(lifetime time.Duration) MembershipSchedule {
	step := max(lifetime/32, time.Millisecond)
	return MembershipSchedule{lifetime / 2, min(lifetime/4, 30*24*time.Hour), min(step, time.Hour), min(step, 24*time.Hour)}
}

// SubmissionPeriod is the time that an operator may take to carry an update from the authority to a router, and
// to publish corrections of it, without delaying the new phones that have its bootstrap file.
const SubmissionPeriod = 24 * time.Hour
