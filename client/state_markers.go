package client

import (
	"errors"
	"io/fs"
	"math"
)

// A full disk still permits the removal of a record, so two markers tell the next process what stateFileName lacks.
// A backup has both or neither. See journal/bug-full-disk-hides-missed-call.md.
const (
	// savedStateMarkerName is removed after any failed write of the state.
	savedStateMarkerName = "state.saved"
	// savedCallsMarkerName is removed instead if that write had new ShownCalls.
	savedCallsMarkerName = "shown-calls.saved"
)

// loadMarkers follows loadState. If the previous process has saved its calls but not its requests, each version of its
// incarnation counts as this storage's own.
func (s *store) loadMarkers() {
	s.savedShownCalls = s.state.ShownCalls
	_, stateErr := s.profile.storage.Read(savedStateMarkerName)
	_, callsErr := s.profile.storage.Read(savedCallsMarkerName)
	if errors.Is(stateErr, fs.ErrNotExist) && callsErr == nil {
		s.state.RecentIncarnations[0].ExpectedVersion = math.MaxUint64
		if s.saveState() == nil { // Otherwise retrySave repeats it.
			s.restoreMarkers()
		}
	} else if stateErr != nil || callsErr != nil {
		s.restoreMarkers()
	}
}

// restoreMarkers requires that the state is saved.
func (s *store) restoreMarkers() {
	contents := []byte("\n") // An application's Storage may take an empty record for a missing one.
	if s.profile.storage.Write(savedStateMarkerName, contents) != nil || s.profile.storage.Write(savedCallsMarkerName, contents) != nil {
		_ = s.profile.storage.Remove(savedCallsMarkerName) // A backup with only this one would pass for the original.
	}
}

// removeMarker follows a failed write of the state, whose error the caller reports.
func (s *store) removeMarker() {
	name := savedStateMarkerName
	if s.state.ShownCalls != nil && s.state.ShownCalls != s.savedShownCalls {
		name = savedCallsMarkerName
	}
	_ = s.profile.storage.Remove(name) // A read-only storage keeps it.
}
