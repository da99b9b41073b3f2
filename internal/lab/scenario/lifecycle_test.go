package scenario

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/timing"
)

var lifecycleSeedCount = flag.Uint64("lifecycle-seeds", 40, "number of seeds of TestOverlappingOperationsKeepTheirPromises")

// startApplication returns a registered caller, and an online application with a push subscription.
func startApplication(t *testing.T, seed uint64) (network *simnet.Network, alice *simnet.Phone, bob *simnet.Application) {
	t.Helper()
	network = simnet.Start(t, simnet.Config{Seed: seed})
	oracle.Attach(network)
	alice, bob = network.AddPhone("alice"), network.AddPhone("bob").AddApplication()
	t.Cleanup(bob.Remove)
	network.Register(alice)
	require.NoError(t, waitForResult(network, bob.Login()))
	require.NoError(t, waitForResult(network, bob.Subscribe()))
	return network, alice, bob
}

func waitForResult(network *simnet.Network, request *simnet.Request) error {
	network.WaitUntil(request.HasResult)
	return request.Err
}

func getLifecycleState(application *simnet.Application) lifecycle.State {
	state, _ := application.GetState()
	return state
}

func TestOverlappingSuspendsShareOneSuspension(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	first, cancelled := bob.Suspend(time.Minute), bob.Suspend(time.Minute)
	require.Equal(t, lifecycle.StateSuspending, getLifecycleState(bob))
	cancelled.Cancel(context.Canceled)
	last := bob.Suspend(time.Minute)
	require.NoError(t, waitForResult(network, first))
	require.Equal(t, []any{first.EndTime, nil}, []any{last.EndTime, last.Err})
	require.Equal(t, 1, bob.Phone.CountEvents(phone.EventSuspended))
	network.WaitUntil(alice.Call(bob.Phone).HasRung)
}

func TestRenewalDelaysASuspensionByHalfOfItsTime(t *testing.T) {
	t.Parallel()
	network, _, bob := startApplication(t, 0)
	bob.IsRenewing = true
	for timeout, expectedDelay := range map[time.Duration]time.Duration{10 * time.Second: 5 * time.Second, time.Hour: timing.SuspendRenewalTimeout} {
		request := bob.Suspend(timeout)
		require.NoError(t, waitForResult(network, request))
		require.InDelta(t, expectedDelay+time.Second, request.EndTime-request.StartTime, float64(time.Second))
	}
}

func TestSuspendRefusesASubscriptionThatIsGoneOnlyOnce(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	require.NoError(t, waitForResult(network, bob.Suspend(time.Minute)))
	bob.Phone.SubscriptionIndex++
	call := alice.Call(bob.Phone)
	network.Run(2 * time.Second)
	require.NoError(t, call.Cancel())
	network.Run(2 * time.Second)
	bob.Phone.SubscriptionIndex--
	require.ErrorIs(t, waitForResult(network, bob.Suspend(time.Minute)), phone.ErrSubscriptionGone)
	bob.Phone.PowerOff()
	require.NoError(t, waitForResult(network, bob.Suspend(time.Minute)))
	network.WaitUntil(alice.Call(bob.Phone).HasRung)
}

func addApplication(t *testing.T, original *simnet.Application) *simnet.Application {
	t.Helper()
	added := original.Phone.AddDevice().AddApplication()
	t.Cleanup(added.Remove)
	return added
}

func cancelAfter(network *simnet.Network, delay time.Duration, request *simnet.Request) {
	network.Run(delay)
	request.Cancel(context.DeadlineExceeded)
}

func TestCancelledLoginDoesNotDisplaceALaterOne(t *testing.T) {
	t.Parallel()
	network, _, bob := startApplication(t, 0)
	require.NoError(t, waitForResult(network, bob.Suspend(time.Minute)))
	outage := network.Isolate(bob.Phone)
	cancelAfter(network, time.Second, bob.Login())
	require.NoError(t, waitForResult(network, addApplication(t, bob).Login()))
	outage.Heal()
	network.WaitUntil(func() bool { return getLifecycleState(bob) != lifecycle.StateLoggingIn })
	_, cause := bob.GetState()
	require.ErrorIs(t, cause, lifecycle.ErrSuperseded)
}

func TestLogoutContinuesAfterACancelledResume(t *testing.T) {
	t.Parallel()
	network, _, bob := startApplication(t, 0)
	outage := network.Isolate(bob.Phone)
	logout := bob.Logout()
	cancelAfter(network, time.Second, bob.Resume())
	require.ErrorIs(t, logout.Err, lifecycle.ErrLogoutAbandoned)
	outage.Heal()
	network.WaitUntil(func() bool { return getLifecycleState(bob) == lifecycle.StateOffline })
	require.ErrorIs(t, waitForResult(network, bob.Suspend(time.Minute)), lifecycle.ErrNotOnline)
	require.NoError(t, waitForResult(network, addApplication(t, bob).Resume()), "the first device still holds the identity")
}

func TestCancelledSuspendLeavesThePhoneOnline(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	network.Run(5 * time.Second)
	cancelAfter(network, time.Millisecond, bob.Suspend(time.Minute))
	network.Run(10 * time.Second)
	require.Equal(t, lifecycle.StateOnline, getLifecycleState(bob))
	network.WaitUntil(alice.Call(bob.Phone).HasRung)
	require.Zero(t, bob.Phone.PushCount)
}

// lifecycleRun is two devices of one identity, on which operations overlap, time out and are killed.
type lifecycleRun struct {
	*testing.T
	network  *simnet.Network
	random   *rand.Rand
	caller   *simnet.Phone
	devices  [2]*simnet.Application
	requests [2][]*simnet.Request
}

func TestOverlappingOperationsKeepTheirPromises(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for seed := range *lifecycleSeedCount {
		runCase(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := lifecycleRun{T: t, random: rand.New(rand.NewPCG(seed, 3))}
			r.network, r.caller, r.devices[0] = startApplication(t, seed)
			r.devices[1] = addApplication(t, r.devices[0])
			require.ErrorIs(t, waitForResult(r.network, r.devices[1].Resume()), lifecycle.ErrSuperseded)
			for range 24 {
				r.runAction(r.random.IntN(3) / 2)
				r.network.Run(r.drawDuration(2 * time.Second))
			}
			r.waitUntilSettled()
			r.checkResults(0)
			r.checkResults(1)
			r.checkLaterLogin(r.random.IntN(2))
		})
	}
}

// drawDuration is spread over the orders of magnitude below limit.
func (r *lifecycleRun) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit) >> (2 * r.random.IntN(4))))
}

func (r *lifecycleRun) runAction(index int) {
	device, timeout := r.devices[index], 30*time.Second
	if r.random.IntN(2) == 0 {
		timeout = r.drawDuration(4 * time.Second)
	}
	device.SearchDelay = r.drawDuration(time.Second)
	suspend := func() *simnet.Request { return device.Suspend(timeout) }
	methods := []func() *simnet.Request{device.Login, device.Resume, device.Resume, device.Logout, device.Subscribe, suspend, suspend}
	switch action := r.random.IntN(len(methods) + 5); action - len(methods) {
	case 0:
		r.network.Schedule(r.drawDuration(8*time.Second), r.network.Isolate(device.Phone).Heal)
	case 1:
		device.Phone.PowerOff()
	case 2:
		r.placeCall(r.caller, device.Phone.Identity)
	case 3, 4:
		device.SearchDelay = 0
		device.Resume()
		r.network.Run(r.drawDuration(100 * time.Millisecond))
		if device.IsRunning() {
			r.placeCall(device.Phone, r.caller.Identity)
		}
	default:
		request := methods[action]()
		r.requests[index] = append(r.requests[index], request)
		r.network.Schedule(timeout, func() { request.Cancel(context.DeadlineExceeded) })
	}
}

func (r *lifecycleRun) placeCall(caller *simnet.Phone, callee *simnet.Identity) {
	if call, err := caller.StartCall(callee, simnet.CallOptions{Timeout: 3 * time.Second}); err == nil {
		r.network.Schedule(r.drawDuration(4*time.Second), func() {
			if call.IsActive(phone.SideCaller) {
				require.NoError(r, call.Hangup(phone.SideCaller))
			}
		})
	}
}

// waitUntilSettled requires that each device ends in a state without work in progress, and that at most one is online.
func (r *lifecycleRun) waitUntilSettled() {
	r.network.Run(30*time.Second + timing.MaxFrameLifetime)
	r.network.WaitUntil(func() bool {
		onlineCount := 0
		for _, device := range r.devices {
			switch state := getLifecycleState(device); {
			case !device.IsRunning() || state == lifecycle.StateOffline:
			case state == lifecycle.StateOnline:
				onlineCount++
			default:
				return false
			}
		}
		return onlineCount <= 1
	})
}

// checkResults requires that no request is pending, and that a Login has lost only to a Login of the other device.
func (r *lifecycleRun) checkResults(index int) {
	for _, request := range r.requests[index] {
		require.False(r, request.IsPending(), request.Name)
		if request.Name == "Login" && request.Err == lifecycle.ErrSuperseded { //nolint:errorlint // The lifecycle wraps no result.
			require.True(r, slices.ContainsFunc(r.requests[1-index], func(other *simnet.Request) bool {
				return other.Name == "Login" && other.StartTime <= request.EndTime &&
					(!other.HasResult() || other.EndTime >= request.StartTime-timing.MaxFrameLifetime)
			}), "the Login at %s lost, although the other device has not called Login", request.StartTime)
		}
	}
}

// checkLaterLogin requires that nothing which the other device has left displaces a later Login, whose suspension then holds.
func (r *lifecycleRun) checkLaterLogin(index int) {
	holder, other := r.devices[index], r.devices[1-index]
	require.NoError(r, waitForResult(r.network, holder.Login()))
	require.ErrorIs(r, waitForResult(r.network, other.Resume()), lifecycle.ErrSuperseded)
	require.NoError(r, waitForResult(r.network, holder.Suspend(time.Minute)))
	call := r.caller.Call(holder.Phone)
	r.network.WaitUntil(call.HasRung)
	require.Equal(r, []*simnet.Phone{holder.Phone}, call.Rings)
}
