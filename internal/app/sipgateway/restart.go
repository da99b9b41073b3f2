package sipgateway

import (
	"errors"
	"net/netip"
	"slices"
	"syscall"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/app/sipgateway/mediarelay"
)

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
type restartDetector struct {
	mediaPort mediaPort
	// infoRefused gets an element if the response to the latest INFO denies the dialog.
	infoRefused    chan struct{}
	wasInfoRefused bool
}

// detectRestart follows a response to OPTIONS, which does not show that the softphone has the dialog. An INFO without
// a body does, and has no other effect (RFC 2976, 2.2).
func (s *session) detectRestart(probeResponse *sip.Response) {
	switch {
	case s.needsRefresh || s.pendingInvite != nil:
	case s.mediaPort.isReleased():
		s.mediaPort.wasBound, s.needsRefresh = false, true
	case s.wasInfoRefused:
	case probeResponse.StatusCode == statusNotFound.code || slices.Contains(listValues(probeResponse, "Allow"), "info"):
		// A 404 has no Allow header, and can mean that a restart has changed the contact.
		refused := make(chan struct{}, 1)
		s.infoRefused = refused
		s.gateway.endpoint.SendRequest(s.dialog.newRequest(sip.INFO, nil), s.dialog.flow, func(response *sip.Response) {
			if response != nil && (isDialogGone(response) || response.StatusCode == statusNotFound.code) {
				trySend(refused, struct{}{})
			}
		})
	}
}
