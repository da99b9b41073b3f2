package hotline

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// standBy follows the active instance, and returns nil once this one holds the identity.
//
// It takes over only if that instance has not answered a call, while the hotline's lighthouses have refused a Resume just before
// and after it. An outage of this machine's network or of those lighthouses therefore displaces nobody.
func (h *Hotline) standBy(ctx context.Context) error {
	options := h.getPhoneOptions()
	options.ScreenCall = func(client.Peer) client.Verdict { return client.VerdictIgnore }
	h.standbyClosure.Wait()
	phone, err := client.Start(h.config.StandbyProfile, options)
	if err != nil {
		return fmt.Errorf("--standby-profile: %w", err)
	}
	// The takeover must not wait for a hang-up to the failed instance. The next Start reports a profile that has become unusable.
	defer h.standbyClosure.Go(func() { _ = phone.Close() })
	h.setRole(RoleStandby)
	for {
		if status, _ := phone.GetStatus(); status.State == client.StateOffline {
			if err := phone.Login(ctx); err != nil && !errors.Is(err, client.ErrSuperseded) {
				return fmt.Errorf("--standby-profile: %w", err)
			}
		}
		if err := h.phone.Resume(ctx); !errors.Is(err, client.ErrSuperseded) {
			return err
		}
		if h.followActiveInstance(ctx, phone) {
			continue
		}
		if err := h.takeOver(ctx); !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, client.ErrSuperseded) {
			return err
		}
	}
}

// followActiveInstance replicates for the length of one call. It returns false if the hotline has not answered.
func (h *Hotline) followActiveInstance(ctx context.Context, phone *client.Phone) (mayBeAlive bool) {
	request := hotline.Message{Kind: hotline.KindStandby, Data: h.keys.createStandbyProof(h.config.StandbyProfile.GetAddress().String())}
	var result client.Result
	call, err := phone.Dial(ctx, h.config.Profile.GetAddress(), request.Encode(), client.DialOptions{Timeout: timing.StandbyTimeout})
	if err == nil {
		result, _ = call.WaitOutcome(ctx) // The caller notices the end of ctx.
	}
	switch {
	case result.Outcome == client.OutcomeConnected:
		h.replicate(ctx, call, false, h.mergeRecords)
	case result.Reason == client.ReasonTimeout:
		return false
	}
	sleep(ctx, timing.ReplicationHeartbeat)
	return true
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

func (h *Hotline) takeOver(ctx context.Context) error {
	checkCtx, cancel := context.WithTimeout(ctx, timing.StandbyTimeout/2)
	defer cancel()
	if err := h.phone.Resume(checkCtx); !errors.Is(err, client.ErrSuperseded) {
		return err
	}
	h.config.Logger.Warn("the active instance does not answer, so this one takes over")
	loginCtx, cancel := context.WithTimeout(ctx, timing.TakeoverTimeout)
	defer cancel()
	return h.phone.Login(loginCtx)
}
