package sdk_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// world is the members of one seed, their applications, and the record of what these have observed.
type world struct {
	t           *testing.T
	network     *cluster.Cluster
	pushService *pushtest.Service
	// actionsEndTime is when actionsCtx ends.
	startTime, actionsEndTime time.Time
	// random belongs to the goroutine that draws the actions.
	random *rand.Rand
	// ctx ends with the test. actionsCtx is the parent of the actions' contexts, and ends before the final checks.
	ctx, actionsCtx context.Context
	// applications holds the goroutines that end with ctx, and methods those that end with actionsCtx.
	applications, methods sync.WaitGroup

	mutex sync.Mutex
	// applicationRandom draws the reactions of the applications.
	applicationRandom *rand.Rand
	// holders has the device that holds each of the two identities.
	holders   [2]*device
	devices   []*device
	processes []*process
	attempts  []*attempt
	trace     []string
}

func (w *world) withLock(body func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	body()
}

// logf adds a line to the trace of a failed seed. It requires the mutex.
func (w *world) logf(format string, arguments ...any) {
	w.trace = append(w.trace, fmt.Sprintf("%7.3f ", time.Since(w.startTime).Seconds())+fmt.Sprintf(format, arguments...))
}

func (w *world) logTraceIfFailed() {
	if w.t.Failed() {
		w.withLock(func() { w.t.Log("trace:\n" + strings.Join(w.trace, "\n")) })
	}
}

// waitUntil polls condition with the mutex held, and reports whether it became true within timeout.
func (w *world) waitUntil(timeout time.Duration, condition func() bool) (isTrue bool) {
	ticker, deadline := time.NewTicker(20*time.Millisecond), time.Now().Add(timeout)
	defer ticker.Stop()
	for {
		w.withLock(func() { isTrue = condition() })
		if isTrue || time.Now().After(deadline) {
			return isTrue
		}
		<-ticker.C
	}
}

// requireUntil is waitUntil for a condition that the documents promise.
func (w *world) requireUntil(promise string, condition func() bool) {
	w.t.Helper()
	require.True(w.t, w.waitUntil(localphonetest.Timeout, condition), promise)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawDuration is spread over the orders of magnitude below limit, since races have every time scale.
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) >> drawElement(random, 0, 0, 2, 4, 6, 9)))
}

// drawContext returns a context that has ended, ends within 5 s, or lasts until the final checks.
func (w *world) drawContext(random *rand.Rand) context.Context {
	timeout := drawElement(random, 0, time.Hour, time.Hour, time.Hour, drawDuration(random, 5*time.Second), drawDuration(random, 5*time.Second), drawDuration(random, 5*time.Second))
	ctx, cancel := context.WithTimeout(w.actionsCtx, timeout)
	context.AfterFunc(ctx, cancel)
	return ctx
}

// addDevice returns a device without a process. Its identity is that of original, or a new one if that is nil.
func (w *world) addDevice(name string, original *device) *device {
	d := &device{name: name}
	options := (&process{device: d}).getProfileOptions()
	if original == nil {
		profile, err := client.CreateProfileWith(options)
		require.NoError(w.t, err)
		require.NoError(w.t, localphone.Enroll(w.network.Manifest, profile, name))
		d.address = profile.GetAddress()
	} else {
		profile, err := client.OpenProfileWith((&process{device: original}).getProfileOptions())
		require.NoError(w.t, err)
		exported, err := profile.Export()
		require.NoError(w.t, err)
		_, err = client.ImportProfileWith(options, exported)
		require.NoError(w.t, err)
		d.address = original.address
	}
	w.withLock(func() { w.devices = append(w.devices, d) })
	return d
}

// logIn starts the application of a new device, logs in and subscribes at the push service.
func (w *world) logIn(d *device) {
	var p *process
	w.withLock(func() { p = w.getProcess(d) })
	require.NoError(w.t, w.runPhoneMethod(localphonetest.NewContext(w.t), p, "Login"))
	key, err := p.GetVAPIDKey()
	require.NoError(w.t, err)
	issued := w.pushService.Subscribe(key)
	w.withLock(func() {
		d.subscription = client.PushSubscription{Endpoint: issued.Endpoint, PublicKey: issued.PublicKey, AuthSecret: issued.AuthSecret}
	})
	w.applications.Go(func() {
		for {
			select {
			case <-issued.Messages:
				w.handlePush(d)
			case <-w.ctx.Done():
				return
			}
		}
	})
}

// handlePush does what docs/push.md asks of an application, with a context that may end at any moment.
func (w *world) handlePush(d *device) {
	var delay time.Duration
	w.withLock(func() { delay = drawDuration(w.applicationRandom, time.Second) })
	<-time.After(delay)
	w.withLock(func() {
		w.logf("%s receives a push", d.name)
		if d.isRetired || w.ctx.Err() != nil {
			return
		}
		p, ctx := w.getProcess(d), w.drawContext(w.applicationRandom)
		if ctx.Err() != nil {
			ctx = w.ctx
		}
		w.applications.Go(func() { _ = w.runPhoneMethod(&activeAtStartContext{Context: ctx}, p, "Resume") })
	})
}

// activeAtStartContext does not end before its first Err, however late its goroutine runs. A Resume whose context has
// already ended does nothing.
type activeAtStartContext struct {
	context.Context
	isChecked atomic.Bool
}

// Done keeps the contract of a context: Err is not nil once the channel is closed.
func (c *activeAtStartContext) Done() <-chan struct{} {
	c.isChecked.Store(true)
	return c.Context.Done()
}

func (c *activeAtStartContext) Err() error {
	if !c.isChecked.Swap(true) {
		return nil
	}
	return c.Context.Err()
}

// getProcess starts the application if it is not running. It requires the mutex.
func (w *world) getProcess(d *device) *process {
	if d.process != nil {
		return d.process
	}
	w.logf("%s starts", d.name)
	p := &process{device: d}
	options := p.getOptions()
	options.DeferRinging = w.applicationRandom.IntN(8) == 0
	profile, err := client.OpenProfileWith(p.getProfileOptions())
	if err == nil {
		p.Phone, err = client.Start(profile, options)
	}
	if err != nil {
		panic(fmt.Sprintf("%s cannot start after an earlier process: %v", d.name, err))
	}
	d.process, w.processes = p, append(w.processes, p)
	w.applications.Go(func() {
		for call := range p.Incoming() {
			w.withLock(func() { w.addIncomingCall(p, call) })
		}
	})
	w.applications.Go(func() {
		for report := range p.CallReports() {
			w.withLock(func() {
				p.reports = append(p.reports, report)
				w.logf("%s reports the call %s as %s", d.name, report.ID, report.State)
			})
			_ = p.AcknowledgeCallReport(report.ID) // It fails only for a closed phone.
		}
	})
	return p
}

// endProcess kills or closes the application of d. It requires the mutex, so no push starts another meanwhile.
func (w *world) endProcess(d *device, method string) {
	p := d.process
	if p == nil {
		return
	}
	w.logf("%s: %s", d.name, method)
	p.operations = append(p.operations, &operation{method: method, startTime: time.Now()})
	p.isKilled.Store(method == "kill")
	d.process = nil
	if method == "kill" {
		w.applications.Go(func() { _ = p.Close() })
	} else if err := p.Close(); err != nil {
		w.t.Errorf("%s: Close: %v", d.name, err)
	}
}

func getState(p *process) client.State {
	status, _ := p.GetStatus()
	return status.State
}

// runMethod records one call of a method in log, and checks its error against documentedErrors.
func (w *world) runMethod(ctx context.Context, p *process, log *operationLog, label, method string, call func() error) (*operation, error) {
	o := &operation{method: method, ctx: ctx}
	w.withLock(func() {
		o.startTime = time.Now()
		*log = append(*log, o)
		w.logf("%s: %s starts in state %s", label, method, getState(p))
	})
	err := call()
	w.withLock(func() {
		o.endTime = time.Now()
		w.logf("%s: %s returns %v in state %s", label, method, err, getState(p))
		if err != nil && !p.isKilled.Load() && !isExpectedError(ctx, p, o, err) {
			w.t.Errorf("%s: %s returned an error without a documented cause: %v", label, method, err)
		}
	})
	return o, err
}

// documentedErrors lists the errors of each method that depend on a race which the test cannot observe.
var documentedErrors = map[string][]error{
	"Logout":              {client.ErrNotOnline, client.ErrLogoutAbandoned},
	"Suspend":             {client.ErrNotOnline, client.ErrCallInProgress, client.ErrSuspendAbandoned},
	"SetPushSubscription": {client.ErrNotOnline},
	"WaitOnline":          {client.ErrNotOnline},
	"GetICEServers":       {client.ErrNotOnline, client.ErrNoTURNServer},
	"Dial":                {client.ErrNotOnline, client.ErrTooManyCalls},
	"Answer":              {client.ErrCallEnded, client.ErrCallState},
	"Reject":              {client.ErrCallEnded, client.ErrCallState},
	"RejectBusy":          {client.ErrCallEnded, client.ErrCallState},
	"RejectMedia":         {client.ErrCallEnded, client.ErrCallState},
	"ReportGone":          {client.ErrCallEnded, client.ErrCallState},
	"Ignore":              {client.ErrCallEnded, client.ErrCallState},
	"Cancel":              {client.ErrCallEnded, client.ErrCallState},
	"ConfirmRinging":      {client.ErrCallEnded},
	"SendMessage":         {client.ErrCallEnded},
	"AnswerUpdate":        {client.ErrCallEnded, client.ErrOfferWithdrawn},
	"RejectUpdate":        {client.ErrCallEnded, client.ErrOfferWithdrawn},
	"Update": {
		client.ErrCallEnded, client.ErrCallState, client.ErrUpdatePending, client.ErrUpdateRejected, client.ErrUpdateCrossed, client.ErrUpdateTimeout,
	},
}

// minAttemptTimeout is the least DialOptions.Timeout, which also bounds the wake in Dial.
const minAttemptTimeout = time.Second

func isExpectedError(ctx context.Context, p *process, o *operation, err error) bool {
	switch {
	case errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		return ctx.Err() != nil || o.method == "Dial" && o.endTime.Sub(o.startTime) >= minAttemptTimeout
	case errors.Is(err, client.ErrClosed):
		return p.operations.hasOverlap(o.startTime, o.endTime, "Close")
	case errors.Is(err, client.ErrSuperseded):
		return !p.device.displacementTime.IsZero()
	case errors.Is(err, client.ErrNotOnline) && (o.method == "Login" || o.method == "Resume"):
		return p.operations.hasOverlap(o.startTime, o.endTime, "Logout", "Suspend")
	default:
		return slices.ContainsFunc(documentedErrors[o.method], func(documented error) bool { return errors.Is(err, documented) })
	}
}
