package sipgateway

import (
	"errors"
	"net/netip"
	"slices"
	"syscall"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/app/sipgateway/mediarelay"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// maxInconclusiveProbeCount bounds the consecutive probes after which nothing shows whether the softphone has its dialog.
const maxInconclusiveProbeCount = 3

// mediaPort is the RTP port of a softphone, which keeps it open during a call (RFC 3264, 5.1).
type mediaPort struct {
	address netip.AddrPort
	// wasBound is false for a port that the gateway cannot see, as on another host.
	wasBound bool
}

func (p *mediaPort) setDescription(description []byte) {
	if address := mediarelay.GetRTPAddress(description); address != p.address {
		*p = mediaPort{address, address.IsValid() && errors.Is(endpoint.ProbeUDPPort(address), syscall.EADDRINUSE)}
	}
}

func (p *mediaPort) isReleased() bool { return p.wasBound && endpoint.ProbeUDPPort(p.address) == nil }

// restartDetector finds evidence that a softphone has restarted at the same SIP address without registering.
// Evidence only causes a re-INVITE, whose response decides. Each kind counts once, because re-INVITEs can disturb media.
// Only a softphone that can give no evidence gets one after every maxInconclusiveProbeCount probes.
type restartDetector struct {
	mediaPort mediaPort
	// infoResponses gets the final response to the pending INFO, or nil at its timeout. It is nil while none is pending.
	infoResponses  chan *sip.Response
	wasInfoRefused bool
	// requiresInfoSuccess is set if any failure response to the latest INFO causes a re-INVITE.
	requiresInfoSuccess bool
	// packetCount is the number of the softphone's media packets at the latest probe.
	packetCount            uint64
	inconclusiveProbeCount int
}

// detectRestart follows a response to OPTIONS, which does not show that the softphone has the dialog. An INFO without
// a body does, and has no other effect (RFC 2976, 2.2).
func (s *session) detectRestart(probeResponse *sip.Response) {
	s.updateInconclusiveProbeCount()
	// A 404 has no Allow header, and can mean that a restart has changed the contact.
	allowsInfo := probeResponse.StatusCode == statusNotFound.code || slices.Contains(listValues(probeResponse, "Allow"), "info")
	switch {
	case s.needsRefresh || s.pendingInvite != nil:
	case s.mediaPort.isReleased():
		s.mediaPort.wasBound, s.needsRefresh = false, true
	case s.infoResponses != nil:
	case allowsInfo && !s.wasInfoRefused:
		s.sendInfo(false)
	case s.inconclusiveProbeCount >= maxInconclusiveProbeCount:
		s.sendInfo(true)
	}
}

// updateInconclusiveProbeCount resets the count if the softphone sends media, or if its media port or a REGISTER
// would show a restart.
func (s *session) updateInconclusiveProbeCount() {
	packetCount := s.translator.media.CountSoftphonePackets()
	isRegistered := slices.ContainsFunc(s.gateway.registrar.listBindings(clock.Now()), func(b binding) bool { return b.flow.HasSameSocket(s.dialog.flow) })
	s.inconclusiveProbeCount++
	if packetCount > s.packetCount || s.mediaPort.wasBound || isRegistered {
		s.packetCount, s.inconclusiveProbeCount = packetCount, 0
	}
}

func (s *session) sendInfo(requiresSuccess bool) {
	responses := make(chan *sip.Response, 1)
	s.infoResponses, s.requiresInfoSuccess, s.inconclusiveProbeCount = responses, requiresSuccess, 0
	s.gateway.endpoint.SendRequest(s.dialog.newRequest(sip.INFO, nil), s.dialog.flow, func(response *sip.Response) {
		if response == nil || !response.IsProvisional() {
			trySend(responses, response)
		}
	})
}

// handleInfoResponse causes no re-INVITE after a 2xx: SIPp accepts INFO, but aborts its call at a re-INVITE.
func (s *session) handleInfoResponse(response *sip.Response) {
	s.infoResponses = nil
	switch {
	case response == nil: // It counts only if the softphone has responded to OPTIONS since, and shows no other sign of its dialog.
		s.needsRefresh = s.needsRefresh || s.inconclusiveProbeCount > 0
	case isDialogGone(response) || response.StatusCode == statusNotFound.code:
		s.wasInfoRefused, s.needsRefresh = true, true
	case s.requiresInfoSuccess && !response.IsSuccess():
		s.needsRefresh = true
	}
}
