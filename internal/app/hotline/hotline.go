// Package hotline is `mist hotline`: a phone on the public SDK that keeps callers in a queue, and refers each to an operator.
// It takes no part in their call. See docs/hotline.md.
package hotline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// spareCallCount is the room for the calls of operators, callbacks, standbys and refused callers.
	spareCallCount = 1024
	// joinBurst is the number of callers that are answered at once. Up to maxUnansweredJoins more take their positions, and
	// wait for their answers. The claims of all and the answers of 3 s then fit the phone's quota.
	joinBurst, maxUnansweredJoins = 20, 180
)

// Config configures one instance of a hotline.
type Config struct {
	queue.Config
	Profile  *client.Profile
	Contacts *contacts.Store
	// StandbyProfile is any other member, as which the instance follows the active one. If it is nil, a takeover ends Run.
	StandbyProfile *client.Profile
	// Options holds the phones' region and sockets.
	Options client.Options
	// Takeover makes the first login displace another instance.
	Takeover bool
	Logger   *slog.Logger
	// ReportRole is called when the instance becomes active or a standby.
	ReportRole func(Role)
}

// Validate checks the limits of the policy.
func (c *Config) Validate() error {
	switch {
	case c.MaxWaiting < 1 || c.MaxWaiting > timing.MaxQueueLength:
		return fmt.Errorf("--max-waiting is %d, expected 1 to %d", c.MaxWaiting, timing.MaxQueueLength)
	case c.RingTimeout < time.Second || c.RingTimeout > timing.MaxAttempt:
		return fmt.Errorf("--ring-timeout is %s, expected 1s to %s", c.RingTimeout, timing.MaxAttempt)
	case c.WrapUpTime < 0 || c.WrapUpTime > time.Hour:
		return fmt.Errorf("--wrap-up is %s, expected 0s to 1h", c.WrapUpTime)
	case c.StandbyProfile != nil && c.StandbyProfile.GetAddress().HasSameKey(c.Profile.GetAddress()):
		return errors.New("--standby-profile has the hotline's own identity, expected that of another member")
	default:
		return nil
	}
}

// Hotline is one instance. The network's takeover makes at most one instance of an identity active.
type Hotline struct {
	config Config
	phone  *client.Phone
	// standbyPhone is nil without Config.StandbyProfile.
	standbyPhone *client.Phone
	keys         keys
	joinPacer    *rate.Limiter
	burstLimiter *rate.Limiter
	// operators is sorted. No block applies to them or to lastStandby.
	operators   atomic.Pointer[[]string]
	lastStandby atomic.Pointer[client.Address]
	// callbackEffects holds the *queue.Effect of each callback that rings or whose member may be dialing, by address.
	callbackEffects sync.Map
	policy          policy

	// mutex guards the fields below. It is never held during a call of the SDK.
	mutex sync.Mutex
	role  Role
	table *queue.Table
	// queue is nil unless the instance is active.
	queue         *queue.Queue
	counters      queue.Counters
	sessions      map[queue.SessionID]*session
	lastSessionID queue.SessionID
	replicas      []*replica
	store         store
	// isBlocked is the policy for the queue.
	isBlocked func(address string) bool
	// reachableTime is when the active instance last had evidence that its lighthouses work.
	reachableTime time.Time
	// takeoverErr is why the hotline's profile could not log in now, or nil.
	takeoverErr error
	// progress is closed and replaced when the store or a replica has advanced.
	progress chan struct{}
}

// Open locks the profiles, and reads the hotline's state.
func Open(config Config, operators []string) (*Hotline, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	h := &Hotline{
		config: config, keys: keys(config.Profile.DeriveKey("hotline")), joinPacer: rate.NewLimiter(rate.Every(timing.QueueJoinInterval), joinBurst),
		burstLimiter: newBurstLimiter(),
		role:         RoleStarting, sessions: map[queue.SessionID]*session{}, progress: make(chan struct{}), store: store{writeRequests: make(chan struct{}, 1)},
	}
	h.SetOperators(operators)
	options := h.getPhoneOptions()
	options.MaxCalls, options.ServesHotline, options.ScreenCall = uint16(config.MaxWaiting+spareCallCount), true, h.screenCall
	options.AdmitHotlineCall = h.admitCall
	var err error
	if h.phone, err = client.Start(config.Profile, options); err != nil {
		return nil, err
	}
	if h.table, err = readTable(config.Profile); err == nil && config.StandbyProfile != nil {
		err = h.startStandbyPhone()
	}
	if err != nil {
		return nil, errors.Join(err, h.phone.Close())
	}
	h.store.recordPresences(h.table.ListRecords())
	h.adoptBook(config.Contacts.GetBook())
	return h, nil
}

func (h *Hotline) getPhoneOptions() client.Options {
	options := h.config.Options
	// A hotline sends no session description, and discards those that it gets, so there is nothing to filter.
	options.DirectMedia, options.Logger = true, h.config.Logger
	return options
}

// SetOperators replaces the list of the operators' addresses.
func (h *Hotline) SetOperators(addresses []string) {
	sorted := slices.Sorted(slices.Values(addresses))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.operators.Store(&sorted); h.queue != nil {
		h.queue.SetOperators(time.Now(), sorted)
	}
}

// screenCall applies the blocks and the rule for withheld callers.
func (h *Hotline) screenCall(caller client.Peer) client.Verdict {
	if standby := h.lastStandby.Load(); h.isOperator(caller) || standby != nil && *standby == caller.Address {
		return client.VerdictRing
	}
	switch book := h.config.Contacts.GetBook(); {
	case caller.IsWithheld && book.RefuseWithheld:
		return client.VerdictReject
	case caller.IsWithheld && book.IgnoresWithheld() || !caller.IsWithheld && book.IsBlocked(caller.Address):
		return client.VerdictIgnore
	default:
		return client.VerdictRing
	}
}

// Run serves, or follows the active instance, until parent ends or a profile is wiped. It then leaves the phones open for the process's exit: a hang-up to every
// caller would exceed its quota, and the next instance's login tells them as much.
func (h *Hotline) Run(parent context.Context) error {
	ctx, cancel := context.WithCancelCause(parent)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel(nil)
	goroutines.Go(func() { h.writeContinuously(ctx) })
	goroutines.Go(func() { h.reloadPolicyContinuously(ctx) })
	goroutines.Go(func() { cancel(WaitForWipe(ctx, h.phone)) })
	if h.standbyPhone != nil {
		h.refreshProfiles()
		goroutines.Go(func() { h.refreshContinuously(ctx) })
		goroutines.Go(func() { cancel(WaitForWipe(ctx, h.standbyPhone)) })
	}
	err := h.runRoles(ctx, &goroutines)
	if parent.Err() != nil {
		return nil
	}
	return cmp.Or(context.Cause(ctx), err)
}

// Close releases the profiles, for a process that continues after Run.
func (h *Hotline) Close() error {
	if h.standbyPhone == nil {
		return h.phone.Close()
	}
	return errors.Join(h.phone.Close(), h.standbyPhone.Close())
}

// WaitForWipe returns the error of a phone that has closed because its profile is gone, or nil at the end of ctx.
func WaitForWipe(ctx context.Context, phone *client.Phone) error {
	for {
		status, changed := phone.GetStatus()
		if errors.Is(status.Err, client.ErrProfileChanged) {
			return status.Err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (h *Hotline) runRoles(ctx context.Context, goroutines *sync.WaitGroup) error {
	earlyCall, err := h.logIn(ctx, goroutines)
	for wasActive := false; ctx.Err() == nil; {
		switch {
		case err == nil:
			earlyCall, wasActive, err = nil, true, h.serve(ctx, earlyCall)
		case errors.Is(err, client.ErrSuperseded) && h.config.StandbyProfile != nil:
			err = h.standBy(ctx, wasActive)
		case errors.Is(err, client.ErrSuperseded):
			return fmt.Errorf("%w; pass --standby-profile to follow that instance, or --login to replace it", err)
		default:
			return err
		}
	}
	return nil
}

// logIn returns at the login's result, or with a call that rings earlier. After a restart that is seconds before the acknowledgment,
// and shows as well that this instance holds the identity. The login then continues in goroutines, and the phone's status has its result.
func (h *Hotline) logIn(ctx context.Context, goroutines *sync.WaitGroup) (earlyCall *client.Call, err error) {
	if h.config.Takeover {
		return nil, h.phone.Login(ctx)
	}
	result := make(chan error, 1)
	goroutines.Go(func() { result <- h.phone.Resume(ctx) })
	select {
	case earlyCall = <-h.phone.Incoming():
	case err = <-result:
	}
	return earlyCall, err
}

// setRole creates or discards the queue.
func (h *Hotline) setRole(role Role) {
	tenure := h.phone.GetRegistrationVersion()
	h.mutex.Lock()
	h.role, h.queue = role, nil
	if role == RoleActive {
		h.queue = queue.New(time.Now(), h.config.Config, h.table, *h.operators.Load(), &h.counters, rand.Int64(), tenure)
		h.queue.SetBlocks(h.isBlocked)
		h.reachableTime = time.Now()
	}
	h.mutex.Unlock()
	if role != RoleStarting {
		h.config.ReportRole(role)
	}
}
