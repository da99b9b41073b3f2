// Package sdk_test drives the public SDK against a local cluster: every method in every state, with contexts that
// end at any moment, outages and process kills. It checks the promises, and the results that docs/sdk.md states.
//
// A seed determines the actions and their delays, but not the scheduling, so a failure prints its trace.
package sdk_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

var (
	firstSeed   = flag.Int("first-seed", 0, "first seed")
	seedCount   = flag.Int("seeds", len(states)*len(methods), "number of seeds; the default starts one with each method in each state")
	stepCount   = flag.Int("steps", 12, "number of random actions after the first method")
	concurrency = flag.Int("concurrency", 128, "number of seeds that run at once")
)

var (
	states  = []string{"asleep", "waking", "ringing", "connected", "offline"}
	methods = slices.Concat([]string{"Dial", "Close", "kill"}, slices.Sorted(maps.Keys(phoneMethods)), slices.Sorted(maps.Keys(callMethods)))
)

// steeringTimeout bounds the wait for a state, which earlier actions may have made unreachable.
const steeringTimeout = 5 * time.Second

func TestEveryMethodInEveryState(t *testing.T) {
	pushService := pushtest.Start(t)
	network := clustertest.Start(t, cluster.Options{PushServices: []string{pushService.URL}})
	var seeds sync.WaitGroup
	slots := make(chan struct{}, *concurrency)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		slots <- struct{}{}
		seeds.Go(func() {
			defer func() { <-slots }()
			state, method := states[seed%len(states)], methods[seed/len(states)%len(methods)]
			t.Run(fmt.Sprintf("seed %d, %s while %s", seed, method, state), func(t *testing.T) {
				w := &world{
					t: t, network: network, pushService: pushService, startTime: time.Now(),
					random: rand.New(rand.NewPCG(uint64(seed), 0)), applicationRandom: rand.New(rand.NewPCG(uint64(seed), 1)),
				}
				w.run(state, method)
			})
		})
	}
	seeds.Wait()
}

func (w *world) run(firstState, firstMethod string) {
	ctx, cancel := context.WithCancel(w.t.Context())
	actionsCtx, cancelActions := context.WithCancel(ctx)
	endActions := sync.OnceFunc(func() {
		w.actionsEndTime = time.Now()
		cancelActions()
	})
	w.ctx, w.actionsCtx = ctx, actionsCtx
	defer w.logTraceIfFailed()
	defer func() {
		endActions()
		cancel()
		w.withLock(func() {
			for _, d := range w.devices {
				w.endProcess(d, "Close")
			}
		})
		w.methods.Wait()
		w.applications.Wait()
		w.checkResults()
	}()

	for index, name := range []string{"alice", "bob"} {
		w.holders[index] = w.addDevice(name, nil)
		w.logIn(w.holders[index])
	}
	require.True(w.t, w.enterState(0, firstState, localphonetest.Timeout), "an undisturbed phone must become %s", firstState)
	w.startMethod(0, firstMethod)
	for range *stepCount {
		<-time.After(drawDuration(w.random, 2*time.Second))
		w.runRandomAction(w.random.IntN(len(w.holders)))
	}

	endActions()
	w.withLock(func() {
		w.logf("the final checks start")
		for _, d := range w.devices {
			d.outageEnd.Store(0)
			d.delay.Store(0)
		}
	})
	hasReturned := make(chan struct{})
	go func() {
		w.methods.Wait()
		close(hasReturned)
	}()
	localphonetest.Receive(w.t, hasReturned) // Every method returns once its context has ended.
	w.checkAndEndCalls()
	for memberIndex := range w.holders {
		w.checkReachability(memberIndex)
	}
}

func (w *world) runRandomAction(memberIndex int) {
	holder := w.holders[memberIndex]
	switch share := w.random.IntN(100); {
	case share < 25:
		w.enterState(memberIndex, drawElement(w.random, "asleep", "waking", "waking", "ringing", "connected", "connected"), steeringTimeout)
	case share < 33:
		duration := drawElement(w.random, 300*time.Millisecond, 2*time.Second, 4*time.Second)
		holder.outageEnd.Store(time.Now().Add(duration).UnixNano())
		w.withLock(func() { w.logf("%s has an outage of %s", holder.name, duration) })
	case share < 38:
		delay := drawElement(w.random, 0, 100*time.Millisecond, 400*time.Millisecond)
		holder.delay.Store(int64(delay))
		w.withLock(func() { w.logf("%s has a delay of %s", holder.name, delay) })
	case share < 40:
		w.takeOver(memberIndex)
	case share < 43:
		w.resumeDisplacedDevice(memberIndex)
	case share < 63:
		w.startMethod(memberIndex, drawElement(w.random, "Resume", "Resume", "Suspend", "Suspend", "Dial", "HangUp", "kill"))
	default:
		w.startMethod(memberIndex, drawElement(w.random, methods...))
	}
}

// startMethod calls a method of the member's phone or newest call, and does not wait for its result.
func (w *world) startMethod(memberIndex int, method string) {
	d, ctx := w.holders[memberIndex], w.drawContext(w.random)
	next := &attempt{callee: w.holders[1-memberIndex].address, timeout: drawElement(w.random, minAttemptTimeout, 4*time.Second, 20*time.Second)}
	size := w.random.IntN(drawElement(w.random, 100, 4000))
	w.withLock(func() {
		switch {
		case method == "Close" || method == "kill":
			w.endProcess(d, method)
		case callMethods[method] != nil:
			if p := w.findNewestParty(d); p != nil {
				w.methods.Go(func() { w.runCallMethod(ctx, p, method) })
			}
		case method == "Dial":
			p := w.getProcess(d)
			w.methods.Go(func() { w.dial(ctx, p, next, size) })
		default:
			p := w.getProcess(d)
			w.methods.Go(func() { _ = w.runPhoneMethod(ctx, p, method) })
		}
	})
}

// findNewestParty returns the device's latest call, which may have ended, or nil.
func (w *world) findNewestParty(d *device) *party {
	for _, p := range slices.Backward(w.listParties()) {
		if p.process.device == d {
			return p
		}
	}
	return nil
}

// enterState reports whether it has brought the member's phone into state within timeout. Every state follows
// a call, so that the methods of a call apply to all of them.
func (w *world) enterState(memberIndex int, state string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(w.actionsCtx, timeout)
	defer cancel()
	d, other := w.holders[memberIndex], w.holders[1-memberIndex]
	var p, caller *process
	w.withLock(func() {
		w.logf("%s is to be %s", d.name, state)
		p, caller = w.getProcess(d), w.getProcess(other)
	})
	// placeCall repeats an attempt that the network refuses, until isReached.
	placeCall := func(isLeftRinging bool, isReached func(*attempt) bool) (hasSucceeded bool) {
		for isRefused := true; isRefused && ctx.Err() == nil; {
			w.hangUpAll(ctx)
			if getState(caller) != client.StateOnline {
				_ = w.runPhoneMethod(ctx, caller, "Resume")
			}
			a := &attempt{callee: d.address, timeout: 20 * time.Second, isLeftRinging: isLeftRinging, isAnsweredAtOnce: !isLeftRinging}
			w.dial(w.actionsCtx, caller, a, 0)
			w.waitUntil(timeout, func() bool {
				hasSucceeded, isRefused = isReached(a), a.caller != nil && a.caller.GetEndReason() == client.ReasonOverload
				return hasSucceeded || a.caller == nil || a.caller.GetEndReason() != ""
			})
			if isRefused {
				<-time.After(time.Second) // docs/sdk.md asks for a wait before the next attempt.
			}
		}
		return hasSucceeded
	}
	isReached := placeCall(state == "ringing", func(a *attempt) bool {
		return len(a.rings) > 0 && (state == "ringing" || a.rings[0].isConnected())
	})
	if state == "ringing" || state == "connected" {
		return isReached
	}
	w.hangUpAll(ctx)
	if state == "offline" {
		return w.runPhoneMethod(ctx, p, "Logout") == nil
	}
	if w.runPhoneMethod(ctx, p, "Suspend") != nil {
		return false
	}
	if w.random.IntN(2) == 0 {
		w.withLock(func() { w.endProcess(d, "kill") })
	}
	if state == "asleep" {
		return true
	}
	d.delay.Store(int64(drawElement(w.random, 20*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond)))
	return placeCall(false, func(*attempt) bool {
		return d.process != nil && !slices.Contains([]client.State{client.StateOffline, client.StateSuspended}, getState(d.process))
	})
}

// hangUpAll ends each call at one side, and waits for the confirmation.
func (w *world) hangUpAll(ctx context.Context) {
	var parties []*party
	w.withLock(func() { parties = w.listParties() })
	for _, p := range parties {
		if p.GetEndReason() == "" {
			w.runCallMethod(ctx, p, "HangUp")
		}
	}
}
