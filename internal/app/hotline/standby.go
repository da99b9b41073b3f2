package hotline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func (h *Hotline) startStandbyPhone() (err error) {
	options := h.getPhoneOptions()
	// The second call is the attempt that follows a silent one. Calls to this member stay unacknowledged, for its own phone.
	options.MaxCalls, options.ScreenCall = 2, func(client.Peer) client.Verdict { return client.VerdictDefer }
	if h.standbyPhone, err = client.Start(h.config.StandbyProfile, options); err != nil {
		return fmt.Errorf("--standby-profile: %w", err)
	}
	return nil
}

// refreshProfiles keeps each profile able to log in while only the other is online.
func (h *Hotline) refreshProfiles() {
	_ = h.standbyPhone.RefreshFrom(h.phone) // The metrics have its expiry, and the status shows a standby that cannot connect.
	err := h.phone.RefreshFrom(h.standbyPhone)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err != nil && h.takeoverErr == nil && h.role != RoleActive {
		h.config.Logger.Error("this instance could not log in as the hotline now", "error", err)
	}
	h.takeoverErr = err
}

func (h *Hotline) refreshContinuously(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, timing.ProfileRefreshInterval) {
		h.refreshProfiles()
	}
}

// follower is one period in which the instance is the standby.
type follower struct {
	*Hotline
	// timeout is how long the active instance may take to answer, if it is past its fence. It is zero until that can be estimated.
	timeout time.Duration
	// silentCall is the latest call to the active instance, if its batch is overdue. An instance that is alive ends it.
	silentCall *client.Call
	// checkDurations holds those of the last two checks before an attempt.
	checkDurations [2]time.Duration
}

// standBy follows the active instance, and returns nil once this one holds the identity.
//
// It takes over only if that instance has not answered a call, while the lighthouses of both profiles have responded just before
// and after it. An outage of this machine's network or of either group therefore displaces nobody.
func (h *Hotline) standBy(ctx context.Context, wasActive bool) error {
	f := &follower{Hotline: h}
	if wasActive { // The other instance has just been alive, and may be distant.
		f.timeout = timing.MaxStandbyTimeout
	}
	defer f.endSilentCall()
	h.setRole(RoleStandby)
	for {
		if status, _ := h.standbyPhone.GetStatus(); status.State == client.StateOffline {
			if err := h.standbyPhone.Login(ctx); err != nil && !errors.Is(err, client.ErrSuperseded) {
				return fmt.Errorf("--standby-profile: %w", err)
			}
		}
		startTime := time.Now()
		canDial := f.checkStandbyRegistration(ctx)
		if err := h.phone.Resume(ctx); !errors.Is(err, client.ErrSuperseded) {
			return err
		}
		if !canDial {
			sleep(ctx, timing.ReplicationHeartbeat)
			continue
		}
		f.checkDurations = [2]time.Duration{f.checkDurations[1], time.Since(startTime)}
		if f.followActiveInstance(ctx) {
			continue
		}
		if err := f.takeOver(ctx); !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, client.ErrSuperseded) {
			return err
		}
	}
}

// checkStandbyRegistration reports whether the lighthouses of the standby profile respond. Without them a call only times out.
func (f *follower) checkStandbyRegistration(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.MaxStandbyTimeout)
	defer cancel()
	return f.standbyPhone.CheckRegistration(ctx) == nil
}

func (f *follower) endSilentCall() {
	if f.silentCall != nil {
		hangUp(f.silentCall)
		f.silentCall = nil
	}
}

// isActiveInstanceSilent reports whether the instance that has stopped sending batches has neither hung up nor restarted.
func (f *follower) isActiveInstanceSilent() bool {
	return f.silentCall != nil && f.silentCall.GetEndReason() == ""
}

// dialActiveInstance repeats an attempt that overload refuses, for at most timeout.
func (f *follower) dialActiveInstance(ctx context.Context, timeout time.Duration) (call *client.Call, result client.Result) {
	request := hotline.Message{Kind: hotline.KindStandby, Data: f.keys.createStandbyProof(f.config.StandbyProfile.GetAddress().String())}
	for deadline := time.Now().Add(timeout); ; sleep(ctx, timing.ReplicationHeartbeat) {
		call, err := f.standbyPhone.Dial(ctx, f.config.Profile.GetAddress(), request.Encode(), client.DialOptions{Timeout: timeout})
		if err != nil {
			return nil, client.Result{}
		}
		result, _ = call.WaitOutcome(ctx) // The caller notices the end of ctx.
		if result.Reason != client.ReasonOverload || time.Now().After(deadline) {
			return call, result
		}
	}
}

// followActiveInstance replicates for the length of one call. It returns false if the hotline has not answered.
func (f *follower) followActiveInstance(ctx context.Context) (mayBeAlive bool) {
	timeout, wasSilent, startTime := cmp.Or(f.timeout, timing.GetStandbyTimeout(f.checkDurations[1])), f.isActiveInstanceSilent(), time.Now()
	if wasSilent {
		_ = f.silentCall.SendMessage([]byte{batchEndsCall}) // It also draws an end that this phone has missed.
	} else {
		timeout += timing.NewInstanceDelay
	}
	call, result := f.dialActiveInstance(ctx, timeout)
	switch {
	case result.Outcome == client.OutcomeConnected:
		f.endSilentCall()
		f.replicateCall(ctx, call, time.Since(startTime))
	case wasSilent && !f.isActiveInstanceSilent():
	case result.Reason == client.ReasonTimeout:
		return false
	case result.Reason == client.ReasonOverload && wasSilent: // A rush uses up the quota of invites, also that of a dead hotline.
		return false
	}
	sleep(ctx, timing.ReplicationHeartbeat)
	return true
}

func (f *follower) replicateCall(ctx context.Context, call *client.Call, setupTime time.Duration) {
	if address, err := client.ParseAddress(string(hotline.Parse(call.GetPeerDescription()).Data)); err == nil {
		f.lastStandby.Store(&address) // The other instance calls as that member after a takeover.
	}
	exchangeTime, err := f.replicate(ctx, call, false, setupTime, f.mergeRecords)
	if f.timeout, f.silentCall = timing.GetStandbyTimeout(exchangeTime), call; !errors.Is(err, context.DeadlineExceeded) {
		f.endSilentCall()
	}
}

// mergeRecords applies the records of the active instance, which needs none of them back.
func (h *Hotline) mergeRecords(records []queue.Record) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, record := range records {
		h.table.Merge(record)
	}
	h.store.revision++
	signalOnce(h.store.writeRequests)
}

// takeOver gives up if its check is much slower than the earlier ones, because this machine's network may have just returned.
func (f *follower) takeOver(ctx context.Context) error {
	checkTimeout := timing.StandbyTimeout/2 + 2*slices.Min(f.checkDurations[:])
	checkCtx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if !f.checkStandbyRegistration(checkCtx) {
		return context.DeadlineExceeded
	}
	if err := f.phone.Resume(checkCtx); !errors.Is(err, client.ErrSuperseded) {
		return err
	}
	f.config.Logger.Warn("the active instance does not answer, so this one takes over")
	loginCtx, cancel := context.WithTimeout(ctx, timing.TakeoverTimeout+checkTimeout)
	defer cancel()
	return f.phone.Login(loginCtx)
}
