package phone

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// handleValidationRequired responds to the portal at index, whose refusal has the tag zero, or to a relay that has refused the redirect to it.
func (v *portalConnections) handleValidationRequired(now clock.Time, index int, tag uint32) {
	switch s := v.findSuccession(index); {
	case s != nil && s.isRequesting && tag == v.deriveRedirectTag(s):
		if !s.needsValidation { // Each relay of the region sends this refusal.
			s.needsValidation, s.timer, s.transmissionCount = true, now, 0
		}
	case tag == 0 && v.phone.registration.binding.attachments.contains(index):
		v.requestValidation(now, path{attachmentIndex: index, priority: wire.PriorityAdmittedCall}, 0, wire.NoRedirectSerial)
	}
}

// requestValidation requests wire.NewRedirectGrant(tag, serial) for the attachment of via, by a binding refresh.
func (v *portalConnections) requestValidation(now clock.Time, via path, tag uint32, serial uint8) {
	// A request that has not committed presents the version itself, and its own commit would make the refresh stale.
	if g := &v.phone.registration; g.canRefresh() && (g.request == nil || g.request.isCommitted) {
		g.sendRefresh(now, via, wire.SealValidation(&g.binding.spineKey, tag, serial))
	}
}
