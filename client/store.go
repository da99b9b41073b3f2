package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
)

const stateVersion = 1

// deviceState is the contents of stateFileName.
type deviceState struct {
	Version int `json:"version"`
	// Address is that of the identity to which the state belongs. Earlier releases did not write it.
	Address string `json:"address,omitempty"`
	// Device is not part of an export, so that the network can tell two devices of one identity apart.
	Device uint64 `json:"device,string"`
	// HasLostDevice is set from the replacement of an erased state to the next registration.
	HasLostDevice bool `json:"lost_device,omitempty"`
	// IsSubscriptionRefused is set from an ErrSubscriptionGone until the phone accepts a subscription.
	IsSubscriptionRefused bool `json:"subscription_refused,omitempty"`
	// BindingVersion is that of the last registration, which saves the next start a round trip.
	BindingVersion uint64 `json:"binding_version,omitempty"`
	// SupersedingVersion is set from ErrSuperseded to the next registration. Earlier releases ignore it.
	SupersedingVersion uint64 `json:"superseding_version,omitempty"`
	// HasLoggedOut is set from a logout to the next registration. Earlier releases ignore it.
	HasLoggedOut bool `json:"logged_out,omitempty"`
	// Suspension is set for as long as a push can start the phone. It is replaced, never modified.
	Suspension *savedRecord `json:"suspension,omitempty"`
	// Ends is set while the network has not stored the end of a call. It holds no identity and no time.
	Ends []byte `json:"ends,omitempty"`
	// Block is zero unless the phone has used unlisted portals.
	Block savedBlock `json:"block,omitzero"`
	// Operator is zero unless the phone has signed in at a hotline.
	Operator savedOperator `json:"operator,omitzero"`
	// AcknowledgedVersion is zero unless the latest process has served a hotline, and was online at its end.
	AcknowledgedVersion uint64 `json:"acknowledged_version,omitempty"`
	// ShownCalls and RecentRequests are what earlier releases saved about their last calls and registrations.
	ShownCalls     json.RawMessage `json:"shown_calls,omitempty"`
	RecentRequests json.RawMessage `json:"recent_requests,omitempty"`
}

// eraseCallRecords removes what earlier releases saved about calls, and reports whether the state has changed.
func (s *deviceState) eraseCallRecords() (hasChanged bool) {
	hasChanged = s.ShownCalls != nil || s.RecentRequests != nil
	s.ShownCalls, s.RecentRequests = nil, nil
	if s.Suspension != nil {
		upgraded := *s.Suspension
		upgraded.Record = phone.UpgradeRecord(upgraded.Record)
		hasChanged = hasChanged || !bytes.Equal(upgraded.Record, s.Suspension.Record)
		s.Suspension = &upgraded
	}
	return hasChanged
}

// store is a Phone's copy of its profile.
type store struct {
	profile profileReader
	writer  profileWriter
	state   deviceState
	saver   *saver
	// record is the lifecycle's form of state.Suspension.
	record *lifecycle.Record
	knownDirectory
}

// openStore makes the store the owner of profile, until its close.
func openStore(profile *Profile, logger *slog.Logger) (*store, error) {
	owner, err := acquireProfile(profile)
	if err != nil {
		return nil, err
	}
	s := &store{profile: profile, writer: owner, saver: newSaver(logger)}
	s.knownDirectory, err = profile.readKnownDirectory()
	if err == nil {
		s.state, err = owner.loadState()
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	if s.state.eraseCallRecords() {
		s.saveState()
	}
	return s, nil
}

func (s *store) close() error {
	s.saver.close()
	return s.writer.Close()
}

// errStateErased describes the file that release 42c8ca2a left if it was closed during a renewal.
var errStateErased = errors.New("file has an address, but no format version and no device ID")

func parseState(contents []byte) (state deviceState, err error) {
	switch err := json.Unmarshal(contents, &state); {
	case state.Version > stateVersion:
		return state, fmt.Errorf("format version %d is newer than this program's, %d", state.Version, stateVersion)
	case err == nil && state.Version == 0 && state.Device == 0 && state.Address != "":
		return state, errStateErased
	case err != nil || state.Version != stateVersion || state.Device == 0:
		return state, errors.New("file is corrupt; delete it, and then " + loginHint)
	default:
		return state, nil
	}
}

// saveState schedules a write of the present state.
func (s *store) saveState() {
	state := s.state
	s.saver.scheduleWrite(stateFileName, func() error { return s.writer.writeState(state) })
}

// flushState waits for the scheduled writes, and returns the error of the state's. It does not need Phone.mutex.
func (s *store) flushState() error { return s.saver.flush()[stateFileName] }

// stalledWriteTimeout is how long waitForState outlasts its context. A working storage needs far less.
const stalledWriteTimeout = time.Second

// waitForState is flushState, but abandons a stalled write stalledWriteTimeout after the end of ctx. The write continues, and close waits for it.
func (s *store) waitForState(ctx context.Context) error {
	result := make(chan error, 1)
	go func() { result <- s.flushState() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(stalledWriteTimeout):
		return fmt.Errorf("save the phone's state: %w", ctx.Err())
	}
}

// maxRecordAge exceeds every handle epoch, and keeps a wrong wall clock from causing an overflow.
const maxRecordAge = 10 * 365 * 24 * time.Hour

func (s *store) loadLifecycle(now clock.Time) lifecycle.SavedState {
	if saved := s.state.Suspension; saved != nil {
		age := min(time.Since(time.Unix(0, saved.UnixNano)).Abs(), maxRecordAge)
		s.record = &lifecycle.Record{Data: saved.Record, Time: now.Add(-age)}
	}
	return lifecycle.SavedState{
		Version: s.state.BindingVersion, SupersedingVersion: s.state.SupersedingVersion, Record: s.record,
		IsSubscriptionRefused: s.state.IsSubscriptionRefused, HasLoggedOut: s.state.HasLoggedOut, Ends: string(s.state.Ends),
	}
}

// saveLifecycle stores route and credential with a new record.
func (s *store) saveLifecycle(saved lifecycle.SavedState, route *savedRoute, credential *savedCredential) {
	s.state.BindingVersion, s.state.SupersedingVersion = saved.Version, saved.SupersedingVersion
	s.state.IsSubscriptionRefused, s.state.Ends = saved.IsSubscriptionRefused, []byte(saved.Ends)
	s.state.HasLoggedOut = saved.HasLoggedOut
	s.state.HasLostDevice = s.state.HasLostDevice && saved.Version == 0
	if saved.Record == nil {
		s.state.Suspension = nil
	} else if saved.Record != s.record {
		s.state.Suspension = &savedRecord{Record: saved.Record.Data, UnixNano: time.Now().UnixNano(), Route: route, TURN: credential}
	}
	s.record = saved.Record
	s.saveState()
}
