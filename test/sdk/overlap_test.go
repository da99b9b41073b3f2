package sdk_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

const (
	overlapSeedCount = 48
	overlapStepCount = 14
)

// overlapRun is two devices of one identity, on which methods overlap and time out.
type overlapRun struct {
	*world
	pair [2]*outageFixture
}

func TestOverlappingOperationsOnTwoDevices(t *testing.T) {
	t.Parallel()
	service := pushtest.Start(t)
	network := clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}})
	var seeds sync.WaitGroup
	for seed := *firstSeed; seed < *firstSeed+overlapSeedCount; seed++ {
		seeds.Go(func() {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				r := overlapRun{world: &world{t: t, startTime: time.Now(), random: rand.New(rand.NewPCG(uint64(seed), 2))}}
				defer r.logTraceIfFailed()
				r.pair[0] = startOutageFixture(t, localphonetest.NewProfile(t, network, "Bob"), service)
				r.pair[1] = startOutageFixture(t, r.pair[0].importProfile(t), service)
				r.runActions()
				if seed%2 == 0 {
					r.checkHolder(localphonetest.LogIn(t, network, "Alice", client.Options{}))
				}
				r.checkLaterLogin(r.random.IntN(2))
			})
		})
	}
	seeds.Wait()
}

// runActions returns when every method has returned.
func (r *overlapRun) runActions() {
	for range overlapStepCount {
		index := r.random.IntN(2)
		switch action, d := drawElement(r.random, "Login", "Login", "Resume", "Resume", "Logout", "Suspend", "outage", "delay"), r.pair[index].device; action {
		case "outage":
			d.outageEnd.Store(time.Now().Add(drawDuration(r.random, 4*time.Second)).UnixNano())
		case "delay":
			d.delay.Store(int64(drawDuration(r.random, 400*time.Millisecond)))
		default:
			timeout := drawElement(r.random, drawDuration(r.random, 2*time.Second), drawDuration(r.random, 2*time.Second), 15*time.Second)
			r.methods.Go(func() { r.runOperation(index, action, timeout) })
		}
		<-time.After(drawDuration(r.random, time.Second))
	}
	r.methods.Wait()
	for _, f := range r.pair {
		f.device.outageEnd.Store(0)
		f.device.delay.Store(0)
	}
}

// runOperation requires that a Login loses only to a Login of the other device.
func (r *overlapRun) runOperation(index int, method string, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
	defer cancel()
	f, o := r.pair[index], &operation{method: method}
	r.withLock(func() {
		o.startTime, f.operations = time.Now(), append(f.operations, o)
		r.logf("device %d: %s starts in state %s", index, method, getState(f.process))
	})
	err := phoneMethods[method](ctx, f.process, f.subscription)
	r.withLock(func() {
		o.endTime = time.Now()
		r.logf("device %d: %s returns %v in state %s", index, method, err, getState(f.process))
		if method == "Login" && errors.Is(err, client.ErrSuperseded) &&
			!r.pair[1-index].operations.hasOverlap(o.startTime.Add(-timing.MaxFrameLifetime), o.endTime, "Login") {
			r.t.Errorf("Login of device %d lost, although the other device has not called Login", index)
		}
	})
}

// checkHolder requires that the devices neither both stay online nor displace each other, and that an online one rings.
func (r *overlapRun) checkHolder(caller localphonetest.Member) {
	<-time.After(timing.MaxFrameLifetime) // The request of a failed Login can commit until its frame expires.
	var statuses [2]client.Status
	r.requireUntil("the devices settle, and at most one is online", func() bool {
		for index, f := range r.pair {
			statuses[index], _ = f.GetStatus()
			if state := statuses[index].State; state != client.StateOnline && state != client.StateOffline && state != client.StateSuspended {
				return false
			}
		}
		return statuses[0].State != client.StateOnline || statuses[1].State != client.StateOnline
	})
	require.False(r.t, errors.Is(statuses[0].Err, client.ErrSuperseded) && errors.Is(statuses[1].Err, client.ErrSuperseded), "both devices are superseded")
	for index, f := range r.pair {
		if statuses[index].State != client.StateOnline {
			continue
		}
		call, err := caller.Dial(r.t.Context(), f.profile.GetAddress(), nil, client.DialOptions{})
		require.NoError(r.t, err)
		r.requireUntil("an online device rings or goes offline", func() bool { return len(f.Incoming()) > 0 || getState(f.process) == client.StateOffline })
		_ = call.Cancel()
	}
}

// checkLaterLogin requires that nothing which the other device has left pending displaces or logs out a later Login.
func (r *overlapRun) checkLaterLogin(index int) {
	holder, other := r.pair[index], r.pair[1-index]
	other.device.outageEnd.Store(math.MaxInt64)
	<-time.After(timing.MaxFrameLifetime)
	require.NoError(r.t, holder.Login(localphonetest.NewContext(r.t)))
	other.ReportNetworkChange()
	other.device.outageEnd.Store(0)
	r.requireUntil("the other device stops", func() bool {
		return getState(other.process) == client.StateOffline || getState(other.process) == client.StateSuspended
	})
	require.ErrorIs(r.t, other.Resume(localphonetest.NewContext(r.t)), client.ErrSuperseded)
	require.NoError(r.t, holder.Resume(localphonetest.NewContext(r.t)))
}
