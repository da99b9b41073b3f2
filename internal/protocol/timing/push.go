package timing

import "time"

// Suspension and Web Push.
const (
	// ScreeningRetryInterval separates the repetitions of a missed call's deferred screening.
	ScreeningRetryInterval = time.Second
	// SuspendCloseTimeout is how long a driver lets ended calls be confirmed before it suspends the phone.
	SuspendCloseTimeout = 3 * time.Second
	// WakeInviteWait, plus one repair on the access link, is how long after a login's commit a phone defers its
	// suspension, so that the invite which has woken it can arrive.
	WakeInviteWait = time.Second
	// EarlyInviteDelay is how long a waking phone waits for the reply to its request after an invite has
	// overtaken it. The leader reports a commit within CommitNoticeDelay.
	EarlyInviteDelay = CommitNoticeDelay + 100*time.Millisecond
	// WakeHandshakeTimeout is the least time after which a waking phone replaces the first of its two handshakes.
	WakeHandshakeTimeout = 250 * time.Millisecond
	// ReservedHandshakeTimeout is the least timeout of a repeated handshake with a portal that a request names, once the other has answered.
	ReservedHandshakeTimeout = 800 * time.Millisecond
	// WakeRefreshDelay follows the refresh that confirms a provisional invite on a long path, if that has a receipt. The wake has used up
	// the time in which a repetition could still make an awake callee ring within 2 s, and a sleeping one needs none.
	WakeRefreshDelay = 2 * AgeStep
	// SavedRouteLifetime is how long after a search a wake on the same network uses its result. Two networks can
	// give a phone the same private address.
	SavedRouteLifetime = 6 * time.Hour
	// TokenUploadLifetime bounds the time for which a lighthouse keeps one part of a push token.
	TokenUploadLifetime = 20 * time.Second

	// StandbyRequestLifetime is how long a follower keeps a registration, to process it after an election.
	StandbyRequestLifetime = time.Second
	// PushMemory is the least time for which a gateway remembers the result of a push.
	PushMemory = CallIDRetention
	// PushPollInterval is the shortest interval between a lighthouse's requests for one push, and between its probes of a silent gateway.
	PushPollInterval = 150 * time.Millisecond
	// PushFailoverTimeout is the silence after which a lighthouse leaves a gateway, and the least time that one has to read a request.
	// Three copies are then unanswered, and the next gateway can still make the call ring in time.
	PushFailoverTimeout = 3 * PushPollInterval
	// PushRetryInterval is the shortest pause after a push that has failed.
	PushRetryInterval = 500 * time.Millisecond
	// MaxPushRetryWait is the wait behind other requests from which a gateway defers the retries of failed pushes. The outage of one push
	// service can therefore delay the pushes of the others by about that much.
	MaxPushRetryWait = 50 * time.Millisecond
	// PushRequestLifetime bounds the difference between the wall clocks of a lighthouse and a gateway, and
	// so the time in which a recorded request can be replayed.
	PushRequestLifetime = 5 * time.Minute
	// PushServiceTimeout bounds one HTTP request to a push service.
	PushServiceTimeout = 5 * time.Second
	// PushIdleTimeout closes an unused connection to a push service.
	PushIdleTimeout = 90 * time.Second
	// PushRefillInterval is the sustained interval between the pushes that one budget of a subscription permits.
	PushRefillInterval = 10 * time.Second
)

// WakeSchedule bounds the first intervals between the transmissions of a wake's request. It does not repeat.
var WakeSchedule = Schedule{650 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond}
